# A sync that hung left writes and `/network` without a reply

**Found by** the independent tester of disks (disks-13).

**How it showed.** Neither had a reply after 70 s. The log was silent, and `/readyz` blamed the peer port.

**Cause.** Nothing limited the wait for a sync, and several locks are held over one.

**Fix.** `vfs.Watchdog` fails a sync, or any other change, after 30 s, and a second more for each MiB being synced. Until that one ends, every other fails at once, so none overtakes it. So a hung disk is a failing one, which every caller already bears.
A limit on each request would have left its write running, with memory that the request had given back.

**Cost.** Each change runs on a goroutine of its own, and written bytes are copied once more. Searches stop between the end of the lease and the limit.

**What is left.** A read that hangs is not watched: most are of mapped pages, which cannot be given up. Nor is a shelf's disk.

**Tests.** `watchdog_test.go` in package `vfs`, and `TestKnownDiskThatHangsInARead` for what is left.
