# After a reset of its witnesses, a node with a mirror took no writes for 40 s

**Found by** the independent tester who made [the last check](../last-check.md) (K209).

**How it showed.** After `steward reset-witnesses`, each write got a 503 for 40 s, which said that the node had dropped a mirror. It had not.

**Cause.** A reset begins a new chain of pledges, and the node then waited as if any mirror that an earlier pledge named might still be asked.

**Fix.** A process that has passed its check knows its mirror. With none, it does not wait. With a paired one, the wait ends once a write quorum of the former witnesses have stored the register's end.
The refusal gives the true reason.

**Cost.** A mirror that missed the end must copy the node's files, which the 40 s used to hide. So a write now waits a few seconds for a copy before its 503.

**What is left.** If too few of the former witnesses answer, the 40 s stay. They may be cut off with a copy of the mirror, give it its lease, and know nothing of the reset. A planner among them asks that copy until it doubts its roster.

**Test.** `sim.TestNoOperatorIsCalledForWhatTheNodesCanSettle`. `sim.TestKnownWaitsOfWitnesses` has what is left.
