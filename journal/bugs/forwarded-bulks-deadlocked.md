# A change of the lead stopped all large writes

**Found by** the independent tester of the core (core-1).

**How it showed.** No write of over 1 MiB got a reply at either machine for 15 minutes.

**Cause.** A forwarded write keeps its share of memory at the sender while it waits for one at the receiver. Each machine had such a write waiting at the other.

**Fix.** A forwarded write that waits is sent back as soon as its receiver has lost the lead.

**Cost.** None.

**Test.** `api.TestAForwardedWriteDoesNotWaitInLineAtAMachineThatHasLostTheLead`.
