# A step passed for settled because a dropped one had its number

**Found by** the reviewer of the testers' finds, by reading.

**How it showed.** A node was admitted or reset in a roster that new stewards then dropped. If they did the same under that number or a lower one, it wrote at once, although no member might have stored the step. A planner could then leave its records out.

**Cause.** The node kept only the number of the roster that it knew to be settled.

**Fix.** It keeps the version, which has a hash of the steps, in the same field. A start forgets one that its roster does not include.

**Cost.** None.

**Test.** `witness.TestAStepIsNotSettledBecauseADroppedOneOfItsNumberWas`.
