# Using the whole machine, and where the rate stands after the new formats

**Status: current.**

## The problem

With busy planners and hot spots, release 0.3.0 refused searches while 8 of 30 cores were idle. And the target is three times its rate among 1,000 nodes.

## Who starves

1,000 nodes with 10 million records, before the new formats. Other work took about 7 of the 32 cores, so compare only within the table. Each row is one run of 8 s, with settings switched in the running nodes.
"Busy" is `tidebench run --busy-planners`, which sends a tenth of the searches to one node.

| Traffic | Change | Good | p99; slowest, ms | The busiest node: cores used; threads waiting |
| --- | --- | --: | --- | --- |
| Even, 2,500 a second | None | 93.9% | 242; 481 | 0.18; 2.5 |
| | Admission lets four times the lag stand | 52.7% | 584; 1,385 | 0.17; 6.7 |
| | About 30 of the busiest in sessions of their own | 90.0% | 269; 512 | 0.23; 1.2 |
| | Both | 55.6% | 578; 1,011 | 0.20; 1.5 |
| Busy, 2,000 a second | None | 77.2% | 1,109; 2,048 | 0.69; 4.9 |
| | **Sessions of their own** | **94.7%** | 334; 585 | 0.96; 2.2 |
| | Both | 84.1% | 537; 1,266 | 0.89; 4.4 |
| Busy, 1,500 a second | None | 99.2% | 219; 429 | 0.52; 1.9 |
| | Sessions of their own, after all those overloads, and while profiled | 97.1% | 286; 560 | 0.66; 1.3 |

Linux divides CPU between sessions first, and 48 nodes share one. So three portals in one session have a core and a half between them and 45 others, however much the rest leave.

**Built:** a tuned node that uses three times an even share moves to a session of its own (`node/weight.go`), and lowers that session's weight when it has calmed. That needs no privilege.
The table's nodes were moved by a script. The rule itself was not timed among 1,000, and it helps in an overload, and did not raise the passing rate.

**Wrong guess: admission's aim of 4 ms wastes the machine.** Under even traffic only one core was idle when refusals began. More lag only made searches time out, even with the busiest nodes protected.

## Spacing the witnesses' rounds: no gain

Witnessing takes a tenth of the CPU or more, with its wake-ups. `experiments/admission/spaced-rounds.patch` (on 5ef6528f) starts an owner's rounds up to 250 ms apart as the median lag nears its aim.
1,000 nodes on 30 quiet cores, 20 million records, seed 5573, three runs each in turns, at 2,800 searches a second:

| | Addenda a second, for each member | Cores | Good | A write's p50, ms | Highest passing rate |
| --- | --- | --- | --- | --- | --- |
| Without | 9.8, 9.9, 9.7 | 27.9, 27.2, 28.4 | 98.9, 99.6, 98.9% | 22, 15, 27 | 2,000, 2,800, 2,000 |
| With | 5.7, 5.5, 5.3 | 27.3, 27.8, 28.0 | 99.3, 98.3, 98.6% | 73, 90, 120 | 2,800, 2,000, 2,000 |

It saves two fifths of the addenda, and nothing that shows. So it is not in the product. The second row also samples allocations less often, which we kept: a profile had 0.5% there.

## The rate

The same machine and size, seed 4421, trials of 8 s, in turns. No checked answer was wrong. The first trial came within about a minute of each restart.

| | Highest passing rate | CPU a search, near the limit | Requests a search |
| --- | --- | --- | --- |
| 0.3.0 | 1,513, 1,650, 1,650 | 17 to 18 ms | 23 to 25 |
| 6bbe38db, with the new heads, tiers, link, planner and segments | 2,500, 2,000, 1,500 | 11 to 14 ms | 19 |

That is 1.2 times, by the medians. Its disk grew by 4 GB a run, which was a bug of the packs. We do not know why its rate fell with each run.
The later code of the table above, after 30 s of writes, always passed 2,000. At 2,400 and 2,800 it had 98.3 to 99.6% good, and at 3,200 about 90%. So **it fails by a hair over a wide range,** with up to 5 cores idle.
At 2,400 each run had writes that took about 1.5 s. So look first for a burst, such as a large fold or a wave of versions.

Each of those trials also had 2 to 35 replies counted as late. So did 0.3.0, with 2 to 6.

## Where the CPU goes

Shares of all CPU, by `perf`. The two alliances differ in size, so the second has more of the writes' costs and less of gossip's.

| | Before: 1,000 nodes, 1,800 a second | After: 500 nodes, 1,000 a second |
| --- | --: | --: |
| Taking in versions | 19% | 7% |
| Proving, and checking proofs | 8% | 9% |
| Judging manifests | 5% | 3% |
| Searching an archive | 6% | 8% |
| Sending asks and replies, and reading datagrams | 12% | 14% |
| Witnesses | 5% | 10% |
| A write at its owner | 4% | 6% |
| Go's scheduler and monitor | 10% | 13% |
| Marking garbage | 6% | 3% |

Three times needs about 6 ms a search, and it takes 10. A quarter is now the price of waking a cold process for one message, and another two fifths or so follow from the five records written with each search.

Not tried, with their shares before: one poller in place of 999 parked goroutines (1.5%), more room for garbage (up to 3%, but the heap is at its target), and raw system calls at the HTTP port (about 1%).

[The next entry](crowd.md) has the burst, and takes up spaced rounds after all.
