# The map straightened quotes inside a filter's strings

**Found by** the independent tester of the map page (map-5).

**How it showed.** A filter for `RV “Atlantis”` gave a complete, empty answer, and one for `Martha’s Vineyard` an error.

**Cause.** Every curled quote was replaced, for the sake of phones.

**Fix.** Only the quotes around a string are straightened.

**Cost.** None.

**Test.** In Chromium, `page.test.js`: "quotes inside a filter's strings stay as they are".
