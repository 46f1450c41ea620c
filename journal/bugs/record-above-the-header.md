# A record above the header was passed over if it had a word among numbers

**Found by** the independent tester of the clients and the map.

**How it showed.** A row dated by a year, with `unknown` for its depth, was sorted above the header. It was not listed, and a sync deleted its record.

**Cause.** To count as a record, a line with no date could have no cell of another kind than its column.

**Fix.** A line that has the table's width, fills most of it with over three cells, and has a number over a column of numbers is listed, whatever else it holds.

**Cost.** A title of that shape makes the exit code 1. With fewer cells it took a logger's `Serial,123` for a record, so such a line is still a title.

**Test.** `importer.TestNoLineThatCouldBeARecordIsPassedOver`.
