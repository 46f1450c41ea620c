# `/changes` missed a purged delete from a place at sequence 0

**Found by** the independent tester of the fixes to purges and cursors (merges-1).

**How it showed.** A reader took a cursor while an archive was empty, and copied its later records by a search. One was deleted and purged. The reader got neither the delete nor a 410. The same happened after a merge, under an unknown numbering.

**Cause.** The check of the horizon spared every place at sequence 0, and not just the true start.

**Fix.** It spares only the start. By itself that would give a cursor of 0.4.0 a 410 for each newcomer with a past. So such a cursor now doubts the start only of a member that the roster may have renumbered.

**Cost.** One 410 for an archive whose horizon has moved, if it was down and had no known manifest when the cursor was taken. So too for a newcomer that the reader has yet to begin, if its place is in doubt. The archive cannot tell those readers from one who has a copy.

**Limit.** A cursor of 0.4.0 is not doubted at a node that has yet to learn of a fork. That matters only if both sides admitted one key under different IDs, and that member answers the node before their rosters merge. It was not reproduced.

**Tests.** `store.TestAReaderWhoBeganAtAnEmptyArchiveIsToldOfAPurge`, `planner.TestAnUnnumberedCursorReadsANewcomerFromItsStartUnlessThatWasContested`.
