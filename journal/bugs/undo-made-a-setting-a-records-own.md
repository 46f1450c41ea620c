# An undo makes a source's setting a record's own (open)

**Found by** the independent tester of the fixes to undos and forwards (logs-7).

**How it showed.** After the undo of `--sync --replace`, `--embargo-until none` missed the records that were given back. A second undo exits with 1.

**Cause.** A record that changes its source takes the value that held as its own.

No cure has been tried.

**Test.** `sourcetest.TestKnownUndoThatMakesASettingARecordsOwn`.
