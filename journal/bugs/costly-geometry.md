# Some legal areas could never be searched (open for one kind of `within`)

**Found by** the designers (K28).

**How it showed.** A zigzag of 100,000 long edges, searched over a footprint of the same kind, was refused even with a deadline of 10 s.

**Cause.** The boxes of all their edges overlap, so every pair was compared. Finding whether a point is inside was as slow, once for each vertex or part.

**Fix.** A region whose tree of boxes has proved useless sorts its edges into [bundles](../geometry.md#long-edges). On three real nodes, zigzags, spirals, combs and
50,000 parallel lines, each of 99,000 vertices over a footprint as large, were answered in 0.04 to 0.9 s, with `intersects` and with `within`. Those are single runs.

**Cost.** A prepared region counts as about four times as large in the owners' cache of queries. The bundles are built only when they are needed.

**Parts that cross.** `within` followed every edge that touches or enters the footprint through all its crossings, and 19,000 strips in a grid have 360 million. What some parts cover the whole area does,
so each edge is now first tried against only the parts at its middle (`geo/fewparts.go`). That grid is answered in 1 s. An area of 64 parts or more pays one more ray for an edge that they do not cover.

**Still open.** That does not help where it takes many parts to cover an edge, as with thin strips in all directions.
Whether such strips cover a box is 3SUM-hard (Gajentaan and Overmars, 1995), so no method is known that is much better than quadratic for all such areas.
A comb of 99,000 vertices within itself is not quadratic, but takes 6 s at its owner and as long again to check, so it too is refused.

**What failed.** At first a ray that was level with many vertices opened every bundle, which is the usual case in a comb. Bundles now use the same half-open rule as single edges.

**Test.** `geo.TestShapesOfManyLongEdgesTakeFarLessThanQuadraticWork`, `TestBundlesAgreeWithBoxes`, `TestWhatAFewPartsCoverAllDo`. `bugs/run costly-geometry` is expected to fail.
