# An old note hid a row that had been published

**Found by** the independent tester of the fixes to undos and forwards (logs-3), and by that of the latest fixes (recent-4).

**How it showed.** A record was hidden at one delete and public at the next. It came back hidden. After a first fix it still did in another source, if only its old source had hidden it.

**Cause.** Only hidden records were noted, so nothing cancelled the first note.

**Fix.** The later delete notes an empty value for each record that any note has, if it sees that record public.

**Test.** `sourcetest.TestARecordThatWasPublicAtItsLastDeleteComesBackPublic` and `TestARecordThatWasPublicAtItsLastDeleteIsPublicInAnotherSource`.
