# With a mirror, reads went back with no fault at all

**Found by** a review of the known wrong answers.

**How it showed.** One client counts a record up, and another reads it at each node in turn. 108 of 13,923 reads showed a lower count than the one before, and every write was acknowledged.

**Cause.** The node shows a write once it has synced it, and the mirror a round trip and a sync later. A planner asks either.
We had filed this under [the failed write](failed-write-seen-and-gone.md), whose proof that no cure exists needs a lost receipt and a machine that goes down. It says nothing of the common case.

**Fix.** The node runs the search at once, and parks the encoded reply until the mirror has confirmed the write sequence at which it was read (`answer/parked.go`).
A parked reply holds no worker and no snapshot. The task that takes the mirror's receipts sends it, or refuses it as `busy` at its deadline. Now 0 of 15,255 reads go back.

- Searches, counts, groups and gets are all one kind of ask, whoever plans them, and replies from the cache wait too. Listings and the refusals of writes already waited for the mirror.
- The other direction needs nothing: the node ships only what it shows.
- Nothing waits while no pledge names the mirror, since no planner asks it. Statistics for relevance do not wait: they show no record, and the page that follows them does.

**Options.**

| | |
| --- | --- |
| The worker polls for the receipt | The trial: 0 of 103,205 went back. But a few reads beside a slow write take every worker |
| The node answers from the last confirmed snapshot | Wrong: the mirror shows a write before its receipt arrives |
| A parked reply is sent anyway at its deadline | Reads go back again behind any large write or slow link |
| Only the reads that a pending write could change wait | Right, and better, but it needs the records that the write replaced. It belongs with a store that keeps pending writes apart |

**Cost.** A read at the node beside a write waits up to a round trip to the mirror and a sync there. After about 40 ms the planner asks the mirror too, so a large write costs no more than that,
unless that planner [cannot reach the mirror](../check-of-the-seams.md#what-was-found).
If the mirror hangs during a write, neither machine answers until the node gives the link up, after at most 5 s. A mirror that is killed closes its link at once.
Gets of one record at three nodes in turn, beside a write every 10 ms or so of another, on one machine, in two runs:

| | Before | Now |
| --- | --- | --- |
| Median, and p99 | 1.2 to 1.3 ms, and 2.5 to 2.8 | 1.2 to 1.3 ms, and 2.9 to 3.2 |
| The mirror is paused | None refused | All refused for 4.4 s |
| The mirror is killed | None refused | None refused |

**Test.** `sim.TestReadsBesideWritesNeverGoBack`, which fails within its first few writes without the fix, and `answer.TestAReplyWaitsUntilItsWritesMayBeShown`.
The simulation's judge now requires this of every seed while both machines are undisturbed. The history checker requires it of every write that was acknowledged, which shows that the link held.
