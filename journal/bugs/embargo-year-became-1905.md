# An embargo of `2031` became a day of 1905

**Found by** the independent tester of the map and of files (a lead).

**How it showed.** The row was read without a word, and its embargo hid nothing.

**Cause.** In a cell with a date format, a spreadsheet takes a year for a count of days.

**Fix.** A row with an embargo of 1905 to 1931 is a bad row.

**Cost.** So is one that means such a date.

**Test.** `importer.TestAnEmbargoThatASpreadsheetMadeOfAYearIsABadRow`.
