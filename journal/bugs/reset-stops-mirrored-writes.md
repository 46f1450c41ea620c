# After a reset of its witnesses, a node with a mirror takes no writes for 40 s (open)

**Found by** the independent tester who made [the last check](../last-check.md).

**How it shows.** After `steward reset-witnesses`, each write gets a 503 for 40 s, which says that the node has dropped a mirror. It has not. No answer is wrong.

**Cause.** A reset begins a new chain of pledges, and the node then waits as if any mirror that an earlier pledge named might still be asked. A node on an old disk needs that wait. One that was answering knows its mirror, and may not.

**No fix has been tried,** since it was found on the last code, and a shorter wait that was wrong would let an old mirror answer. The manual now gives the wait.

**Test.** `sim.TestKnownIssues`.
