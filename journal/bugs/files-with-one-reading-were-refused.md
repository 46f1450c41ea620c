# Files with only one reading were refused

**Found by** the independent tester of how tables and shapes are read (cells-7).

**How it showed.** `tow_duration`, `sent_to_lab`, the country EST, the words Pacific time-series, three decimals between semicolons, and a server's stamp on a Feature each led to a question.

**Cause.** The search for unused parts of a time ignored names and values that rule them out.

**Fix.** Durations and countries are passed over, and `to` says an end only before words for time. Coordinates show the decimal point. A Feature's outer stamp counts only if its properties give no time.

**Cost.** None. A duration under a name that does not say so is still a question.

**Test.** `importer.TestAFileWithOneReadingGetsNoQuestion`.
