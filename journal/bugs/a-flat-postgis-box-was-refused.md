# A PostGIS box with no width was refused

**Found by** the independent tester of how tables and shapes are read (cells-6).

**How it showed.** The box of a station, or of a transect due north, was a bad row.

**Cause.** `ST_Segmentize` drops repeated corners.

**Fix.** A short ring or line repeats its last position.

**Cost.** None.

**Test.** `remote.TestABoxWithNoWidthIsStillARing`.
