# Odd properties and ids spoiled a record's display

**Found by** the independent tester of the map page (map-10, map-13, and a smaller find).

**How it showed.** A property `id` replaced the record's id. An object named as text made the whole page fail. For the id `..`, the link to the whole record led to the collection.

**Cause.** Properties were spread over the page's own rows, and turned to text by `String`. Browsers resolve `..` in a path however it is escaped.

**Fix.** Rows are a list, values become text through JSON alone, and the ids `.` and `..` link to a search for that id.

**Cost.** None.

**Test.** In Chromium, `page.test.js`: "numbers, ids, heights and assets are shown and saved as they were written", and "matches with no position are told of at any zoom, and odd text does not spoil a page".
