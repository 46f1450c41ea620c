# What nodes that are down cost

**Status: superseded** by [witnessed-writes](witnessed-writes.md) and [retiring-areas](retiring-areas.md).

## The problem

With 2% of the nodes down, bay searches should be complete at least 0.8 times as often as under an ideal planner, which needs exactly the archives
with any record in the bay. [pledges.md](pledges.md) only calculated that, on the seed that it was tuned on. Then 41 of 1,000 nodes went down on
[separate machines](separate-machines.md), and 21% of all answers were complete at 200 million records and 5% at 500 million.

We guessed that one dead node with no usable pledge had spoiled everything. That was wrong.

## The ideal was low too

We took the checked bay searches of those two runs, from 31 s after the last fault, and scanned the corpus for what the 41 archives held.

| records | bay searches | complete | ideal | ratio | most spoiled in vain by one node |
| --- | --- | --- | --- | --- | --- |
| 200 million | 363 | 27.8% | 32.8% | 0.85 | 6 |
| 500 million | 462 | 9.1% | 12.3% | 0.74 | 9 |

Every dead node was judged by its pledge. But a bay has some 40 holders, and the same ships and worldwide archives are in most busy bays. The second
run had lost three ships, one of which was missing from 274 of the 462 searches, and held a record in the bays of nearly all. A fifth of the standard
mix has no area or takes in a sea, which accounts for the rest. **So a share of complete answers means little without its ideal**, which `tidebench --down` now gives.

## On real processes

200 processes on a heavily shared machine, at 150 searches and 1,950 written records a second. Half of the chosen nodes are killed and half paused, 10 s into
the run, and the live archives among them get writes throughout. The ratio is of about 2,700 checked bay searches, from 33 s after that. No run is left out, and no answer was wrong.

    tidebench run --dir net --rate 150 --writes 13 --duration 70s --sample 10000 --faults --down LIST --down-from 43s

| code | records | seed | down | complete | ideal | ratio | upserts to running nodes acknowledged |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 8 million | 201 | 4% | 67.4% | 72.1% | 0.94 | 100.00% |
| with the changes below | 8 million | 202 | 2% | 90.8% | 91.3% | 0.99 | 99.99% |
| | 3 million | 204 | 2% | 94.0% | 94.9% | 0.99 | 100.00% |
| | | 205 | 4% | 72.7% | 74.2% | 0.98 | **99.88%** |
| | | 206 | 2% | 88.3% | 89.1% | 0.99 | 100.00% |
| | | 207 | 4% | 69.7% | 75.2% | 0.93 | **99.28%** |
| da39d5b | 1.5 million | 208 | 4% | 92.1% | 93.9% | 0.98 | 100.00% |
| | | 209 | 2%, for 3 minutes | 91.8% | 92.1% | 1.00 | 100.00% |
| | | 210 | 4% | 70.8% | 75.9% | 0.93 | 100.00% |

Every delete was acknowledged. In runs 205 and 207 the p99 of all writes, deletes included, was over 4 s, and the refused ones had waited 3 s for a wider
pledge. Just afterwards the shared disk was 99% full, with I/O pressure at 89%, so we blame the disk, without proof. The last three runs had room.

A bay has few holders at this size, so these runs show that the machinery loses nothing, and not the ratio at 1,000 nodes.

**A node that died during a bulk load, or in the 3 s after it, spoiled every search until it was back** ([since mended for most loads](pledges.md#loading-within-an-area)). We killed four nodes as a load ended, one of them
pledged to anything, and none of 1,346 bay searches was complete, against an ideal 45.9%. In that load of 67 s, a node that held records was at anything
for 2.1 s at the median, 4.1 s at p90 and 19 s at most. In a model of the gate under standard writes (1,000 archives, 200 million records and up), no node was.

## At 1,000 nodes, calculated

`experiments/pledges` builds every pledge, and draws 1,000 sets of nodes that are down. These seeds were not tuned on.

| records | seed | pledges a bay | holders | 2% down: complete, ideal, ratio | draws under 0.8 | 4% down | draws under 0.8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 million | 104 | 37.3 | 33.5 | 54%, 58%, **0.93** | 1% | 32%, 36%, 0.87 | 9% |
| 500 million | 105 | 43.2 | 39.2 | 51%, 55%, **0.93** | 3% | 29%, 34%, 0.87 | 14% |
| 1 billion | 106 | 51.0 | 45.5 | 42%, 47%, **0.90** | 7% | 21%, 26%, 0.82 | 46% |

One draw says little: at a billion records and 2% down, the ideal lies between 24% and 73% in nine draws of ten.

## Tighter areas

At 500 million records (seed 32), a bay lay in 5.1 pledges in vain: 2.2 of worldwide archives, whose cells reach a little into the next bay, 1.2 of ships, and 1.7 of the rest.

| option | in vain | ratio at 2% | at 4% | bytes a pledge: mean, most | |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 5.1 | 0.906 | 0.831 | 1,223, 12,115 | |
| **Vast footprints by their outline, not their box** | 4.7 | 0.914 | 0.845 | 1,220, 12,287 | Kept. It is free, and such footprints grow with the corpus |
| That, and 16,384 runs for 4,096 | 4.4 | 0.919 | 0.854 | 1,535, 31,099 | Too little |
| That, and cells of 1/16° | 2.4 | 0.956 | 0.920 | 3,016, 42,111 | The next step, if one is needed |

The last two rows are the constants `maxRuns` and `perDegree`. Finer cells would raise the share complete at 2% from 44% to 46%. They would also make
pledges 2.5 times as large, make writes wait for about half as many pledges again, and change a stored format.

Two more were only reasoned about:

- **Times in the pledge** would beat this ideal, as most holders have nothing recent in a bay: a search asks 17 nodes of 38. But a node that is cut off would
  refuse new records in a place where it has only old ones, and the manual promises that it takes them.
- **A coarse area during a load**, in place of anything, would help regional archives for a few seconds of each import. A worldwide one would cover most bays anyway.

## What a pledge costs the others

The model showed what we had not looked for. Ships widen their pledges about once a second between them, and three times at the start of a run. Each time
12 KB went to every member: 10 to 29 KB/s a node, out of a budget of 100. Parsing pledges took 1.1% of the CPU of 1,000 nodes.

A manifest ships only what its parts gain at their ends, so a pledge now travels as a log of the cells that it gains or loses. Losses are needed, since a ship's
pledge is at the limit on runs, and the gaps that are filled change. The log is decoded only when its owner is silent. We did not measure the gain on 1,000 nodes.

## Waiting for a node that is down

Searches of three named archives, one of them down, through 30 planners each, on the same 200 processes. The figures are medians in ms, with the deadline at 750.

| the node | a planner's first search | later ones: 0.1.0 | later ones: now |
| --- | --- | --- | --- |
| is up | 2 | | |
| was killed, at any time | 2 to 4 | 7 | 3 |
| was paused, within its lease | 738 (at most 746) | 31 to 34 | 30 to 32 |
| was paused, past its lease | 192 | 29 to 31 | **2** |

A paused node keeps its link, as does a machine without power. So one that was known to be down still cost 25 ms and two round trips, which is 425 ms between
distant sites. Now a node that is silent and has ignored an ask is not waited for. It is still asked, and any reply ends that.
Each planner still learns for itself: its first search of a paused node waits out the deadline, or a quarter of it past the lease. The slowest in 0.1.0's run took 800 ms.

## Choosing under a tight `max_fanout`

`experiments/choice` sends each search twice, with the limit and without, and works out what asking the largest eligible archives would have given. Recall is the
share of the true page that comes back. Load is the share of the searches that ask the busiest node. 0.1.0, 200 idle processes, 8 million records, 500 searches a row.

| searches | asked, of eligible | planners: recall, load, nodes used | by size alone |
| --- | --- | --- | --- |
| `bay` | 3 of 8.3 | 0.54, 44%, 107 | 0.55, 51%, 84 |
| `wide` | 3 of 11.7 | 0.46, 44%, 123 | 0.51, 72%, 85 |
| `wide` | 5 of 12.6 | 0.66, 68%, 144 | 0.71, 80%, 119 |
| `sea` | 10 of 43 | 0.55, 64%, 109 | 0.64, 99%, 38 |
| `everywhere` | 10 of 200 | 0.32, 77%, 182 | 0.53, 100%, 10 |

Drawing by size takes 7 to 35 points off the busiest node, for 1 to 21 points of recall. The nodes were idle, so their reported load played no part.
Both ways are poor in a bay, where an archive's whole size says little about what it holds there.
