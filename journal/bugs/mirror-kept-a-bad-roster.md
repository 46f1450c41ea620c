# A mirror with a damaged or former roster answered nothing, and said that it was ready

**Found by** the independent tester of membership (members-6), and the independent tester of the operator's tools (operator-7).

**How it showed.** After one flipped bit in its file `roster`, or after a new charter, the mirror stored writes and was never asked. A node with the same damage was told that a restart would repair it.

**Cause.** The mirror opened its chain as a node does, which refuses both. With no chain it took itself for unadmitted.

**Fix.** A mirror takes its node's roster on trust, so it drops a stored chain that is damaged or of another alliance. Without a chain it is not ready. A node says how to replace its own.

**Cost.** None.

**Test.** `roster.TestAMirrorsChainGivesWayToItsNodes`.
