# Numbers with separators or exponents were misread

**Found by** the independent tester of tables (tables-9), and the independent tester of clients and connectors (http-4).

**How it showed.** `1.250` beside `1.250.000` became 1.25. `2,5` and `5.0E-4` stayed text, so filters and sums missed them.

**Cause.** The decimal mark was chosen once for a table, and only two forms of exponent were known.

**Fix.** Each cell is read under both marks. Its column decides between the readings, then its table, then `--decimal-mark`.

**Cost.** One more pass over a table with such cells, and a question where nothing decides.

**Test.** `TestNumbersAreReadByTheirColumn`.

**What failed.** Taking the table's evidence from all rows let one late cell change another column, so that comes from the first rows.
