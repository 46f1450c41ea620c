# Short notices slowed the repair of a lost version

**Found by** `gossip.TestLeasesHoldUnderLossReorderingAndOneWayCuts`: with a fifth of the messages lost, convergence took over 20 s.

**Cause.** A beat's [short notice](../heads.md) names no version. A node that had missed a version therefore learnt nothing from its neighbours' beats, and had to exchange whole notices first.
That takes two slow rounds, and starts again after each lost pull. One node was behind for 11 s after all eight of its neighbours had the version.

**Fix.** A node whose own beat of that origin is over a third of a lease old pulls at once (`gossip.misfit`). Over eight seeds convergence took 11 to 17 s, and before 13 to 23. The test is unchanged.
