# A pause of a stopping node cut off requests that were getting on

**Found by** a developer who ran the tests on cores that stand still at random.

**How it showed.** `api.TestAStoppingNodeWaitsForRequestsThatGetSomewhereAndNoOthers`, whose patience is 1 s, failed in 6 of 36 runs with stalls of up to 1.5 s: the steady upload was cut off. A real node would have to stand still for 11 s.

**Cause.** `Drain` measured by the clock how long no request had moved, and judged that on waking, before it looked again. So the node's own pause counted as its clients' silence.

**Fix.** It counts its looks, 16 in a time of patience. A pause counts for two at most.

**Cost.** A node that is paused while it stops waits out the rest of its patience afterwards.

**Test.** `port.TestAPauseOfAStoppingNodeDoesNotUseUpItsPatience`. The test that showed it is unchanged.
