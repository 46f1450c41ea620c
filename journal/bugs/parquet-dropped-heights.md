# Parquet exports dropped heights

**Found by** the independent tester of the API and the commands, as a lead.

**How it showed.** A track in which one position lacked its depth was exported with no depths at all, and the exit code was 0.

**Cause.** WKB has a height for every position or for none, and the library's reader of GeoJSON settles that by dropping them.

**Fix.** The exporter builds the geometry itself, and a height that is missing beside others is NaN (`exporter/wkb.go`).

**Cost.** None. A fourth number in a position has no place in GeoParquet 1.1, and is still left out.

**Test.** `exporter.TestParquetKeepsTheHeightsOfSomePositions`.
