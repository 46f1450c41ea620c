# One geometry, exact and planar

**Status: current.**

## The problem

A planner rules an archive out with the same test that the archive's index would match by. If the two disagree at one point,
a record is saved and then missed, and the answer still says "complete". The test is also run for every candidate near a
bay's shore, on an outline that an asked node may never have seen before.

Real input is awkward. Every outer ring of Natural Earth's 216 bays runs clockwise, against RFC 7946. The median bay has 53
edges and the largest 3,118. A footprint may be cut from the same outline that it is later searched with, so points on a
boundary are an ordinary case.

Figures are from `go -C experiments run ./geometry BAYS.geojson` (Natural Earth's 10 m marine polygons, public domain): the best of
50 short runs over 1,000 random points in a bay's box, warm, on an AMD EPYC that was shared and heavily loaded.

## Finding the edges

| way | prepare, 53 edges | a point | prepare, 3,118 edges | a point |
| --- | --- | --- | --- | --- |
| simplefeatures, `Intersects` with no preparation | | 1,300 to 1,500 ns | | 53,000 ns |
| scan every edge, plain floats | | 54 to 74 ns | | 1,900 to 2,000 ns |
| bands of latitude, plain floats | 4 µs | 11 to 19 ns | 500 to 550 µs | 27 ns |
| **tree of boxes over runs of 8 edges, exact** | 1.2 to 2 µs | 73 ns | 66 to 86 µs | 250 to 270 ns |

We expected the tree to be close to bands for points. It is 4 to 10 times slower, and on a typical bay no faster than a scan.
Its first version took 104 and 385 ns; rejecting edges by latitude before the call that tests them gave the figures above.
The comparison flatters bands on points (no exactness, no boundaries) and wrongs them on preparation (one slice a band, grown by
appending).

We kept the tree for three reasons. It needs no sort, since neighbours on a ring are neighbours on the map, so a node that meets a
new bay pays little: bands, as built, repay their preparation after about 40 points on the median bay and 1,900 on the largest.
It is linear in size for any input, where a comb of tall edges puts every edge in every band, and regions come from peers.
And one structure answers all three questions: point, box and segment. If a profile ever shows point tests on large bays, bands
beside the tree are the next step; the experiment has them.

## Plain floats are wrong on boundaries

The textbook crossing test calls 12,823 of the bays' 25,479 vertices outside their own bay, since it has no notion of a boundary.
At the rounded midpoints of those edges it differs from the exact answer 8,583 times. A tolerance would fix the first, but then
every box and cell that prunes would have to be widened by the same tolerance, in every package, for ever.

So everything rests on one predicate, the side of a line on which a point lies. It is computed in floats with an error bound,
then by signs alone when an edge is parallel to an axis or points coincide, and then as an exact sum of floats. Only a product
that may underflow needs rationals, which cost microseconds.

## No repair

Repairing rings (rewinding, noding, buffering by zero) changes coordinates, and then what is stored is not what was written.
Instead the meaning needs no valid input: a polygon is its rings plus what an odd number of them enclose, and a shape is the
union of its parts. Parity is taken part by part. One parity over a whole MultiPolygon, the usual shortcut, would turn the overlap
of two parts into a hole. Only what has no reading is refused, such as an open ring or a position out of range.

## Within

The shortcut is to test a footprint's vertices. Of 47,564 random boxes, a tenth of a bay's width and height, with all four corners in
the bay, 1,549 (3.3%) stick out. Adding "and no edges cross" is wrong both ways: it rejects a footprint that spans two overlapping
parts, and accepts one that exactly fills a hole.

`Covers` decides by vertices when no edge of the region touches the footprint, which is nearly always. Otherwise it walks each edge of
either shape and tracks what lies just left of it, just right of it and on it. Anything that sticks out must border one of those
edges. The starting state comes from a symbolic nudge off the edge, so it needs only the side predicate, and rationals are used
only to order crossings that floats cannot. A 3,000-vertex bay within itself, where every edge takes this path, took 17 ms in
`BenchmarkRegion`; a small box takes 0.9 µs.

## Reading coordinates

With the tree this cheap to build, a profile of the API showed the cost elsewhere: walking each position as JSON took a third of all
samples. Cutting the validated text at each `]` instead (commit 942223b; its parent has the walk) took a search through the API
with a 50-vertex outline from 51 µs to about 26, against 11 to 13 with no outline. With 3,000 vertices it went from 2.0 ms to
between 0.8 and 1.4 (`BenchmarkSearch`, single runs on the loaded machine).

## How it is checked

Shapes are drawn on grids of 3 to 7 points a side, where edges touch and overlap all the time. For 4,000 valid pairs, `Intersects` and
`Covers` agree with simplefeatures. Invalid shapes have no reference, so their answers are checked against each other and against
sampled points, by a seeded test and a fuzzer.

## Long edges

Two shapes of many long edges whose boxes all overlap cost the product of their sizes in the tree of boxes. So once long walks have looked at every edge 32 times,
a region builds a second tree, a k-d tree over the four coordinates of each edge's ends. A node of it, a bundle, has one box for the lower ends and one for the upper,
and so lies in a narrow beam however long its edges are. Interval arithmetic on the side predicate says when a point lies on one side of all of them, and doubt opens the bundle.

A ray that crosses a whole bundle need not open it either. Parity is by part, so each bundle lists the parts that have an odd number of edges in it.

We chose this over a sweep, which needs edges that do not cross, and over hulls of runs along the path, which fail on a spiral.
Every walk reports to a meter, and ends once the search's deadline has passed. [One kind of `within`](bugs/costly-geometry.md) is still too slow.
