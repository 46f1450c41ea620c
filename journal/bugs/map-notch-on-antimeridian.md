# A polygon's notch on the antimeridian matched records

**Found by** the independent tester of the map page (map-6, and a smaller find).

**How it showed.** Points on 180° inside a notch were all returned. A polygon beyond 540° was refused.

**Cause.** Leaflet's clipping, which is meant for drawing, joins the parts of a concave polygon by an edge of no width. Only three copies of the world were tried.

**Fix.** Polygons are cut by polyclip-ts, on as many copies as they touch. A polygon within ±180° is sent as drawn, and a box needs no clipping.

**Cost.** The page's script is about 15 KB larger, compressed.

**Test.** In Chromium, `page.test.js`: "a polygon with a notch on the antimeridian leaves the notch out, on any copy of the world".
