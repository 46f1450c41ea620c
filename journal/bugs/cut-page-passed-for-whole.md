# A cut page in the middle of a table deleted records

**Found by** the independent tester of imports and sources (rows-3).

**How it showed.** Page 2 of 4 ended early at each read. A sync deleted 15 of 100 records, and stored 12 for a depth of 1250.

**Cause.** Pages are joined in one file, and only the end of that file was suspected.

**Fix.** The end of each page is treated as the end of a file is. Rows that would stand there keep their records, and a last row with no line break changes none.

**Cost.** A row that is really deleted just at the turn of a page needs `--whole`, unless the server gives a total. So does an edit of the last row of a page that has no final line break.

**Test.** `sourcetest.TestAPageThatIsCutDeletesAndChangesNothing`.
