# A shelf stayed retiring, and nothing said why

**Found by** the independent tester of the fixes of shelves and backups (remedies-6).

**How it showed.** After a restore and a merge, a shelf stayed `retiring` with no segment.

**Cause.** Shelves keep replaced files for a day after a restore, and only an empty one is retired. The fix that added that day caused it.

**Fix.** The wait stays, since the former data may need those files. `status` says until when, and that a purge ends it.

**Cost.** A retirement can still take a day.

**Test.** `shelver.TestAShelfThatKeepsEarlierFilesSaysSoAndRetiresByAPurge`.
