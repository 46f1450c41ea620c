# Matches with no position went unmentioned while their archive was down

**Found by** an independent tester, who used the map while nodes failed, and who also made the fix.

**How it showed.** A search of a bay was complete, and said that one match had no position. With that record's archive paused, it was as complete, and said nothing, as it does when there are none.

**Cause.** The map and `search` count those matches by a second request, and left the line out at a count of 0, even if that count was partial.

**Fix.** Under a complete answer they say that the count is not known. A partial answer has its own warning.

**Tests.** `findtest.TestASearchCountsTheMatchesThatHaveNoFootprint`, and in Chromium, `page.test.js`: "a complete answer says that a paused archive may hold matches with no position".
