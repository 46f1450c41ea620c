# A bulk at the mirror always got a 503 on a slow line

**Found by** the independent tester of the core (core-8).

**How it showed.** The mirror said that the leader had stopped answering, while that stored the bulk.

**Cause.** Only pings counted as signs of life, and they waited behind the bulk's own segment.

**Fix.** Every byte counts.

**Cost.** A leader that stops amid a long message in lanes is noticed after 5 s, not 2.

**Test.** `mirror.TestALinkIsNotSilentWhileBytesArrive`.
