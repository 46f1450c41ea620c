# `backup` and `export --dir` passed old or empty data

**Found by** the independent tester of the operator's tools (operator-13, tools-4), and the tester who followed up the leads (leads-23).

**How it showed.** On a replacement machine both succeeded with no records, and with a damaged `mark` both passed an old `data`. A backup of a mirror whose log ended in a zeroed page lacked four acknowledged writes.

**Cause.** A mark that was absent or damaged asked for no write, and a store with no catalogue counted as empty. A mirror has no mark, so nothing said how far its log must reach.

**Fix.** A mark counts only if it names a write, or a check that the node has passed. Otherwise `backup` refuses and `export --dir` exits 3. `backup` refuses a folder with no store.
A mirror writes its last confirmed write into `in-step`, and the backup must reach that.

**Cost.** A node without a mark is backed up only with `--allow-stale`, until it has been ready.

**Test.** `TestDataThatNoMarkVouchesForIsNotPassedOffAsWhole`, `TestAMirrorIsBackedUpOnlyWhileInStep`.
