# A row whose id changed was stored twice, or lost its record

**Found by** the independent tester of tables (tables-6 and 7), and known as K124.

**How it showed.** An edit made the import choose the column `id` in place of `occurrenceID`, and all 30 rows were stored again. So was `1:30` as `01:30:00`. A bad row that had just gained an id had its record deleted.

**Cause.** Each test ran only for ids that were guessed, which a column named `id` never is. Respellings were a list.

**Fix.** A new row is compared with the records that the file lacks by all that is not an id, and by each of its columns of ids. Any bad row with a new id protects the records with derived ones.

**Cost.** A plain import that has new rows reads the records that its file lacks.

**Not chosen.** Asking whenever a file adds a row and lacks a record, which would stop all who load several files under one source. So a row whose id is respelled in an unknown way, and which is edited too, is still stored twice.

**Test.** `sourcetest.TestARowWhoseIDHasChangedIsNotStoredTwice` and `TestABadRowThatHasGainedAnIDKeepsItsRecord`.
