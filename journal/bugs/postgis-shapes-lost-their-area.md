# PostGIS shapes lost their area

**Found by** the independent tester of followed sources (feeds-5), and the tester of suspected bugs (suspects-4).

**How it showed.** An area in Fiji became a band round the globe, and one round a pole a thin ring.

**Cause.** Only the vertices were converted to degrees.

**Fix.** PostGIS cuts the edges into pieces first. `remote/seam.go` cuts the result at 180° and closes it along the seam.

**Cost.** A vertex for each 2 km of edge. Nearer than 500 km to a pole, an edge can be off by over a metre.

**Test.** `TestACutPolygonCoversWhatItDidOnItsGrid`, and `.ci/sources` with a real PostGIS.
