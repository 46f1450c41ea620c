# A paused planner's kernel trickled out a deleted record

**Found by** the test of [an earlier fix](record-sent-again-after-delete.md), and known as K126.

**How it showed.** A planner was paused while its client acknowledged a few bytes at a time. 203 bytes came after the delete was acknowledged.

**Cause.** The kernel gives up only on a connection that makes no progress, and a paused process resets nothing.

**Fix.** On Linux a second process, the warden, gets a copy of each socket that has records in flight, and resets it when they are due. It starts with the first such reply, in a session of its own, and ends with the node.

**Cost.** One more process for each node with clients on other machines, and two messages to it for each reply with records.

**Considered, and left out.** A timer that kills the node. A paused node cannot see that its records have arrived, so nearly any busy one would die of a 9 s pause.

**What remains.** A freeze of both processes, as by `docker pause`, and macOS, which has no warden.

**Test.** `TestNoByteOfAReplyIsSentAgainAfterTheDeleteOfItsRecord`: "a paused trickle", and "known issue" for what remains.
