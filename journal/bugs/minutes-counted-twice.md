# Minutes south counted as seconds too, and metres as degrees

**Found by** the developer of the importer, while mending [hemispheres in formats](hemisphere-in-a-format.md). The box was a lead of the independent tester of the fixes to files.

**How it showed.** 1 and 30 under `lat_deg_S` and `lat_min_S` gave 1° 30' 30" south, nearly 1 km off. Under `lat_deg` and `lat_min (S)` the point also lay north. A box under `xmin (m)` to `ymax (m)` was taken for degrees.

**Cause.** The `S` made the column of minutes a column of seconds as well. Only the header of the degrees was read for a hemisphere. Only a point's columns were checked for a unit of length.

**Fix.** No column is both. The headers of all the parts are read (`axis.readHeaders`), and one rule tells lengths from degrees (`holdsLengths`).

**Cost.** None. Importing such a file again mends its records, since their ids follow the cells.

**What failed.** The independent tester of this fix showed that it took the `s` of `Min(s)` for south and the `MM` of `DDD MM.MM` for millimetres. An `s` is now south only if the longitude lacks it, and only `x` and `y` can be lengths.

**Test.** `importer.TestPositionsThatHaveTwoReadingsAreNotGuessed`.
