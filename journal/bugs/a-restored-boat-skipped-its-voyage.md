# A restored boat skipped the rest of its voyage

**Found by** the independent tester of the manual, with real processes (user-3).

**How it showed.** A boat was restored at sea, and went on recording. In port `forward` stopped, the manual's `--from now` skipped 49 of 50 records, and the command exited with 0.

**Cause.** Its place was in no backup, and the only choices were all or nothing.

**Fix.** The place is [in the backup](../backup-papers.md). If the shore is further on, `--from now` goes back to the write at which `restore` or `accept-loss` went on, since the shore can have had nothing after that.
Earlier records that the shore lacks are named, and the exit code is 1. Sending them was rejected: the shore may have taken them down.

**Cost.** That one run reads the skipped changes, and asks the shore for their ids.

**Tests.** `sourcetest.TestARestoredBoatForwardsTheRestOfItsVoyage`. `forwardtest.TestForwardingUndoesNothingOnShoreAndStopsAfterARestore` had pinned the skip, and now wants the record.
