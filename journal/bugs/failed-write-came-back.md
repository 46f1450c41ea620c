# A failed write came back over a later acknowledged one

**Found by** the independent tester of storage (storage-9), and the tester who followed up the leads (leads-7, leads-12b).

**How it showed.** A DELETE got a 503 from a failing disk. An import of the same record was then acknowledged as unchanged. After a restart, or the restore of a backup that was made during the DELETE, the record was gone, at the mirror too.

**Cause.** A reply with no batch of its own left the failed frame in the log. It was also acknowledged under a sequence number no higher than the failed one, so a copy with that frame passed for current.

**Fix.** After a failed append, such a reply first logs empty batches up to one past the failed number. That removes the frame, and makes every copy of it an older one.
A crash can hide a failure from the next process, or cut short a write that a backup has seen. So the same is done once after any start that does not find the log sealed. `Close` seals it, with one byte, only if nothing is owed.

**Cost.** One sync, once after a failure or a crash. A backup from before that reply then counts as older, although no record has changed. A reply without a batch also waits for the commit that is under way.

**What failed.** A backup could leave out the last frame unless the mark covers it. But the mark can lag after a loss of power, and the backup would then lack an acknowledged write.

**Test.** `store.TestAReplyThatChangesNothingVoidsAFailedBatch`, `store.TestCrashAtEveryStep`.
