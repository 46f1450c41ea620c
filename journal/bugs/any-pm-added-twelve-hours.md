# Any column of PM added twelve hours

**Found by** the independent tester of how tables and shapes are read (cells-3).

**How it showed.** The unit `pM`, an observer's initials, or the PM of a local time moved 09:30 UTC to 21:30.

**Cause.** `findHalves` took a column of any name, place and case.

**Fix.** A column counts if it is named for AM and PM and follows no other clock, or if it follows the time and has AM too or a name such as `period`. Any other that would move a time is a question.

**Cost.** Initials such as PM beside mornings alone need `--time`.

**Test.** `importer.TestWeakEvidenceMovesNoTime`.
