# Without a mark, a lost last commit passed for a crash

**Found by** the developers, who had listed it as a limit (K16).

**How it showed.** With the node's data damaged, its mirror rolled back by one commit and no `mark`, the node was repaired from the mirror and lost that commit.

**Cause.** Only the mark tells an acknowledged commit from one that a crash cut short, and a missing mark read as one that knew of no write.

**Fix.** A node that starts without a mark takes every write that either disk shows for acknowledged.

**Cost.** After a crash, damage and the loss of the mark together, an operator must choose the side. Such a node does not start without its mirror.

**Test.** `TestWithoutAMarkADamagedNodeIsNotRepairedFromAnOlderMirror`.
