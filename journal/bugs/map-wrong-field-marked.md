# A bad Until marked Since, and a mistyped property passed unremarked

**Found by** the independent tester of the map page (map-8, and a smaller find).

**How it showed.** `2024-06-01T12:00` in Until marked Since. `magg > 4` gave a complete, empty answer, where the command line warns.

**Cause.** Instants were left to the node, which names only `datetime`. The page never looked at the queryables.

**Fix.** The page checks each instant itself, and points out a name that no archive lists.

**Cost.** One more request for a search with a filter.

**Test.** In Chromium, `page.test.js`: "a bad instant marks its own field, and a mistyped property is pointed out".
