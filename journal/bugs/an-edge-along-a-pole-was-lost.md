# A PostGIS area with an edge along a pole was turned inside out

**Found by** the independent tester of how tables and shapes are read (cells-5).

**How it showed.** A box from 60°S to the North Pole was found only in the far south.

**Cause.** The edge along the pole was taken for a crossing of 180°, and the ring was closed on its smaller side.

**Fix.** A polygon with no step across 180° is not cut. A ring that touches a pole is closed there. A `geography` that is a box from -180° to 180° stays that box.

**Cost.** None known.

**Test.** `remote.TestABoxThatReachesAPoleKeepsItsInside`.
