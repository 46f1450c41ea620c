# The judge of linearizability gave up on calls that had waited for a paused node

**Found by** the first run of `.ci/run` on 8 cores.

**How it showed.** `promises` failed: no order was found for the 74 calls about one record, with the result `Unknown`. So the search had used up its 20 s.

**Cause.** The judge, and not the product. 23 of those calls had waited for a node that was paused for 40 s, and all then had definite replies. Reads at the end of the pause still found the old version.
The search first let an early delete take effect, and then tried every set of the other 22 before it undid that. How many calls wait for one record is chance, so more cores would not have helped.

**Fix.** The search gets a smaller problem with the same verdict. A call that changes nothing is left out if another found the same within its time, and all versions that no call has found count as one. That history now passes. The 20 s are unchanged, and `Unknown` still fails.

**What remains.** The search is still exponential in the writes that overlap. There were 9 here.

**Test.** `judge.TestSimplifiedCallsHaveAnOrderExactlyIfTheOriginalsHave` compares both verdicts on 40,000 random histories. `judge.TestAnOrderIsFoundForManyCallsThatWaitedForAPausedNode` has 40 such calls.
