# GDAL lost every id if the newest looked like a date

**Found by** the independent tester of the clients and the map.

**How it showed.** With an id such as `2021-03-15` first, every other record had a null id, and the exit code was 0. With a numeric property `id` that repeated, GDAL 3.13 read no record.

**Cause.** [An earlier fix](gdal-got-too-few-rows.md) moves the first id among the properties. There GDAL guesses the column's type from it. Our first guess blamed that for the numeric property too, but it was the padding: GDAL then reads the page whole, and its warning of a repeated number fails the layer.

**Fix.** The id stays where it is in those two cases, and a page that begins with such a number has no padding. GDAL can then take its faulty path again, so its request for one record is refused, with the form of the condition that works.
The pattern for dates covers all that GDAL 3.6.2 and 3.13.3 took for one among 3,000 made-up strings.

**Cost.** On such a layer even a lone `id = 'a'` fails, and must be `id IN ('a')`.

**What failed.** Spelling the member `Id`, again: for STAC records 3.13 makes a column of it, and guesses its type too.

**Test.** `api.TestNoIDIsHiddenWhereGDALWouldMisreadIt`.
