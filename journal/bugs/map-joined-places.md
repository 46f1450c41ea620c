# The map joined places whose names differ only in vowel signs

**Found by** the independent tester of queries.

**How it showed.** The place पटना also showed the records of पाटन, as a complete answer. `search --place` was right.

**Cause.** The page dropped every combining mark from a name, and not only accents.

**Fix.** It drops the marks that a node ignores in words.

**Cost.** None.

**Test.** "places whose names differ only in their vowel signs are not joined" in `page.test.js`.
