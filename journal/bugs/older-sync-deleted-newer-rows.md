# A sync deleted the rows that another machine had just imported

**Found by** reading (K119), and by the independent tester of the HTTP clients (http-3).

**How it showed.** A sync was held up after it had opened its file. Another machine imported a newer file, whose new rows the sync then deleted.

**Cause.** Imports knew of each other only by a file in one machine's temporary folder, named by the text of `--url`.

**Fix.** `/import` says how long ago its source was last imported. Before it writes, a sync that lacks records asks by a dry run, and deletes nothing if that was after it began. No two clocks are compared. [Moments](two-syncs-stopped-each-other.md) have since taken the place of that time.

**Cost.** One more request. Of two syncs that overlap, both may have to be run again.

**What remains.** The node keeps these times in memory, so a restart or a change of the lead between the two imports hides the first. An import that comes after the question, and only confirms a record which the sync lacks, does not save it. A sync that begins later with an older file cannot be told from a newer one.

**Test.** `TestSyncOfAFileThatIsOutdatedMeanwhile`.
