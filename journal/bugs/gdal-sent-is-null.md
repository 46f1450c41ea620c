# GDAL still sent `IS NULL`, and got too few rows

**Found by** the independent tester of queries, in what [an earlier fix](gdal-got-too-few-rows.md) left.

**How it showed.** `NOT (depth IS NULL AND n > 15)` gave 10 of 18 rows, and `stac_version IS NOT NULL` none of 20, with exit code 0.

**Cause.** In `cql-text` GDAL sends `IS NULL` of any column, listed or not. It drops the rest of an `AND` even under `NOT`, and some of its columns are no properties.
The first case reaches the node just as a plain `depth IS NOT NULL` does, so no reply is right for both.

**Fix.** The OpenAPI document offers `json-filter-expr` in place of `cql-text`. In that language GDAL sends no column that is not listed, so it tests every such condition itself.
With no language it would send a condition on any date as `datetime`. The node still reads `cql-text`.

**Cost.** `IS NULL` fetches the whole layer, as other conditions do. GDAL now sends comparisons of two constants. The node takes one equality of whole numbers, as in `1=1 AND ...`, and gives a 400 for the rest, since those could hide a dropped part too.

**Tests.** `api.TestGDALIsOfferedNoLanguageInWhichItSendsAColumn`, and `test_ogr2ogr_where` in `.ci/filters.py`. Of 240 random conditions through GDAL 3.6.2 and 3.13.3, none gave other rows than on a local file.
Seventeen failed with an error, which we did not trace: the draw included `1=1` under `NOT`, and `id =` under another name.
