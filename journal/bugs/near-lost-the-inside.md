# `--near` left out the inside of a place whose ring crosses itself

**Found by** the independent tester of queries.

**How it showed.** With the map's own outline of Sardinia, `--place` found a record in the middle of the island. `--near` found none at any radius, and called that complete. Other islands gave "internal error".
A line along the antimeridian gave a 400, for the longitude 180.00000000000006.

**Cause.** The place was united with the band around its outline, by a library that needs valid polygons. A node takes any rings. The cut at the antimeridian was rounded outwards.

**Fix.** A polygon that is not valid, or has next to no area, is sent beside the band as it is. The cut is clamped.
Of 1,993 islands of the map, with radii from 100 m to 20 km, 5 lost area and 24 failed. Without the invalid ones in the union, only a triangle on one line still failed, which the second condition covers.

**Cost.** The area of such a place has more vertices, since it keeps the place and the band's inner edge. That is why valid ones are still united.

**Tests.** `client.TestAroundAnAreaHoldsItWhateverItsRings`, `client.TestAroundALineOnTheAntimeridianStaysOnTheMap`.
