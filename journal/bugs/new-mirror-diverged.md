# A new mirror had diverged as soon as it was filled

**Found by** the independent tester of membership (members-7).

**How it showed.** After damage to `data/history`, a node and its new mirror were both at write 1, with "different histories". The next start stayed `recovering`.

**Cause.** The new history began at the last write, so no run had written that, and neither side could show that it held it.

**Fix.** The first run of a history stands for all that it found. A pair that is stuck in this way heals when the node is upgraded.

**Cost.** None.

**Test.** `mirror.TestANewMirrorIsFilledFromANodeThatLostItsHistory`.
