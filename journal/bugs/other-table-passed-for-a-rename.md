# Another table passed for a renamed column

**Found by** the independent tester of the fixes to imports and boats (boats-1).

**How it showed.** A table of tows was synced to a source of casts, and replaced them all. Each had a flag that was nearly always 0.

**Cause.** The fix that follows a renamed column paired any two columns that agreed, though nothing else did.

**Fix.** A rename counts only if most of the compared rows have their record's time, position and other values.

**Cost.** A rename that comes with a change to most rows needs `--new-layout`.

**Test.** `sourcetest.TestAnotherTableIsNoRenamedColumn`.

**Not chosen.** Asking only for the same times, or for half of the values. Two tables of one cruise have both.
