# A purge waited for an absent mirror, and blamed the disk

**Found by** the independent tester of the operator's tools.

**How it showed.** The mirror died during a write. `purge` of the running node then did not end, and named only a full disk or damage as causes.

**Cause.** The log keeps a write until the mirror has it, so that a restart can send it. A purge has to replace that log.

**Fix.** The wait stays, since the node takes no writes then either, and the command never claims success. It now names this cause and both ways on: start the mirror, or stop the node, whose folder the command then purges itself.

**Cost.** None.

**Test.** None but the tester's script, since only the message changed.
