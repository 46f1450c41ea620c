# A node reported the loss of a write that it had

**Found by** the independent tester of the simulation's seeds (seeds-7).

**How it showed.** Two copies of a node's data each closed its register at the same entry. The first was put back, and the node waited for `accept-loss`.

**Cause.** The second copy began an era with no write. The check took that era for the register's end only until the disk had begun one of its own.

**Fix.** It does so whenever the disk ends at that very entry. The next era then supersedes the other copy's, as after any closing.

**Cost.** None.

**Test.** `sim.TestDataThatClosedTheRegisterIsCurrentAfterAnOlderCopyHasClosedItToo`, which also shows that a later write is still missed.
