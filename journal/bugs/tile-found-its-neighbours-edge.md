# A tile's search found its neighbour's records

**Found by** the independent tester of the map and of files (desk-12).

**How it showed.** A record at 90°W was counted in one tile, and found in two.

**Cause.** `centroid_bbox` holds all its edges, and a tile only two.

**Fix.** The map leaves out the east and south edges.

**Cost.** None.

**Test.** "a tile is searched within the search's area and filter", in `.ci/map`.
