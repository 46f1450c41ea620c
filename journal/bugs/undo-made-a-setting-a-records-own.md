# An undo makes a source's setting a record's own (open)

**Found by** the independent tester of the fixes to undos and forwards (logs-7).

**How it showed.** After the undo of `--sync --replace`, `--embargo-until none` missed the records that were given back. A second undo exited with 1.

**Cause.** A record that changes its source takes the value that held as its own.

**Fix, in part.** A record that equals its saved copy and is back with its owner counts as unchanged, so an undo can be repeated.

**Tried.** Dropping the record's own embargo as it is given back cured the rest, and published a record that had been given that embargo by a `PATCH` since the sync.

**Why it stays.** Such a `PATCH` leaves the same bytes as the value that the record carried. Only a new stored mark for carried values could tell them apart.

**Test.** `sourcetest.TestKnownUndoThatMakesASettingARecordsOwn`. `TestAnUndoKeepsAHidingThatEqualsItsOwnersSetting` has the other history.
