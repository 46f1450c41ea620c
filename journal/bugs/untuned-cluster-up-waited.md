# An untuned `cluster up` waited for minutes after all nodes were ready

**Found** by a tester at the limits, on real processes (edge-4). It was one cause of K376, and [the jam of handshakes](joint-start-jammed.md) another.

**How it showed.** With 1,000 nodes ready and linked, and nothing to start, it took 315 s.

**Cause.** It read each node's `/metrics` in turn with no token. The node then searched the machine's million sockets for a proxy.

**Fix.** It sends the node's token, which costs nothing.

**Test.** `cluster.TestACrowdIsAwaitedUntilNoLinkOfAMemberIsCold`.
