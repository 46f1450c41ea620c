# Another table's rows hid the records of their ids

**Found by** the independent tester of the fixes to imports and boats (boats-4).

**How it showed.** A file of hidden nests was refused by a source of public casts, and yet hid the casts with the same numbers. So did a part that lacked its prefix.

**Cause.** The fix for rows that are not loaded went by the id alone.

**Fix.** The rows of such a file are first compared with their records. If most are unlike them, only the rest are obeyed.

**Cost.** The file and its records are read once more. One or two rows, or rows with their records' times, are still obeyed, since they may have been blanked on purpose.

**Test.** `sourcetest.TestAnotherTablesRowsHideNoRecordsOfTheirIDs`, and `TestKnownStrayRowThatHidesItsNamesake` for what is left.

**Not chosen.** Judging each row alone. One whose time and title were withheld as it was hidden would stay public.
