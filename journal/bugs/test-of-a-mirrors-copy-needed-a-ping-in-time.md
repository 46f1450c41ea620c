# The test of a mirror's copy needed a ping within half a second of its time

**Found by** a developer who ran the tests on cores that stand still at random.

**How it showed.** `mirror.TestACopyOfTheMirrorDoesNotTakeItsLink` failed in 1 of 23 runs: the second mirror took the link.

**Cause.** The test was wrong. A node keeps its first mirror only while that is heard within 1.5 s, and pings come each second. A stall silenced the first mirror for that long.

**Fix.** The test runs on virtual time, over pipes, and judges the same. It fails if the node always keeps the first connection, or never does.

**What is left.** The node counts a pause of its own within those 1.5 s as the mirror's silence. It then takes the newer connection, as it would after a cut.

**Test.** That one.
