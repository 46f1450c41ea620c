# A folder named `Recycler` passed for a bin

**Found by** a reviewer of the [fix for bins](recycled-photograph-was-published.md) (review-import-1), on a real node.

**How it showed.** 0.6.0 had imported the photographs of such a folder. The next sync deleted their records, with exit code 0. It was never released.

**Cause.** The names of bins were compared in any case, and that of older Windows is a plain word.

**Fix.** Only `RECYCLER` in capitals is a bin.

**Cost.** A bin whose name has lost its capitals is imported, as in 0.6.0.

**Test.** `photo.TestBinsAndSnapshotsArePassedOver`.
