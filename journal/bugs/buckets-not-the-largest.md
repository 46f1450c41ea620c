# The buckets shown may not be the largest (open)

**Found by** us (K15).

**How it showed.** Three archives each have 1,000 keywords of their own with two records, and one record with a keyword that they share. That keyword has the largest bucket, and is not shown.
Every bucket that is shown is exact, and so is `overflow`.

**Cause.** The keys are chosen from each archive's first reply, which has its largest 256 to 10,000 buckets. A key that is cut from every reply is never seen.

**Fix.** None. In the worst case every archive must send all of its keys: the largest bucket tells whether two archives' sets of keys have one in common, and no protocol decides that with less.
An archive may have millions of keywords or tiles, so no fix answers within the deadline in general.

**Cost.** None.

**What failed.** Three ways were worked through, and none was built.
Asking again for more keys than are shown settles only near ties. Deeper first replies only move the limit.
Refusing whenever the choice cannot be proved is right, but refuses the map's tiles wherever counts are flat, which is ordinary use.

**Test.** `planner.TestTheBucketsShownAreTheLargest`, which is expected to fail.
