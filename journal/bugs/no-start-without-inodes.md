# A node did not start on a disk without inodes

**Found by** the independent tester of storage (storage-13).

**How it showed.** `serve` exited, and had given up its whole reserve in trying. A quota never drew on the reserve at all.

**Cause.** The reserve held only bytes, gave them for any `ENOSPC`, and did not know `EDQUOT`.

**Fix.** It also holds eight empty files, and gives one to a call that cannot create a file. `vfs.NoRoom` is the one test for a full disk.

**Cost.** Nine inodes.

**Test.** `datadir.TestTheReserveServesADiskThatHasNoMoreFiles`.
