# Labels above other columns than lon and lat, and a crs in text, were passed over

**Found by** the independent tester of the latest fixes (recent-6).

**How it showed.** `West` above `x`, `Position (NAD27)` above `wkt`, `West` above a row of units, and `"crs":"EPSG:4267"` beside a geometry all gave plain WGS 84, east and north.

**Cause.** Labels counted only above a name such as `lon`, and only in the last line above it. Beside a geometry, only a `crs` that is an object was read.

**Fix.** Labels count above the columns that were chosen for the position, and through rows of units. A `crs` in text is judged as a column of that name is.

**Cost.** An object whose `crs` beside its geometry means something else needs `--assume-wgs84`.

**What is left.** A bare `West` above a shape, a pair or `xmin` passes for a title or a side. A `crs` among a Feature's properties says nothing of its geometry.

**Tests.** `importer.TestLabelsCountAboveWhicheverColumnsGiveThePosition` and `importer.TestACRSThatIsTextCountsBesideAGeometry`. `importer.TestKnownWordsInAColumnsNameThatArePassedOver` has the bare `West`.
