# Rows with different ids were taken for twins

**Found by** the tester of the fixes to files. No release had it: the cure for [rows stored twice](rows-stored-twice.md) brought it.

**How it showed.** A plain import of the identifier 1.10 overwrote the record 1.1. After a spreadsheet had turned 007 into 7, a second import of the same file doubled every row,
and a sync deleted the record of a bad row.

**Cause.** The comparison of a row with a stored record reads numbers by value, and did so in the column of ids too.

**Fix.** If both ids come from columns, the record must have the row's id, as text, in one of its own.

**Cost.** A row whose id a spreadsheet has respelled is a new row, as it was before.

**Test.** `TestTheSameRowsAreNeverStoredTwice`.
