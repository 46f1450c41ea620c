# A cut between shelves put both copies on one machine

**Found by** an independent tester, on real processes (core-3). With that machine, 2,700 of 3,000 records were lost. 0.5.0 has it too.

**How it showed.** Two machines with two shelves each could not reach each other. The third try at a hand-over put both copies of every segment on one of them, and `status` showed nothing.

**Cause.** Placement left out the shelves that had lately failed at a copy, and only then took the farthest. It did the same with full and lost ones.

**Fix.** Distance comes first, and failures second. No new segment has all its copies on one machine while an active shelf is on another. Only the repair of a segment that lacks a sound copy may take a near shelf, since that beats having no second copy. Such a segment counts as short of copies until it is moved. Hosts are compared without regard to case.

**Cost.** While the only other machine is cut off, full or lost, or the only other site's shelves cannot write, the head keeps its records, and merges and purges wait. Retiring those shelves ends that.

**Test.** `shelver.TestNoFaultOfTheFarMachinePutsNewCopiesTogether`.
