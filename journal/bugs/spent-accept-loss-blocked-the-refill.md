# An `accept-loss` that could not take effect kept a node from catching up

**Found by** the independent tester of the manual's recipes (recipes-4).

**How it showed.** The mirror took a write after the command. The node rightly gave nothing up, but never copied the mirror's data either.

**Cause.** The command starts a new history, so the two machines counted as diverged.

**Fix.** Once the witnesses show an entry that the request does not cover, a sound mirror that has that entry replaces the data, and the request is withdrawn.
The node has acknowledged nothing since the request, so nothing is lost. A request that has set damaged records aside still needs the operator.

**Cost.** None.

**Test.** `sim.TestNoOperatorIsCalledForWhatTheNodesCanSettle`.
