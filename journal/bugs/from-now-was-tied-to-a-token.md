# `forward --from now` was tied to a token

**Found by** the independent tester of the fixes to followers (cursors-5).

**How it showed.** It was given with no link, and the token then changed. Given again it skipped the writes between, and without it all records were sent. `purge` went on refusing.

**Cause.** Until the shore answers, its token is all that names it. Nothing looked at a place that was saved under another.

**Fix.** Given again, it keeps the earliest place that has had no link, under any token. Without it, a first forward stops and says so. The node keeps no changes for a place that was superseded.

**Cost.** With two shores, a second `--from now` before the first has had its link skips only what the first did. It says so.

**Test.** `sourcetest.TestAPlaceForNowOutlastsItsToken`.
