# The others ruled out a founder that had gone back to being alone

**Found by** seed 266128 of the simulation (K1). Its judge then excused the case.

**How it showed.** A founder's folder from when it was alone was restored, and cut off. It took writes, called answers `complete` without the later members, and they ruled it out by a pledge that it had forgotten.

**Cause.** A roster of one needs nobody's word, and the others relied on a promise that such a folder had never made.

**Fix.** A restored folder [is noticed](unwitnessed-rollback.md), and a mirror [brings the roster](founder-refilled-alone.md). A lone node waits 2 s to be dialled at any address.
No planner rules out a silent member that was once alone, or whose only partner was removed. The simulation's excuse for that is gone.

**Cost.** While such a member is down no search is complete, until a steward [makes it ordinary](../part-time.md#the-founder-that-was-alone). `status` and the joining guide say so. A lone node on loopback starts 2 s later.

**What failed.** The founder's own answers stay wrong after a snapshot of its whole disk, while it is cut off. In one run nobody ever joined, and it reboots. In the other some did, the disk went back, and their dials are lost.
It reads and hears the same in both, and must serve in the first.

**Test.** The stories `unseen-wiped-lone-founder` and `unseen-back-to-alone`, and `witness.TestALoneNodeWaitsToBeDialled`.
