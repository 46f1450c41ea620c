# A search that needed no archive was late in a backlog

**Found by** `.ci/overload`, at 8151a0ff.

**How it showed.** At four times its passing rate, `few slow` had one late reply among about 66,000. It took 853 ms.

**Cause.** A planner with a backlog refuses a search that has waited long to begin, since it would wait as long again for any reply. One that ruled out every archive was exempt, because it needed no reply.
Since [aeb9ef38](stopped-clocks-kept-beats-young.md) it needs one: the date from another machine.

This search lay unread for 398 ms, at a node with a twelfth of a core. It asked for the date, and meant to give up after 106 ms. Its next turn came after 455.
The slow machines let in 576 such searches in that overload. The next slowest took 707 ms, which is why other histories passed.

**Fix.** The refusal covers every search that would wait for a reply, if only for the date.

With the fix switched on just as that search begins, in the same history, it is refused at 398 ms. With it on throughout, all of `.ci/overload` passes.

**Cost.** In a standing backlog, a search that has waited over 120 ms, and a seventh of its deadline, gets a 503 where it might have got an empty page.
Goodput is about the same. At four times, `few slow` has 6,580 good answers a second against 6,556, and `few slow 3` has 6,758 against 6,885.

**Test.** `planner.TestABacklogRefusesALateSearchThatNeedsOnlyTheDate`.
