# One cell with a comma multiplied another column by 1,000

**Found by** the independent tester of how tables and shapes are read (cells-1).

**How it showed.** `"0,1"` in a column of flags made a salinity of 35.254 into 35254.

**Cause.** One cell set the decimal mark of every column that had no proof of its own.

**Fix.** Only its own column makes a point a separator. A stray comma says nothing of other columns, and coordinates with points speak for the point.

**Cost.** `1.250` beside coordinates with decimal commas is a question. So is a column with only cells such as `"101,102"`.

**Test.** `importer.TestAStrayCommaChangesNoNumber`.
