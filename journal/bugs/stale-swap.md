# An unfinished copy from a mirror was carried out over newer records

**Found by** the independent tester of the operator's tools (operator-12).

**How it showed.** A node was killed while it put a copy from its mirror in place, and the mirror was lost. It went on alone. Adding a new mirror then destroyed 10,900 records.

**Cause.** Only a start with a mirror looked at `data/swap`, and it did not check that the folder was still as the swap had found it.

**Fix.** Every start, `accept-loss`, `purge` and `export --dir` finish the swap first. The swap also names the history file that it began with, which every start changes, and is dropped if that has changed.
One that an earlier release left is dropped unless the history shows that no node has run since. A damaged one is damage, which the mirror or `accept-loss` repairs.

**Cost.** A swap of an earlier release that had not yet put a file in place is dropped too, and its copy is done again from what had arrived.

**Test.** `mirror.TestASwapIsNeverCarriedOutOverLaterWrites`, `mirror.TestASwapThatWasCutShortIsFinished`, `TestACopyThatWasCutShortIsFinishedWithoutTheMirror`.
