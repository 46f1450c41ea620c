# `forward --from now` went back to a place that it had passed

**Found by** the independent tester of the map and of files (desk-4).

**How it showed.** One `--from now` failed on a wrong token, and plain runs followed. After a restore, `--from now` took the old place and sent old versions over the shore's.

**Cause.** [An earlier fix](from-now-was-tied-to-a-token.md) kept the earliest place that had had no link, however much had been forwarded since.

**Fix.** A place notes the cursor of each receiver, and is void for one whose cursor has changed. Sequences are not compared, since those of a restored node are of another history.

**Cost.** The state file of such a place has one more member. A copy of the folder from between the failed run and the next link still has the place. The node keeps its changes for a void place until `--from now` is given again, since it may be meant for a new shore.

**Test.** `sourcetest.TestAPlaceForNowIsVoidOnceItsArchiveWasForwardedTo`.
