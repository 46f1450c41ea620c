# A node spoiled unrelated searches just after a long cut had healed

**Found by** an independent tester, as a lead, and then in the simulation.

**How it showed.** About a second after the cut, the node was eligible for every search, for a second or two. A planner whose link to it was still down refused those.

**Cause.** The node sent its witnesses a routine addendum at once. A witness that stores one withdraws its listing, and that news outran the node's first beat.

**Fix.** While a node has no lease, and for 10 s after, it sends an addendum only for a write, or to a witness that lacks its pledge or has restarted. A write must still end the listing.

**Cost.** None.

**Test.** `sim.TestANodeThatReturnsFromALongCutStaysRuledOut`.
