# A node takes its mirror's own connection for a copy's

**Found by** us, in the logs of tests on cores that stood still. **It is open.**

**How it shows.** At a slow start a node logs that another process has the mirror's key, and that one must be stopped. There is no copy. Nothing else goes wrong.

**Cause.** By the code, and not by a trace: the mirror has two connections for a moment, and hangs up one. The node sees only that the other stays up.

**What failed.** We said nothing of a connection that its dialler had hung up. But a real copy hears no ping, and so hangs up too, before the node has judged it. No copy was reported any more, and we took that out.
A label that names the process would tell the two apart, and is a change of protocol.

**Test.** `mirror.TestKnownOwnConnectionThatPassesForACopy`, which is expected to fail.
