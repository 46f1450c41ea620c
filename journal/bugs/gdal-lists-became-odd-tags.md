# GDAL's lists became odd tags

**Found by** the independent tester of the map and of files (desk-13).

**How it showed.** Keywords that had been through a GeoPackage were `(2:oil` and `sheen)`.

**Cause.** GDAL writes `(2:oil,sheen)` where a format has no lists.

**Fix.** That is read as a list if its count is right.

**Cost.** A list of one number stays text, since `(1:5000)` may be a scale.

**Test.** `spreadsheet.TestAListThatGDALWroteAsText`.
