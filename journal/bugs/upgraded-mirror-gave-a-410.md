# An upgraded mirror gave a 410 though nothing was lost

**Found by** an independent tester of the core.

**How it showed.** A mirror was upgraded from 0.3.0 and restarted once more before its node was upgraded. It then refused the node's cursors of `/changes` until the next write.

**Cause.** Each of the mirror's processes began a run for the old node's entries. The upgraded node has one run for them all, so the two gave the last point different makers.

**Fix.** A mirror begins no further run while all its entries are such a node's.

**Cost.** None. Runs that a mirror of 0.4.0 has already begun stay.

**Test.** `store.TestAMirrorOfAReleasedNodeAgreesOnItsLastPointAfterRestarts`.
