# A write passed over a sound witness whose receipts had crossed

**Found by** seed 236 of the simulation's `TestClones`, while we tried the judge's rule of who must hold a write.

**How it showed.** With no fault at all, a write was acknowledged without having been sent to one of six witnesses. So it rested on fewer copies than [the manual](../../docs/pledges.md#witnessed-writes) says.

**Cause.** The receipt for an earlier addendum arrived after that for the last. The node took it to mean that one was still owed, and 25 ms later that the witness was overdue.

**Fix.** A receipt can settle a debt, but never make one. It costs nothing.

**Test.** `sim.TestAWriteGoesToAWitnessWhoseReceiptsCrossed`.
