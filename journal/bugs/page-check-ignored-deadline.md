# The planner's check of a page ignored the deadline

**Found by** the independent tester of the HTTP port (port-7).

**How it showed.** On an idle cluster, a page of 1,000 ordinary records under a filter of 100 to 500 comparisons was refused after 0.9 to 2.1 s.

**Cause.** A step counted only the bytes of records and the edges of polygons, and never read the clock. Each comparison scans the whole record again.

**Fix.** The planner reads the clock before each record, and every 4,096 units of matching. A record that is not checked in time makes its archive missing as `timeout`.
Where a partial answer is of use, one archive's records get no more time than is left for the others'. A record of over 32 KiB is checked on a goroutine of its own,
and the search waits for it only that long. The count of edges is gone.

**Cost.** Two readings of the clock for each record, and a goroutine for each large one. A parse that the search has given up on runs to its end, for at most about 1.3 s.

**What failed.** We first meant to count all work against the time left, as edges were. But a parse of 4 MB takes 9 ms for plain words, 250 ms for Chinese and 1.3 s for a ligature that expands
to 33 bytes. Any one rate would have been late for the last, or have refused the second. A limit for each record alone let one archive's many costly records use up the time of all the others.

**Test.** `planner.TestAPageThatIsCostlyToCheckEndsAtTheDeadline`, `TestALargeRecordThatIsNotParsedInTimeCostsOnlyItsArchive`.
