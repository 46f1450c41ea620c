# An old disk with a failed write outranked the mirror

**Found by** the second independent tester of the operator's tools (tools-3).

**How it showed.** A delete got a 503, and stayed in a backup. The node refilled from its mirror, and acknowledged the record again, unchanged. When the backup was restored, it shipped the delete, and both disks lost the record.

**Cause.** The side with more batches won, although the mirror's history showed a later run that had gone on without them.

**Fix.** That history counts first, so the node copies from the mirror, and keeps its own files aside. If it is the mirror that has such a batch, the two count as diverged, and neither is changed.

**Cost.** The second case needs an operator.

**What failed.** The first fix still took only the state from the mirror if the node held all of its batches, and so kept the failed ones. Seed 1817 of `TestMirrors` showed that.

**Test.** `mirror.TestBatchesThatALaterRunWentOnWithoutDoNotMakeADiskTheNewer`.
