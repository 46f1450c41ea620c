# `within` a small area timed out over many footprints

**Found by** the independent tester of answers.

**How it showed.** Two overlapping slanted combs of 406 vertices, over 2,500 small footprints that touch their edges, were refused at a deadline of 10 s. `intersects` took 0.1 s.

**Cause.** Every crossing of two edges, and every point on a slanted edge, was computed in rationals. And each edge of the area that touched a footprint's box was followed to its end, even if it missed the footprint.

**Fix.** Crossings are ordered by bounds in floats, and by rationals only where those overlap. The side of a line is an exact sum of floats. An edge that misses the footprint is not followed.

**Result.** It is answered in 0.3 s, and in 1 s with the footprints moved off the grid. Those are single runs.

**Test.** `geo.TestEdgesThatOverlapOrCrossOnAGridNeedFewRationals`, `TestShortCutsInFloatsAgreeWithRationals`.
