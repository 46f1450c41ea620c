# Overload: shed by how long messages wait in their sockets

**Status: superseded** by [admission](admission.md) and [swing](swing.md).

## The problem

No planner sees the network's load. Among 1,000, each plans two or three searches a second, which is too few to learn
from, and the first overloaded runs did not degrade but collapsed: at 10% over capacity, a tenth of the answers were good.

All figures are single runs of 1,000 processes with 100 million records on 26 cores of a shared machine, whose speed
varied by a factor of two within the hour. Trust the directions.

## Why it collapsed

1. A search whose probes were refused or late asked all 1,000 members in place of three. Mean eligible nodes rose from 35 to over 100.
2. Slow broad searches set off waves of second asks ([planner.md](planner.md)).
3. When writes began everywhere, each quiet node spent its burst of three versions: 220 a second in place of 75, and
   every member checks each. Late pushes were then pulled as well, and 116 duplicates a second arrived.
4. The kernel shares CPU equally between processes. The few large archives are in nearly every search and need ten times
   the mean, so they starve while a typical planner still feels well.

## Signals tried

| signal | commit | outcome |
| --- | --- | --- |
| The quickest reply's delay beyond its round trip, cutting a rate of asks | 334bf12 | Never fired, even with searches taking 5 s: some idle node always replied at once. It would also have taken a longer route for congestion. |
| The wait of the planner's own messages, from the kernel's arrival stamps; limits 50 and 110 ms | ce80ae0 | Needs no traffic and no round trips, but is blind to cause 4: 77% of the searches still timed out. |
| The greater of that and the mean that replies report; 40 and 80 ms | 730cf53 | At 2,500 a second: goodput 1,389, p50 436 ms, 20% timeouts. |
| The same; 12 and 30 ms | | Goodput 1,846, p50 102 ms, 2% timeouts. But at 1,400 a second it refused 5%, and 30 ms is normal for 50 processes on 2 cores. |
| **The same; 60 ms, falling with breadth to 20** | | Chosen. At 15, refusals were five times the timeouts near capacity. Small alliances never reach the low limits. |

That rule kept no state but a half-second mean, so there was nothing to recover from. Refusing broad searches first is also
the cheapest way out: 5% of the searches make half of the asks.

Two more loops close the others. An owner has no burst while the network carries over 36 versions a second. And a node that had been
short of CPU for some seconds stretched its pace from 9 s to 15, which missed the 12 s aim for new words. That rule went once versions were cheap ([seals.md](seals.md)).

## Three times the capacity

That rule held to about 1.2 times the capacity. At 6,000 searches a second on 1,000 nodes, goodput fell from 2,436 to 312.

The runs below are single ones of 8 to 12 s, with the nodes on 2 cores and the driver on others. Other jobs shared those cores and the disk,
so that the nodes got from 1.1 to 2.0 cores, and like runs differ by a factor of two.

Our first guess was that writes and costly refusals used up the CPU. On 100 nodes at 2,400 a second, the first cause was another:
**only 94 of 19,251 searches were refused for overload, and 13,288 timed out.**

| cause | change | commit |
| --- | --- | --- |
| The allowance for an occasional search, 5,000 asks a second with a burst of 100,000, is more than 2 cores can do. | An ask's price rises with the square of the lag, and with the searches open at that planner. A client that waits for each reply pays least. | 2afda91 |
| The largest archives take most writes and most asks, and got 0.05 cores each, like everyone else. Their writes queued for 10 s. | Writes give way. | 2afda91 |
| Those archives reported waits of 200 ms and more while the mean was under the limit. | Searches that need one are refused, if the mean is over 20 ms. | cdb3435 |
| On 1,000 nodes, about half of the admitted searches timed out or met `busy`. | The limit falls from 60 ms to 20 while searches are being refused. On 100 nodes at 1,600 a second, a third of them heavy: goodput 233 before, 537 after. | db0da23 |
| A refusal ranked its targets, and encoded its coverage by reflection. | It does neither. Not measured apart. | 2afda91 |

50 nodes and a million records:

| | highest goodput up to 1,000 a second | goodput at 2,400 | p50 ms | p99 ms | writes acknowledged |
| --- | --: | --: | --: | --: | --: |
| Before (a5797c6) | 860 | 491 | 923 | 3,407 | 46%, after 3 s |
| 2afda91 | 780 | 680 (452 at 2,200) | 129 | 1,027 | 20% |
| db0da23 | 787, 785 | 1,216, 1,309 | 46, 44 | 748, 736 | 19%, after 1.6 s |

Three more runs of db0da23 at 2,400, counted from the first second, gave 1,213, 802 and 979. Goodput passes its former peak because what gets through is cheap:
0.6 asks for each search offered, against 4. At 600 a second, from 5 s after the overload, three of five runs passed. In one that did not the nodes got
only 1.1 cores, and we do not know the other's cause. At that rate otherwise, every write was acknowledged.

A first run on 1,000 nodes, before db0da23, offered 3,900 a second to 20 cores whose peak was 1,300. It completed 925 a second, but **the driver was the limit**: it
shared the cores, the page cache was thrashing, and it sent a second late, so that no answer was good. It needs 0.2 to 0.3 ms for a search with its writes, and as one session of 22
it gets less than that. The figure of 312 may have had the same cause. Give it cores of its own.

A second run, after db0da23 and with the driver on time, offered 5,400 a second for 15 s to nodes that used 17 cores. 1,610 a second were good, with p50 30 ms and p99 776,
and the sampled nodes saw no lease lapse. Of the admitted searches 16% timed out. A run at 1,300 a second that followed was 99.97% good.

### When writes give way

Lag alone cannot say, since a bulk load causes lag and must not be slowed or refused for it. So the signal is that this node's planner has lately
refused a quarter of its narrow searches. Writes then wait up to 2 s and go on together. Once a whole wait has not been enough, only four may be in progress.
A load of a million records into 50 nodes on 2 cores had none held.

- **A first wait with no cap failed.** The largest nodes gathered hundreds of writes, which took all of the driver's connections to them, and 10 s to drain.
  The cap is 48, and counts writes until they end.
- **The price:** a little over capacity, writes are lost that used to be slow. At 1,000 a second 55 to 63% were acknowledged, against all.

### Which member counts as starved

We first chose 120 ms by eye. Then we turned admission off on 50 nodes near capacity, and noted the share of searches that failed:

| mean lag, ms | slowest target under 40 ms | 40 to 80 | 120 to 160 | 200 to 250 | over 250 |
| --- | --: | --: | --: | --: | --: |
| 10 to 20 | 1% | 6% | 16% | 12% | 20% |
| 20 to 40 | 4% | 21% | 37% | 43% | 45% |
| 40 to 60 | 5% | 11% | 29% | 39% | 60% |
| 60 to 100 | 16% | 20% | 40% | 52% | 72% |

At 120 ms most of the refused would have succeeded, so it is 240.

### What a refusal costs

About 0.33 ms on 50 nodes: half in `net/http` and the kernel, a third for the local pass, a sixth for parsing. We kept the local pass. Without it a refusal
must name every member as missing, 40 KB at 1,000, and searches that need no ask or only idle members could not be told from the rest.

At 1,000 nodes and normal load, `net/http`, the API and the whole write path were 4.4% of the CPU, and Go's monitor thread 2%. We trimmed nothing there.
Raw system calls on client sockets would let that thread sleep, as on links. We did not try them, since it is also what interrupts a long ask when a search's deadline comes.

## Cheapest first

On 30 cores, three times the passing rate kept only 71% of the peak. The runs below have 1,000 nodes and 100 million records of seed 641093
on 16 cores, with the driver on two more. About 1,550 searches a second pass there, so 6,000 is nearly four times that. The machine and its disk were
shared, and one setting gave 1,880 and 2,890 good answers a second in two runs. Options were switched in the running processes, for 8 s each.

**Our first guess was the cost of a refusal. The larger cause was whom we admitted.** Once a third of the searches were refused, all had the same limit of 20 ms.
The lag then hovered there, and a search of 1,000 members was admitted much like one of three. An eighth of those were sent, and one in twenty of them finished.

| at 6,000 a second | good a second | |
| --- | --- | --- |
| One limit for all | 2,042, 1,985 | |
| 40 or 25 ms for up to 4 asks, falling in proportion | 2,267, 2,228 | Still 900 to 1,900 timeouts |
| **15 ms for up to 6 asks, falling with the power 0.7** | 2,886, 1,880, 2,270, 2,375 | With a quarter of the allowance. We took nearly this curve, from 20 ms at 5 asks, and kept the allowance: 2,811 with it, 2,716 without |
| **The same, and a refusal opens no manifests** | 2,758, 2,596 | The local pass went from 8.6% of all CPU to 5.1% |
| 25 ms for up to 6 | 2,574 | Three times the timeouts |
| 10 ms for up to 8 | 1,773 | Less lag means fewer messages a wake-up, so each costs more |
| Sparing members from waits of 100 ms | 2,378 | |
| Members' lag averaged over 1.5 s | 2,092 | The planners swung together, and left cores idle |
| **Refusals remembered for 2 s**, against 1 s | 2,621, 2,754 against 1,840, 2,306 | A planner sees only six searches a second |
| A long queue borrows three threads, against one | 2,769, 2,554, 2,162 against 3,098, 2,920, 2,474 | In turn, with a falling trend. No gain |
| Writes never give way | 2,246 against 2,716 | 96% acknowledged against 71%, but 18 late replies against none, and 85 MiB |

At 3,000 a second too few were refused to build pressure, and 4% timed out. Counting a timeout as a refusal, while the members lag, took goodput from 2,083 to 2,346 in one pair of runs.

**A change that passed every load test and was wrong.** A limit of 11 ms for searches of everything, with no pressure, cut late replies and cost nothing at the passing rate.
But in an idle network it refused 24 of 25 such searches sent one after another. Each leaves 17 to 19 ms of lag at its own planner, whose replies wait while it is still sending.
So that limit stays at 20 ms, with little to spare.

**A refusal** took about 0.5 ms: a little over half for the local pass, and the rest for HTTP and parsing. Most of that pass went to searches with no place, which open all 1,000 manifests.
Those now stay eligible unopened. Writing 1,000 missing archives takes 15 µs by hand, and 94 µs with `json.Marshal`.

**Late replies** near capacity came mostly from planners that were still sending 1,000 asks, with a fiftieth of a core. One step sent them all. It now sends 32, and the
time left for the reply follows the planner's lag and pressure as they change. The price is a few more timeouts just past capacity.

b86b5eb with and without these changes and the [memory target](one-machine.md#memory), in turn, each from a fresh start. The overload ran for 20 s after 5 s of warm-up:

| | before | after |
| --- | --- | --- |
| Good a second at 1,700 | 1,586, 1,426, 1,511 | 1,510, 1,510, 1,485 |
| At 2,200 | 1,757, 1,559, 1,542 | 1,705, 1,660, 1,793 |
| At 6,000 | 1,402, 1,274, 1,233 | **2,346, 2,448, 2,412** |
| Its replies later than 850 ms, of 120,000 | 715, 661, 1,004 | 26, 39, 36 |
| Its slowest, s | 4.8, 5.0, 5.1 | 2.5, 2.1, 1.6 |
| Its upserts acknowledged | 55%, 48%, 51% | 63%, 61%, 66% |
| Wrong | 0 of 1,777 | 0 of 1,821 |
| Good at 1,300 a second, from 5 s after it | 96%, 76%, 94% | 99.4%, 97%, 96% |

One more run, of 1bc3bc5, gave 2,511 against 1,892 at 2,200, with 27 late, none of 634 wrong, and 99.5% good afterwards.

Goodput passes its former peak because what gets through is cheap: about half of the bay searches, an eighth of the rare words, and no seas. Leases were not watched.

Still open: some processes stop for a second or two, and we did not find why. About 1,100 threads were waiting for the disk when we looked. And at 1,300 a second the cores were
still full after the overload, so two runs of three did not pass. Three earlier ones, at a quieter time, had 99.96% or more after 12 s of overload.

On 50 nodes and 2 cores nothing changed. At 3,600 a second, twelve runs each gave 1,338 to 1,968 good a second before and 1,048 to 2,385 after, with means of 1,706 and 1,732.
Late replies were 779 before and 1,205 after, two thirds of those in two runs. Searches there differ little in cost, and refusing them takes much of the CPU.

**In a small network the curve did harm.** There a page of everything is a narrow search, so refusing it adds pressure, and pressure takes its limit to 5 ms.
Six or eight clients paged through 400,000 records, 1,000 a page, at two planners of 40 nodes on 2 cores, and tried again 100 ms after a refusal.
Another sent plain searches to one of those planners. Each build had six runs of 8 s, on the same three pairs of cores of a shared machine:

| | 87f09f0 | the curve | **20 ms for all, up to 64 members** |
| --- | --- | --- | --- |
| Pages, with six clients | 293, 291, 301 | 275, 102, 90 | 259, 298, 261 |
| With eight | 275, 281, 262 | 91, 105, 88 | 187, 255, 219 |
| Runs that refused most plain searches | 1 | 5 | 1 |

Eight clients still get a fifth fewer pages than they did. We did not find which of the other changes costs that, or try networks just above 64.

## On time

### After a pause

[Separate machines](history-checker.md#on-separate-machines) had 84 late replies, all just after a pause. The woken planner gave each search that had
lain in its socket a whole new deadline, and ran them all at once. The deadline now runs from arrival, and an expired search asks nobody.
`experiments/pause` stops 5 of 50 nodes for 20 s, at 500 searches a second on 2 cores. One run each:

| | a5797c6 | cdb3435 |
| --- | --: | --: |
| The 979 searches held by the pause: asks, and records returned | 3,988 and 5,977 | 1 and 0 |
| Their replies after the pause ended: p50 and latest | 751 and 1,163 ms | 173 and 331 ms |
| The 137 sent next to the woken nodes: late, and slowest | 3, 1,025 ms | 0, 326 ms |
| The 11,727 to other nodes: late, and slowest | 0, 806 ms | 0, 743 ms |

The wait comes from `TCP_INFO`, not from arrival stamps as on links. It is coarser, but needs no wrapper under `net/http` and TLS, and a change of the clock cannot expire a search.

### Between the deadline and the last byte

We sent one planner of 50, with one thread, searches that were meant to be slow, one at a time. The worst reply, in ms past its deadline:

| search | deadline | cdb3435 | c4074be | cause |
| --- | --: | --: | --: | --- |
| `limit` 1,000, everywhere | 20 | 300 | 77 | With no time for a second round, all 50 were asked for 1,000 records each. |
| A polygon of 99,000 vertices | 100 | 221 | 59 | Megabytes went to each member in one step, with no look at the clock. |
| Any, beside 8 bulks of 5,000 records | 50 | 202 | 25 | Each bulk took a turn of 10 ms. Now one for each core is parsed, and one more written. |
| Any, beside one bulk of 100,000 | 50 | 22 | 14 | |
| `fields` on 1,000 records; 10,000 ids; 1,000 prefixes | 20 | 58 | 46 | |

Still open: a planner that gets no CPU is late whatever it does. At three times the capacity the slowest reply took 1.4 to 1.8 s, against over 5.
Reading and parsing that polygon takes about 55 ms and is not interrupted. Pages of tens of megabytes were not timed.

The history checker then ran on 30 nodes and three shared cores, for four rounds with seed 31 and no partitions. Every check held. Of 16,377 replies, 7 from running
planners were late, each excused by slow pings.

### Memory

48 searches of 15 MiB at once took one node to 1,512 MiB. With the budget of 40 MiB it reached 116, and refused 46 of them. Searches of up to 16 KiB are not counted,
nor are headers or the first MiB of a body of unknown length, so memory still grows with the number of connections.

## Everything at once

At 85% of capacity, each second's p99 ranged from 52 to 853 ms, and the runnable threads swung between 30 and 900. We took that for the
noise of a shared machine for half an hour. It was the nodes keeping step. Archives that began writing together had the same pace, so
their versions came in a wave every 9 s. And 1,000 like heaps, filled by the same gossip, were collected together.

In a crowded network each owner now publishes in a slot of its own, and `cluster up` gives each node of a crowd a different `GOGC`. Both
went in together, so their shares are not known. On 32 cores, one run each:

| searches a second | good before | p99 ms before | good after | p99 ms after |
| --: | --: | --: | --: | --: |
| 1,400, as writes begin | 99.4% | 407 | 99.3% | 453 |
| 1,700 | 98.1% | 680 | 99.96% | 139 |
| 2,000 | 96.4% | 753 | 99.6% | 334 |
| 2,300 | 93.3% | 798 | 98.6% | 543 |

The first wave remains, since a quiet node publishes at once.

## The owner's queue

- **Yielding after each ask was a mistake.** It was meant to let gossip in. With one thread, it put the worker behind any
  merge for Go's 10 ms turn, so a merging node answered about 200 asks a second. Thirty archives failed at 2,251 searches a second
  with a third of their cores idle. The yield is gone, and a long background step or a long queue now borrows a thread.
- **Admitting whatever fits its deadline** left no time for the reply: one overloaded node timed out 83% of its asks. It now admits to half.

What 1,000 processes on one kernel add to this is in [one-machine.md](one-machine.md).
