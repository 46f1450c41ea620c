# A purge or a restore ran on the data of a running node

**Found by** the independent tester of interrupted tools and upgrades.

**How it showed.** `data` was a link, and `purge` was run on a `cp -a` copy of the folder. Or the file `lock` had been removed. The command took the node for stopped and unlinked its log. Writes that the node then acknowledged were on no disk after a restart. `restore` moved the live store away.

**Cause.** Only `lock` said that a folder was in use, and that file is not the data.

**Fix.** Whoever claims a folder also locks the folder `data`, which follows a link and cannot be removed alone. A node that has no data yet makes the folder and locks it. `purge` then asks the running node, and the others refuse.

Its tester showed the same with `data/store` as the link, so that is locked too.

**Cost.** None known. A running node of an earlier release holds no such lock, and a filesystem that cannot lock a folder has only `lock`, as before.

**Test.** `TestDataThatIsInUseIsNotRepairedThroughAnotherLock` in `cmd/tidewater`.
