# Half a row of a growing log was stored

**Found by** the independent tester of chains of clients (chains-12).

**How it showed.** A depth of 1234 was stored as 12, and the log was refused every later night.

**Cause.** A last row with no line break was suspected only if it changed a record, and never under `--append`.

**Fix.** At a multiple of 4,096 bytes, or while a program has the file open for writing, every kind of import leaves it out unless it is stored. So does `--append` at any size, since nothing would correct that row later.

**Cost.** One whole table in 4,096 that ends without a line break needs one. A half row that is cut elsewhere, in a copy or a pipe, is still loaded by other imports: many editors end a whole file without a line break, and a question would stop all of those.

**Test.** `sourcetest.TestHalfARowOfAGrowingLogIsLeftForTheNextImport` and `TestAPartsLastRowWaitsForItsLineBreak`.
