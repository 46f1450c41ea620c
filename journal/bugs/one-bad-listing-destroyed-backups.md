# One bad listing made `--keep` remove the files of all backups

**Found by** the independent tester of backups in buckets (tanks-1).

**How it showed.** A bucket answered one listing of `backups/` with an empty list, a gateway's page or a list that lagged. `backup --keep` exited with 0, and no backup could be restored.

**Cause.** A file was removed unless a backup in that one listing named it. The lock had the same mistake: an empty listing of `locks/` showed that no other command was at work.

**Fix.** A listing counts only if it has a file that is known to be there: the command's own lock, or the backup that it spares. The backups are listed twice, and a file stays if either listing has a backup that names it.

**Cost.** One more listing. On a server whose listings lag, a backup exits with 1.

**Limit.** A server that lists the newest backup, and both times hides an older one, still costs that one its files.

**Tests.** `backup.TestABadListingCostsNoBackupItsFiles`, `backup.TestAListingThatLacksItsOwnLockStopsACommand`. `backup.TestKnownBackupThatEveryListingHides` is expected to fail.
