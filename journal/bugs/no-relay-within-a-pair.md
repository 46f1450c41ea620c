# A mirror that is cut from its node alone serves nothing of its archive

**Found by** the [check of fail-over and shelves](../check-of-fail-over-and-shelves.md).

**How it showed.** Among eight members, only the packets between one node and its mirror were dropped, for 17 s. The node took writes and answered every other planner.
The mirror gave each write a 503, mostly after 5 s and saying that neither machine had the lead. Its own searches lacked its archive.

With only TCP towards the node dropped, the node led for 6 s more. The mirror's first write came after 9.9 s, and searches lacked the archive for about 3 s.

**Cause.** The two machines used [no relay](../second-machine.md) between them. The witnesses hear the node, so the mirror rightly does not take over.

**Fix.** Their links [go through a relay](../hosted-mirrors.md) meanwhile. That cannot help a node that gets TCP from no relay either, which is still open.

**Test.** `mirror.TestALinkGoesThroughARelayOnlyWhileItsStraightWayIsCut`.
