# Matches with no position went unmentioned once zoomed in

**Found by** the independent tester of the map page (map-9).

**How it showed.** 70 such matches were neither drawn nor told of.

**Cause.** Tiles are counted within the view's box, which such a record never touches.

**Fix.** They are counted apart, once for each search.

**Cost.** One more aggregation for a search with no area.

**Test.** In Chromium, `page.test.js`: "matches with no position are told of at any zoom, and odd text does not spoil a page".
