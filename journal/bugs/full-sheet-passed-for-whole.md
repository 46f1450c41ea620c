# A sheet that a spreadsheet had cut passed for whole

**Found by** reading, in the check of the first fixes.

**How it showed.** A sync of a sheet that ended in row 1,048,576 deleted the record whose row came next.

**Cause.** Every workbook counted as showing its own end. But a spreadsheet drops the rows of a longer table, and saves a valid file.

**Fix.** A sheet with a value in that row is judged as a CSV file is. So is one that ends in row 65,536, the last of an `.xls` file, as the independent tester of this fix pointed out.

**Cost.** One that has lost its last rows, and still has just that many, needs `--whole`.

**Test.** `sourcetest.TestASheetThatIsFilledToItsLastRowDoesNotShowItsEnd`.
