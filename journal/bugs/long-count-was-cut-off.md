# A long count was cut off

**Found by** a tester who read [the alarm](../alarm.md), on real processes (review-alarm-1 and 2). It was never released.

**How it showed.** A client on another machine asked for counts by keyword, with a deadline of 7 s and one member paused. The node hung up after 42 s:
under TLS with no reply, and without it after 14 of 83 kB. Under 0.6.0 each reply came in 7 s.

**Cause.** All but a reply's first bytes had to have 4.5 s to arrive, which a search of over 5.6 s does not leave. So the records were held anew, by a count that took as long again, each time.
Under TLS a reply uses its permit once before it is encrypted, and the lease took that for the first bytes.

**Fix.** Only hits are held anew for that reason, and only once a byte has left. Bytes are due as before, so no delete is acknowledged sooner.

**Cost.** The later bytes of such a count may have as little as 2 s to arrive, as its first have. If it outlasts its lease, it still waits for a whole count.

**Test.** `permit.TestAfterALongSearchOnlyTheLaterBytesOfHitsWaitForARenewal`.
