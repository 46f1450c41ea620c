# Backups were ordered by numbers of different histories

**Found by** the independent tester of the fixes of shelves and backups (remedies-2, remedies-5).

**How it showed.** After `restore` and `accept-loss`, new backups with `--allow-stale` counted as the oldest, so `restore` took the abandoned history. Without that flag, a backup of an old snapshot pushed out a later one.

**Cause.** The order compared epochs and sequences, which go back with a restore. It took the flag for a sign that two backups had one history. The fix of stale backups brought the first half.

**Fix.** The order reads each backup's eras, which those of 0.4.0 have too. A backup lags only behind one that has been through the era that began its history. A damaged backup no longer ends the comparison.

**Cost.** `--keep` and `restore` read one more state file for each backup.

**Test.** `remedies.TestRestoreTakesTheLatestBackupOfTheLatestHistory`.

This missed [three other pasts](snapshot-of-another-past.md).
