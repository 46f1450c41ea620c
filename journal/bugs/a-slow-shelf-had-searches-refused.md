# A shelf that got slow by degrees had searches refused

**Found by** the independent tester of shelves (shelves-10).

**How it showed.** As one shelf's replies were delayed by 30, 100 and 300 ms, so were the searches. At 1 s most were refused, though the other copy was well.

**Cause.** A call was slow only by that shelf's own usual time, which rose with each reply.

**Fix.** A shelf whose usual call would be slow for another copy is avoided, but for one call a second. Its calls are hedged by the other's time, and every call by half of the time that is left.

**Cost.** None measured.

**Test.** `shelver.TestSearchesLeaveAShelfThatGetsSlowByDegreesAndReturnToIt`.
