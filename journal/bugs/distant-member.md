# One distant member made sound archives go missing

**Found by** the independent tester of faulty members (faulty-1).

**How it showed.** With one member of four at a round trip of 0.9 s, every archive that needed a second ask was missing as `timeout`, the planner's own too. With that member paused instead, only it was.

**Cause.** The time for second asks was at least the longest round trip of any target, even of one that could not answer in time. A wave waited for such a member in the same way.

**Fix.** However distant a member is, second asks and further waves go out once half of the time has passed.

**Cost.** Where a round trip is over half of the deadline, some second asks are sent that a slow reply would have made needless.

**Test.** `planner.TestADistantMemberLeavesTheOthersTimeForTheirSecondAsks`, `planner.TestADistantMemberOfAWaveDoesNotHoldBackTheNext`.
