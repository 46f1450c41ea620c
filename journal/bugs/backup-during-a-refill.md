# A backup during a refill saved the old data

**Found by** the independent tester of the operator's tools.

**How it showed.** A mirrored node's whole folder went back. While it copied from its mirror, `backup` succeeded without 7,500 acknowledged records, and with a deleted one. Once it was stopped, so did `export --dir` and `purge`.

**Cause.** Those commands check the data against `mark`, which had gone back too. What the mirror had shown was only in memory.

**Fix.** Before it copies, the node saves the mirror's last write in the file `behind`. The one check that all three commands share asks for that write too, until the node next passes its check.

**Cost.** One more small file, which earlier releases ignore. A node that lacks only a write which had failed is refused too, for as long as the copy takes.

**Test.** `TestAFolderThatItsMirrorShowsToBeOldDoesNotPassForWhole` and `witness.TestANoteOfBeingBehindEndsWithTheNextCheck`.
