# The undo of a sync did not give back what was there

**Found by** the independent tester of imports (rows-7 and rows-8), on the real program.

**How it showed.** With the sync's `--id-prefix`, the undo restored nothing and added copies. Records that `--replace` had taken from another source stayed with the new one if they equalled their rows.
By the code, the sync's `--encoding` would have garbled the copy, and its `--sheet` refused it.

**Cause.** Flags for reading the table were applied to the copy. And taking over an equal record did not count as replacing it, so it was not saved.

**Fix.** No such flag applies to a copy. Under `keep_all` a node keeps every record that would change its source, so a sync saves it first.

**Cost.** The first sync over records with no source saves all of them. An overtaken sync takes over none.

**Test.** `sourcetest.TestAnUndoWithTheFlagsOfItsSyncGivesBackExactlyWhatWasThere`, with random tables.
