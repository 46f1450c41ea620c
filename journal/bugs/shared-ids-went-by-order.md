# Ids that two collections share went by the order of the rows

**Found by** the independent tester of the clients and the map.

**How it showed.** A table had Fish 3 and Birds 3. With a typo in the first, the second took its id and overwrote its record, and a sync saved no copy of that. Sorted and imported again, 10 rows became 15 records.

**Cause.** The first good row of each reading got the bare id, whatever the source held.

**Fix.** A row whose record is stored as `COLLECTION:ID` keeps it. Where several others could own the bare id, the collection that the stored record names does, or else the row that equals it. If none does and one is a bad row, none is loaded (`namesakes.go`).

**Cost.** Such a file is read once or twice more. A good row can wait for a bad one to be mended.

**What failed.** Going by equal rows alone: the tester of the fixes to files showed a new row taking the record of one that was edited or ragged. That remains for an edited Feature, whose collection is not stored; both rows are then kept.
Taking any cell of a ragged row for its id then doubled another row.

**Test.** `TestRowsOfOneIDInSeveralCollectionsKeepTheirRecords` in `cmd/tidewater`.
