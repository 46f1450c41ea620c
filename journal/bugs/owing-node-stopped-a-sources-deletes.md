# A node that owed a home lease applied no delete of a followed source

**Found by** a test of real processes (queue-2).

**How it showed.** A row was withdrawn from a table that also had a hidden row. Its record stayed public for the whole debt.

**Cause.** The hidden row's batch got a 503 for the debt, so each read gave up before its deletes.

**Fix.** Unless the node is cut off as a read begins, a followed source lets its writes be queued, reads to the end, and then shows as not yet saved. A node with an unpaired mirror now gives a 202 for a debt too, since such a write has had its rounds.

**Cost.** None.

**Test.** `alonetest.TestANodeThatOwesAppliesTheDeletesOfAFollowedSourceWithAHiddenRow`.
