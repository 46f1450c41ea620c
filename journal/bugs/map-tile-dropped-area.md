# Listing a tile dropped the search's area

**Found by** the independent tester of the map page (map-11, and a smaller find).

**How it showed.** A button that promised 17 matches listed 60. With a filter in JSON and an area, zooming in gave no density.

**Cause.** The tile replaced the area, within which it had been counted. A box was always added to a filter as text.

**Fix.** With an area, the tile is added to the filter, in that filter's own encoding. The button says that its count is of centres, since a search also finds footprints that only touch the tile.

**Cost.** None.

**Test.** In Chromium, `page.test.js`: "a tile is searched within the search's area, whichever way the filter is written".
