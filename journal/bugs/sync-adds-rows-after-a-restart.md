# An overtaken sync adds deleted rows after a restart, or beside the 0.4.0 command

**Found by** the independent tester of overlapping imports (overlap-2).

**How it showed.** A sync was held at its first write while a later one deleted a row. The node restarted, or the later was the 0.4.0 command. The first added the row again, and both exited with 0. 0.4.0 has this too.

**Cause.** The node knows of a later sync only in memory, and only if that names its moment.

**Not fixed.** No cure was built. Barring all new rows after a restart would stop ordinary loads. Barring only ids that have a tombstone is untried.

**Expected to fail.** `sourcetest.TestKnownDeletedRowThatASyncAddsAfterARestart`.
