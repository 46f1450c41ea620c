# A queued write that got a 410 came back

**Found by** a test of real processes (queue-3, hunches-7).

**How it showed.** A copy from a clean stop gave 410 for two queued writes, and a 404 for a delete. The first folder, or a backup of it, was then started, and was ready at once with both writes.

**Cause.** An acknowledgement that changes nothing had an entry only after a crash or a failed write. So nothing made the first folder an old one.

**Fix.** `Store.OutdateOthers` makes every later reply rest on an entry of this process. It is called when the check meets a claim that the folder does not know, when it ends on the operator's word, and before any 410. An entry at every start would have been simpler, but an idle followed source would then outdate the last backup at each restart.

**Cost.** One empty entry in such a process, which makes earlier backups old.

**Test.** `sim.TestAFolderWithAQueueIsOldOnceACopyHasAcknowledgedAnything`, `sim.TestAnIdleRestartLogsNothing`.
