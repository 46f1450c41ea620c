# Partial tiles and timelines said nothing when they were empty

**Found by** the independent tester of the map page (map-1).

**How it showed.** With an archive paused, the map showed no tiles and no legend over its coast, under a green verdict for the list.

**Cause.** The legend and the timeline's note were hidden whenever there were no buckets.

**Fix.** Each is shown if it is partial, the legend in red.

**Cost.** None.

**Test.** In Chromium, `page.test.js`: "tiles and a timeline that are partial say so, even if they are empty".
