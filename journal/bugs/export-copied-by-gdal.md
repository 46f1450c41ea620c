# An export that GDAL had copied did not load

**Found by** the independent tester of the clients and queries. The fix for [altered exports](export-imported-altered.md) brought it.

**How it showed.** `ogr2ogr` 3.6 rounds the end of a day to `23:59:60`. Every record of a whole day was then a bad row.

**Cause.** The leap second was mended in the check that a served record is valid, and the record was then sent as it was.

**Fix.** A record is taken as it is only if none of its times needs mending.

**Cost.** None.

**Test.** `importer.TestAnExportWhoseDaysEndInALeapSecondLoads`.
