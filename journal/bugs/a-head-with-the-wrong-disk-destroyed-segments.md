# A head with the wrong disk destroyed shelved segments

**Found by** the independent tester of shelves (shelves-4).

**How it showed.** A head ran for a minute on old data. With the right data back, none of its 9 segments was on a shelf.

**Cause.** Files that a merge had replaced went after 15 s, though the other history still named them.

**Fix.** `restore` and `accept-loss` have the log say that no last copy of a file goes for a day. So it holds across restarts, and if the mirror leads. Only a later purge ends it sooner.

**Cost.** For that day the shelves also hold all that merges replace, and a running shelf that has such files stays `retiring`. The day is by the head's clock.

**Test.** `shelver.TestAHeadThatHasGoneBackDestroysNothingForADay`.

**Wrong guess.** The shelves cannot notice the fork themselves: in this case the right history differed only by writes of which no shelf had heard.
