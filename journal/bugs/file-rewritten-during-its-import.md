# A file that was rewritten during its import gave exit code 0

**Found by** the independent tester of imports (rows-1), with a job that writes its table anew in place. K311 and K364 are from the list of known bugs.

**How it showed.** Of 40,000 rows 15,872 were loaded, and the one at the cut replaced its record with half of its text.

**Cause.** A pass took an early end for the end of the table, and nothing compared one pass with another.

**Fix.** [Each read is checked](../one-reading.md) against hashes from when the file was opened. Two neighbours: a last row with no line break now replaces no record, from any input, and a table of whole disk blocks confirms no delete even if it ends in a line break.

**Cost.** One more pass. An edit of such a last row needs `--whole` or the line break. So does one sync in 4,096 that deletes.

**Test.** `TestAFileThatIsWrittenAfterItIsOpenedGivesItsOwnRowsOrFails`, `sourcetest.TestAnImportActsOnOneWholeReading`.
