# A delete went on without the notes that guard its rows

**Found by** independent testers (queue-1, upgrade-7), with a cut line and a full disk. The third case is from reading.

**How it showed.** A hidden row returned as public after a queued delete of two sources' records, after a delete on a full disk, and if its delete was the first write after a start.

**Cause.** The notes stopped at the first that was only queued, could not use the disk's reserve, and were skipped until a write had shown that the archive hides anything.

**Fix.** They pass over a queued write, use the reserve, and are skipped only once the archive is known to hide nothing. A delete of hidden records fails if they do.

**Cost.** A few bytes of the reserve for each source.

**Test.** `api.TestAQueuedDeleteNotesEverySourceWhoseHiddenRecordsItTakes`, `api.TestTheFirstDeleteAfterAStartIsNotTakenForAnotherSources`, `store.TestAFullDiskTakesTheNotesThatPrecedeADelete`.
