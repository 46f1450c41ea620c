# GDAL's layer of all archives rounded a long number

**Found by** the independent tester of numbers (numbers-5).

**How it showed.** One archive had 16 digits in a property past its 128th, and another had 5 under that name. `ogr2ogr` wrote 15 digits.

**Cause.** The size of a property's numbers counted as known if any archive listed it.

**Fix.** It is known only if no census can have left the name out.

**Cost.** Such a column is text.

**Test.** `meaningtest.TestOneArchivesSmallNumberDoesNotRoundAnothersLongOne`.
