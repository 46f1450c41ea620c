# Appended parts were wrongly passed, and wrongly refused

**Found by** the independent tester of imports and sources (rows-5 and 6).

**How it showed.** A part whose name had been loaded before lost the rows that equalled another part's. A growing file that 0.4.0 had appended was refused at each run.

**Cause.** A part's note had only its size and hash, so it could not say whose a stored row was. With no note, any new row refused the file.

**Fix.** The note lists the part's derived ids, and another lists those of all parts. The stored rows must be the part's own, and stand as in a file that has grown or rolled on. Rows that no note knows are judged by where they stand in the file.

**Cost.** 16 bytes in the state folder for each row with no id, and some tens in memory. A part from whose middle a row was removed needs `--replace`.

**What remains.** A new haul under an old name passes for a rolling log if it begins with just the rows that the last one ended with, or the other way round. A part whose stored rows all came from another machine can pass for their file. The bytes are the same in each case.

**Test.** `sourcetest.TestAPartWithAKnownNameIsNotSwallowed` and `TestAPartThatWasNeverNotedMayGrow`. `TestKnownRowsThatAreMiscounted` has what remains.
