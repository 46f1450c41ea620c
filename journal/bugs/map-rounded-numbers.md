# The map page changed large numbers

**Found by** the independent tester of the map page (map-2, and a smaller find).

**How it showed.** 617700169958293503 was shown and saved as 617700169958293500. The CSV also lacked a point's height and all assets.

**Cause.** Replies went through JavaScript's numbers. The CSV had columns for two coordinates and the properties alone.

**Fix.** A number that would be written back differently is kept as its text, by `JSON.rawJSON`. Only what is drawn is rounded. A point with a height also fills the `geometry` column, and assets have a column.

**Cost.** Searching needs a browser with `JSON.rawJSON`; an older one is told so.

**Test.** In Chromium, `page.test.js`: "numbers, ids, heights and assets are shown and saved as they were written".
