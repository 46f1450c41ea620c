# An undo with `--sync` deleted the untouched records

**Found by** the independent tester of the map and of files (desk-6).

**How it showed.** A sync replaced 90 records of 100. The same command on its saved copy deleted the other 10.

**Cause.** A saved copy passed for the whole source.

**Fix.** It is always a reason to keep the missing records.

**Cost.** Such an undo exits with 1, and says why.

**Test.** `sourcetest.TestTheUndoOfASync`.
