# A node that stopped while it changed its pledge spoiled every search

**Found by** the developers, who had listed it as a limit (K23).

**How it showed.** A node was killed a few milliseconds into a change of its kind of pledge, or of dropping its mirror. No search was complete until it returned. A wider area had the same gap.

**Cause.** The witnesses held the new header, and so no longer vouched for the old pledge. No manifest showed the new one yet. Only a change of witnesses was [handed over](../witnessed-writes.md#handing-over).

**Fix.** Every change is handed over. Writes must fit both pledges while one is pending, so the old one stays true until the commit, and the wait for a dropped mirror begins only then.
Where writes are not witnessed, the node sends addenda just for this. A mirror takes its lease by any pending pledge that names it. No message changed.

**Wrong guess.** That the old pledge "is what must stop counting" in such a change. It must, but not before the commit.

**Cost.** A change takes one more round trip and sync. Under `area`, so does a write outside the area, and each witness is then sent a whole manifest.

**Test.** `sim.TestANodeThatStopsAtABadMomentIsRuledOut` kills the node at each moment of six changes.
