# A merged roster counted as stored at once

**Found by** an independent tester, on real processes (core-2). A complete answer lacked an acknowledged write.

**How it showed.** One side of a fork admitted an office, and the other removed four of six founders. A founder merged them while cut off from the office, left its witnesses and wrote at once. The office then ruled it out by the old witnesses.

**Cause.** A merge raises the number at which the second side's newcomer was admitted. That number was taken for a roster that the newcomer stores, for the first roster in which it counts, and, if it had published a pledge, for one that was already settled.

**Fix.** `Member.BeganWith` gives no roster for a member that was admitted across a fork. It counts as lagging throughout the fork's rosters until it shows the merged one, in `Supersedes` and in `Tally`. Its pledge shows a roster to be settled only if its manifest names a roster that led to the present one. Ignoring such a member's pledge for good was rejected, since being contested never ends.

**Cost.** What waits for every member after a fork now does wait, also for a newcomer that has not started.

**Test.** `sim.TestANodeKeepsItsWitnessesUntilAForksNewcomerHasTheMerge`.
