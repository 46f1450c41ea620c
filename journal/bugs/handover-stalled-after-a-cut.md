# A change of witnesses stood still for 10 s after a cut had healed

**Found by** seed 5091 of the simulation's `TestForks`.

**How it showed.** A node was cut off during a change of witnesses, and most of its old ones were removed. After the cut it was ready, but refused every write for another 10 s.

**Cause.** A node that has lost its lease sends no needless addendum until its beats have spread again, since one would end its listing. The addendum that ends the handover had been sent and lost, and counted as delivered.

**Fix.** Once the lease is back, a witness that owes the receipt for a pledge is sent it again. Not before, or a node that can send but not receive would never be listed.

**Cost.** In that case a witness withdraws its listing a few seconds sooner, so a search may have to ask the node.

**Test.** `sim.TestAHandoverGoesOnOnceACutHasHealed`.
