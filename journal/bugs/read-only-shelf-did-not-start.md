# A shelf on a read-only disk did not start

**Found by** the independent tester of shelves (drafts-5).

**How it showed.** It exited with "read-only file system", so after a restart its sound copies could not be served or rescued.

**Cause.** A start had to open the lock for writing, write the pid file, remove drafts and sync the folder.

**Fix.** On such a disk a shelf takes a shared lock, and gives up if another process has any. It goes on with no pid file and no sync. A draft that stays is counted, so a purge waits for it. A node still refuses to start.

**Cost.** A pid file from before stays, and is stale. Two that start at the same moment may both give up, and try again. A folder that has no `lock` is still refused.

**Tests.** `config.TestOnlyAShelfIsClaimedOnAReadOnlyDiskAndByOneProcess` and `server.TestAShelfStartsOnAReadOnlyDiskAndCountsItsDrafts`.
