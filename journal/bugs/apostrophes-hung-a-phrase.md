# One record with many apostrophes hung whoever matched a phrase against it

**Found by** the independent tester of the HTTP port (port-4).

**How it showed.** A legal record of 1 MB read `a'a'a'...a b`. The search `a b` got no reply, and its planner spun for minutes. A few searches for `a a` took all the owner's workers.

**Cause.** All parts of such a word share one position, and the matcher walked to the end of that position once for each part. `Query.Match` could not be stopped, except inside a test of areas.

**Fix.** The successor of a position is searched once. And every kind of condition now tells a `work.Meter` of its work, and ends when that says stop: words, phrases, tags, ids,
comparisons, `LIKE` and areas. The index passes the meter that polls its deadline, wherever it matches a whole record. Ranking a long record by many words, which was quadratic too, uses a map.

**Cost.** A call through a function for each word, member or value that a match looks at. It was not measured alone.

**Test.** `words.TestAPhraseTakesLinearWorkInAWordOfManyParts`, `query.TestEveryKindOfConditionStopsWhenItsMeterSaysSo`.
