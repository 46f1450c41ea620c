# An overtaken sync added deleted rows after a restart, or beside the 0.4.0 command

**Found by** the independent tester of overlapping imports (overlap-2).

**How it showed.** A sync was held at its first write while a later one deleted a row. The node restarted, or the later was the 0.4.0 command. The first added the row again, and both exited with 0. 0.4.0 has this too.

**Cause.** The node knows of a later sync only in memory, and only if that names its moment.

**Fix.** An overtaken sync adds no row whose id the archive remembers as deleted. Barring all new rows after a restart would stop ordinary loads.

**Cost.** A sync beside a restart or another import exits with 1 if a deleted row returns in it. Each of its batches reads the archive's list of deletes.

**What stays.** In those two cases it still adds a row that was never stored and that the later file lacks. The next sync deletes that. A purge between the two erases the delete, so the row returns, as the independent tester of this fix showed (final-1).

**Test.** `sourcetest.TestASyncAddsNoDeletedRowAfterARestart`, and `sourcetest.TestKnownDeletedRowThatASyncAddsAfterAPurge`, which is expected to fail.
