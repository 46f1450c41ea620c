# Quick restarts took a lone node's version ahead of its clock

**Found by** the independent tester of witnesses (witnesses-3).

**How it showed.** After eight restarts and a rollback of its disk, a lone node with a right clock showed a lower version of itself.

**Cause.** Each start takes a new 4 s tick. `/network` waited for one tick, and took the end of that wait for confirmation.

**Fix.** A node that is alone, or was vouched for, leaves its version out until the clock has reached its tick.

**Cost.** The version is missing for up to 4 s for each quick start, and for as long as the clock was fast at a start.

**Test.** `witness.TestALoneNodeThatRestartedQuicklyConfirmsNoVersionAheadOfItsClock`.
