# The guards of imports refused ordinary tables

**Found by** the independent tester of chains of clients (chains-13, chains-14, chains-16).

**How it showed.** Ids of 24 hex digits stopped a source. An appended log was refused if it grew through a pipe, or if a column's cells grew longer.

**Cause.** Each guard knew a row by too little: an id by its form, a pipe by its whole content, and a record with the description that the import had made.

**Fix.** Ids are not derived if the file gives such ids itself. A pipe continues an earlier one that it begins or ends with. A description that only repeats columns is no change of a part.

**Cost.** None measured.

**Test.** `sourcetest.TestOrdinaryChangesOfATableAreLoaded` and `TestALogMayGrowThroughAPipe`.
