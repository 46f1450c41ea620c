# An undo overwrote a hiding and a delete

**Found by** the independent tester of the fixes to undos and forwards (logs-5).

**How it showed.** A record that was hidden or deleted during the undo of `--sync --replace` was public again.

**Cause.** The undo read each record, and wrote it whole to give it back to its source.

**Fix.** A `PATCH` changes only the source.

**Cost.** One request for each record that is given back.

**Test.** `sourcetest.TestAnUndoKeepsWhatIsWrittenWhileItGivesRecordsBack`.
