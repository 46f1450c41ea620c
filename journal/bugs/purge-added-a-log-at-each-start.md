# A purge that found no room added a log at each start

**Found by** the independent tester of full disks (buckets-2).

**How it showed.** A disk had no inodes left, and a purge was waiting for room. At its seventh start the node could not save its pledges, and answered searches and deletes with 503.

**Cause.** Each start begins the purge again, which closes the log and makes a new one with a file from the reserve. The flush then failed, so no log was removed.

**Fix.** While two closed logs wait for a flush, a log that must be replaced is closed only after that flush.

**Cost.** One more flush in such a purge. It can still hold two of the reserve's eight files until there is room.

**Test.** `store.TestAPurgeThatFindsNoRoomDoesNotAddALogAtEachStart`.
