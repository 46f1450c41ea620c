# A title with a comma was taken for the upper row of a header

**Found by** the independent tester of the fixes to headers and the map (sheets-2).

**How it showed.** `Transect,South` right above `id,date,lon,lat` got the file refused, whatever the flags.

**Cause.** [An earlier fix](upper-row-of-a-header-was-dropped.md) carried each cell to every column on its right.

**Fix.** A bare hemisphere counts only if its cell stands above a coordinate. Two times must have different labels, and a line with no gap has no merged cell.

**Cost.** `Wind,S` above `id,lat,lon` is still refused, since a header could be written just so. The message says to put a blank line between.

**Test.** `importer.TestATitleWithCommasIsNoUpperRow`.
