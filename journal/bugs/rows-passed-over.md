# An import passed over rows in silence

**Found by** the independent tester of the clients (clients-1, -2, -11, -12), and known before for two stray quotes (K14).

**How it showed.** Rows above a second, wider header were skipped as titles, and so was all above a row full of `Y`. First rows dated `[1920?]` were taken for units.
Objects with a list named `features` were taken for empty collections. Nothing was listed, and a sync then deleted their records.

**Cause.** Each guess about a line looked at its words alone, and nothing checked what the guess left out.

**Fix.** Lines are compared with the rows of data by the kind of each cell (`pattern.go`). A row that is like them is no header and no row of units, and is a bad row if it lies
above the header (`strays.go`). The same comparison finds rows joined by two stray quotes. Of two versions of a header the first counts, and the rows under the second are listed.
That also stops a second header of the same width from swapping columns. An object is a collection by its `type` or by what its list holds.

**Cost.** A small table above the real one, with a date or an id, is now listed, and the exit code is 1. Two stray quotes in a table of nothing but text still pass for a cell with a line break, which is valid CSV.

**Test.** `importer.TestNoLineThatCouldBeARecordIsPassedOver` and `importer.TestAListNamedFeaturesMakesNoCollection`.
