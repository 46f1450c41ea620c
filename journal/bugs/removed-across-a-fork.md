# A member that the other side of a fork removed was never told

**Found by** the independent tester of rosters (rosters-11). K183 and K184 have the same cause.

**How it showed.** After the merge all others refused the node, and it blamed its witnesses. A fork could also stay unmerged, and a namesake that a merge left out was not told.

**Cause.** After a refused dial, only the end with more entries sent any, and chose them by number. Across a fork, numbers do not tell who lacks what. A key that was left out was owed nothing.

**Fix.** Both ends name their versions, and both send. One that cannot place the other's version sends all the steps that the other may see. The receiver skips no more known steps than it has, so a stranger cannot keep it busy.
A key that was left out is owed the steps up to its own, and its node ends with the way out.

**Cost.** Such a dial carries the whole roster. Both ends must be later than 0.4.0. The merge still keeps the same namesake, since every release must.

**Test.** `peer.TestTheSidesOfAForkMergeThoughNeitherHasBoth`, `peer.TestANodeThatTheOtherSideOfAForkHasRemovedIsTold`, `sim.TestAForkMergesUnaided` and `roster.TestANamesakeThatAMergeLeavesOutIsTold`.
