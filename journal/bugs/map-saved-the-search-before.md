# The map saved the search before

**How it showed.** With a node paused, CSV during "Searching…" gave the 800 records of the earlier search, and Next dropped the new one.

**Cause.** The list, count, buttons and dots were replaced only when the answer arrived.

**Fix.** All that describes or acts on an answer is withdrawn when another search begins. Another page of the same search leaves it, so that Next keeps the focus.

**Test.** In Chromium: "while a search waits, nothing acts on the one before or describes it".
