# The map filled a polygon's overlap if it crossed the antimeridian

**Found by** the independent tester of queries. The fix for [a notch](map-notch-on-antimeridian.md) brought it.

**How it showed.** The middle of a drawn star was outside at 150° E, and searched at 180°.

**Cause.** A node takes a point to be inside if a ring encloses it an odd number of times. The clipper fills all that a ring winds around.

**Fix.** Before it is cut, the polygon is made anew as the exclusive or of a fan of triangles. The clipper is given a tolerance of 10⁻¹² degrees.
Of 9,000 random polygons, 13 failed without that, and about 8 in the old way of cutting. With it none failed, and all agreed with the odd rule at 200 points each.

**Cost.** Up to 0.8 s for a polygon of 200 corners across the antimeridian.

**Test.** "a polygon that overlaps itself on the antimeridian leaves the overlap out, as it does elsewhere" in `page.test.js`.
