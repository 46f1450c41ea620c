# A backup of a replaced machine pushed out the good one

**Found by** the independent tester of the operator's recipes, on real processes (recipes-1).

**How it showed.** A node that was cut off refused or queued four writes. Its last backup was restored on another machine, which acknowledged a write and a delete. One more nightly backup of the former machine then counted as the latest. `--keep 1` removed the good one, and `restore` gave the former history.

**Cause.** The good backup had been through the era of the other's last write, so the order compared their sequences. But the histories had parted within that era, and the entries that nobody had acknowledged gave the former machine the higher number.

**Fix.** The era of the last write always comes first. Sequences order only backups whose last writes are of one era.

**Cost.** If a copy of a lone node is vouched for, takes a write and is backed up into the original's folder of backups, it counts as the later until the original has restarted and written. That was already so after `accept-loss`. The backup just made always stays.

**Test.** `remedies.TestABackupOfAReplacedMachinePushesOutNoBackup`.
