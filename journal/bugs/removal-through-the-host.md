# A removal through the host's own node left its mirrors admitted

**Found by** the independent tester of the last repairs (repairs-2).

**How it showed.** The command exited with 1, for a misleading reason.

**Cause.** The further steps went to the node that had just been removed.

**Fix.** Through that node, the mirrors are removed first. Through any other the member still goes first, since its removal waits for nothing.

**Cost.** Through its own node, a host is removed only once those steps have settled. Otherwise the command fails, and asks for another `--url`.

**Test.** `hiddentest.TestAHostedMirrorIsRemovedThroughItsHostsOwnNode`.
