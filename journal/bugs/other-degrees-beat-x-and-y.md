# X and Y lost to any pair that ended in lon and lat

**Found by** the independent tester of how tables and shapes are read (cells-4).

**How it showed.** A record was placed by `delta_lon` and `delta_lat`.

**Cause.** `preferNamedAxes` ignored the word before `lon`.

**Fix.** Differences and errors are no position. If x and y could be degrees, a pair with a further word is a question.

**Cost.** `x,y,site_lat,site_lon` with small x and y needs `--lon` and `--lat`.

**Test.** `importer.TestOtherDegreesDoNotBeatXAndY`.
