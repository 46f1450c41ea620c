# A refill behind NAT was slow to find a relay

**Found by** an independent tester of the first fixes.

**How it showed.** With one dialable member of 24, a refill took 73 s.

**Cause.** Each try dialled three machines at random, and the next began seconds later.

**Fix.** A try draws others in place of those that are down or silent, up to 60.

**Test.** `peer.TestAVisitFindsTheOneRelayAmongManyThatAreDown`.
