# A sync deleted records that the map's partial file lacked

**Found by** the independent tester of the clients and the map.

**How it showed.** With one archive paused, the page saved `tidewater-partial.geojson`. A sync of it deleted that archive's records, with exit code 0.

**Cause.** The page said `missing_archives` where `export` says `coverage`, and the importer knew only the second. With just the roster in doubt, the file said nothing.

**Fix.** The page writes `coverage` too. The importer also reads `missing_archives`, for files that are already saved.

**Cost.** None.

**Test.** `TestSyncDeletesOnlyOnProofOfTheSameWholeTable`, and the page's test of a partial save.
