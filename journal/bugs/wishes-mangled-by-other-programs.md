# A wish to hide was lost in a formula's error, or in a shapefile

**Found by** the independent tester of clients (desk-2 and 3).

**How it showed.** A row with `#VALUE!` as its embargo was public. So were hidden records whose names a shapefile had cut to `tidewate_1`. Both exited with 0.

**Cause.** Errors were dropped as missing numbers, in any column. A name of ten letters was too short to count as nearly right.

**Fix.** In a column that hides, only a blank, `NA`, `NULL`, `NaN` and `\N` are missing. A name that is cut so is refused if its value is `own`, `members` or a date.

**Cost.** `N/A` in such a column is a bad row.

**Test.** `importer.TestAWishToHideThatAnotherProgramHasMangledIsRefused`.
