# A full shelf could not start

**Found by** the independent tester of disks (disks-8).

**How it showed.** `serve` exited with `write pid.new: no space left on device`.

**Cause.** The pid file draws on a reserve that only a node makes.

**Fix.** A process goes on without the file, since the lock names its holder.

**Cost.** A script that reads `pid` finds none after such a start.

**Test.** `config.TestAFolderIsClaimedOnAFullDiskWithNoReserve`.
