# A sync that hung left writes and `/network` without a reply

**Found by** the independent tester of disks (disks-13).

**How it showed.** Neither had a reply after 70 s. The log was silent, and `/readyz` blamed the peer port.

**Cause.** Nothing limited the wait for a sync, and several locks are held over one.

**Fix.** `vfs.Watchdog` fails a sync after 30 s, and a second more for each MiB being synced. Until that sync ends, every change fails at once. So a hung disk is a failing one, which every caller already bears.
A limit on each request would have left its write running, with memory that the request had given back.

**Cost.** Each sync runs on a goroutine of its own. Searches stop between the end of the lease and the limit.

**What is left.** A read, write or rename that hangs is not watched, since it could take effect after later ones. Nor is a shelf's disk.

**Test.** `vfs.TestADiskFailsForAsLongAsASyncHangs`.
