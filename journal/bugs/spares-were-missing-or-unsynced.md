# Spares were missing after a restore, and after a power cut

**Found by** the independent tester of shelves (shelves-12), and the list of known bugs (K130).

**How it showed.** After a restore, one bad page in the table of shelves stopped the node for good. After a power cut, the log's spare could lack the last half minute.

**Cause.** The table got a spare only when it changed, and a backup has no spares. The log's spare was never synced.

**Fix.** A start writes the table anew unless it equals its spare. The log's spare is synced after each frame.

**Cost.** Each commit takes two syncs in turn. They cannot overlap, since the spare must never have a frame that the log has failed to take.

**Test.** `shelver.TestTheTableOfACopyGetsItsSpareAtTheStart` and `store.TestThePowerCannotTakeAnAcknowledgedWriteFromTheSpareOfTheLog`.
