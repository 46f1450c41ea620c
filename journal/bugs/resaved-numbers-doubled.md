# A table that was saved again doubled its records

**Found by** the independent tester of the clients and queries.

**How it showed.** A table with no ids was opened in LibreOffice and saved. Each row with `1e-05`, `.5`, `1,250`, `+3`, `07.5` or 17 digits was then stored twice.

**Cause.** Twins were compared by two spellings of numbers only.

**Fix.** They are compared by value, below a million to a spreadsheet's 15 digits. A comma before three digits marks thousands unless the table has another separator. Long whole numbers still count digit by digit. Derived ids are unchanged.

**Cost.** Two rows with no ids that differ only in the 16th digit of a fraction count as one row.

**What failed.** Rounding every number, and taking any `E` for an exponent. The independent tester of this fix showed that Unix times 3 µs apart then became one record, as did the plots `2E1` and `20`.

**Test.** `TestTheSameRowsAreNeverStoredTwice`.
