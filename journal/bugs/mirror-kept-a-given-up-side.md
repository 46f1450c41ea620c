# A mirror kept the side of a fork that its node had given up

**Found by** the independent tester of rosters (rosters-6).

**How it showed.** After a fork across a change of stewards was resolved by the manual, the mirror was ready and in step. But it refused its clients' searches, and took no write without its node.

**Cause.** The mirror merged its node's file as a node merges its operator's, and so kept its stored side against steps by a retired key. At the node the operator had deleted that side.

**Fix.** Once a node is current under a roster that its mirror could not merge, the mirror takes it whole. Doing so at once would let a node with an old folder undo a change of stewards there.

**Cost.** None.

**Test.** `sim.TestAMirrorGivesUpTheSideOfAForkThatItsNodeHas`.
