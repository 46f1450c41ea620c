# Asking again left the timeline partial

**Found by** the independent tester of the map page (a smaller find).

**How it showed.** On page 2, a second "Ask again" kept the old partial counts.

**Cause.** It passed for a turn of the page, which keeps the overview.

**Fix.** Asking again always counts again.

**Cost.** None.

**Test.** In Chromium, `page.test.js`: "asking again counts again, on any page".
