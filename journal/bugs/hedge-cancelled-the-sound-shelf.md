# A hedge cancelled the call of the sound shelf

**Found by** a test of six shelves as real processes, with pauses and a slow line (waves-2).

**How it showed.** Beside one paused or slow shelf, about half of the searches that took the sound ones longer than usual were refused at their deadline.

**Cause.** A sound shelf's call was hedged to two others, of which one was the bad shelf. The first of those replies cancelled the sound call, since a count can take only one reply about a segment. Nothing asked again for the rest.

**Fix.** No call is cancelled while one of its segments lacks an answer. The replies to hedges are held until they cover the slow call, and are dropped if it answers first. A page by time takes them at once, since it can take a segment twice.
Asking the sound shelf again would have been simpler, but doubles the time of a search that is already long.

**Cost.** A slow call runs on until all its hedges have answered, and their replies stay in memory until then.

**Test.** `shelver.TestOneBadShelfOfTwoCopiesSpoilsNoSearch` and `shelver.TestHedgesAndFailuresCountEachSegmentOnce`.
