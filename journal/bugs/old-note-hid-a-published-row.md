# An old note hid a row that had been published

**Found by** the independent tester of the fixes to undos and forwards (logs-3).

**How it showed.** A record was hidden at one delete and public at the next. It came back hidden.

**Cause.** Only hidden records were noted, so nothing cancelled the first note.

**Fix.** The later delete notes an empty value.

**Test.** `sourcetest.TestARecordThatWasPublicAtItsLastDeleteComesBackPublic`.
