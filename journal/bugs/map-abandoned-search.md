# The map drew an abandoned search

**Found by** the independent tester of the map page (map-3 and map-7).

**How it showed.** A search that had waited for the places file drew its tiles and timeline over a later one's. And the last timeline stayed, unmarked, while a new search ran.

**Cause.** The search did not look at its signal after that wait, and a new overview cleared only the density.

**Fix.** It looks, and a new overview starts by clearing all of the old one.

**Cost.** The timeline is blank until its counts come.

**Test.** In Chromium, `page.test.js`: "an abandoned search draws nothing, and the last one's timeline goes at once".
