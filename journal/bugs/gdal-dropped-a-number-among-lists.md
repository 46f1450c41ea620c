# GDAL dropped a single number in a column of lists

**Found** in [a trial](../trial-of-imports.md), with GDAL 3.6.2. No release had it.

**It showed** as a missing value, with exit 0, where a property was `[1, 2]` in some records and `3` in others.

**Cause.** The schema typed the column as a list of integers, and a census cannot tell whether a property of lists has single values too. GDAL left the cell empty.

**Fix.** Such a column has no type again, like every other list of numbers. It is JSON text, which GDAL's GeoJSON writer makes a list again. The single number comes as the text `3`.

**Test.** The column `cells` in `.ci/filters.py`.
