# The buckets shown were not always the largest, and the answer did not say so

**Found by** us (K15).

**How it showed.** Three archives each have 1,000 keywords of their own with two records, and one record with a keyword that they share. That keyword has the largest bucket, and was not shown.
Every bucket that was shown was exact, and so was `overflow`.

**Cause.** The keys were chosen from each archive's first reply, which has its largest 256 to 10,000 buckets. A key that was cut from every reply was never seen.

**Fix.** A cut reply now bounds what it left out, so each key has a least and a most that it can come to (`planner/largest.go`). All keys that could be among the largest are counted exactly, and not only those that lead.
If the bounds cannot prove the choice, the archives with cut replies are first asked for up to 40,000 buckets. If they still cannot, the aggregation has `hidden_up_to`.

No fix can always give the largest within a deadline. The largest bucket tells whether two archives' sets of keys have one in common, no protocol decides that without sending about all of them, and an archive may have millions.

**Cost.** A third round for flat counts, with up to 262,144 buckets in all for one grouping. It is left out unless the first round took under a fifth of the time, and its failure makes nobody missing.
An owner of an earlier release gives no bound and no deeper reply, so its whole overflow is the bound, and the choice is seldom proved.

**What failed.** Refusing whenever the choice cannot be proved would refuse the map's tiles wherever counts are flat, which is ordinary use.
Asking for all keys above a threshold is the same as a deeper reply, but for the bound on its size.

**Test.** `planner.TestTheBucketsShownAreTheLargest`, `planner.TestAnAnswerSaysIfALargerBucketMayBeHidden`, `planner.TestNoBucketThatIsLeftOutPassesTheBound`, `bucket.TestACounterBoundsWhatItHasLost`.
