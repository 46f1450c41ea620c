# A node with a fast clock hid a record without waiting for searches

**Found by** the independent tester of seams (seams-1).

**How it showed.** At a node two hours fast, an embargo of one hour was acknowledged at once. A search that had begun before returned the record 4 s later.

**Cause.** The write judged by the machine's clock whether it hid anything, and the store by the archive's.

**Fix.** It goes by the earlier of the two.

**Cost.** A write of a record whose embargo ended after the archive's clock last moved waits as a delete does.

**Test.** `core.TestAnEmbargoThatOnlyAFastClockHasPassedWaitsAsADeleteDoes`.
