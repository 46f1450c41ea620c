# Parquet exports read records otherwise than the node

**Found by** the independent tester of the API and the commands (api-7, api-10 and a lead).

**How it showed.** One time with a space for its `T` made `datetime` a column of text. A MultiPoint with an empty member stopped the export. A foreign member `Coordinates` was taken for the position.

**Cause.** The exporter had its own parser of times, and gave the whole geometry to a library with other rules.

**Fix.** It uses the records' parser of times, and [reads geometries](parquet-dropped-heights.md) by the members that the node reads, without empty points.

**Cost.** None.

**Test.** `exporter.TestAColumnHasATypeThatHoldsAllItsValues`, `exporter.TestParquetHasEachGeometryAsTheNodeReadsIt`.
