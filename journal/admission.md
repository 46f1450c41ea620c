# Admission: one price, set by queue delay

**Status: current in part.** The owner's queue and the handling of greedy searches stand. [swing](swing.md) replaced the price.

## The problem

The [earlier rules](overload.md) were 37 fitted constants in four packages, with a special case at 64 members. Refusals fed a pressure that lowered limits,
which held writes, which changed the lag. None of it ran in the simulation, which had no CPU. On 50 machines goodput fell from 676 to 102 a second.

What makes this harder than at one server: a planner among 1,000 sees a few searches a second, a search needs its slowest member, a few members are in
most searches, and no one member's reports may refuse anything.

## What we built

| part | from | here |
| --- | --- | --- |
| Each resource sets a price, and users decide by the prices on their path | Kelly, Maulloo and Tan 1998 | Every reply names its sender's price |
| The price follows queue delay, by a proportional and an integral term | PIE, RFC 8033 | `admission/meter.go` |
| One decision for a whole fan-out, made by the caller before it sends | DAGOR, Zhou et al. 2018 | One draw for each search, against its cost |
| Slow work moves to a smaller pool | Zoekt's scheduler | `admission/queue.go` |

The settings and their reasons are in `admission/price.go`. An ask that meets no other takes 0.22 µs in the queue and the controller together. We did not profile
the roofline's row for the owner's queue again, which also holds the decoding of the query and the waking of a worker.

## In the simulation

`sim/cpu.go` gives processes cores to share in turns of 3 ms, with costs from the profile of 1,000 processes. The real planner, answerer and gossip run on it. Writes are
imitated: they pass admission and take CPU at the owner and six others. `go test ./internal/testing/sim -run TestOverload -large -v` finds the passing rate, jumps from no load to two and
four times that, and goes back to 0.8 times. Seed 1, `field` mix. Goodput is of the 8 s that follow the first 3.

| members | passing | peak | good at 2× | at 4× | late at 4×, first 3 s | then, of 6,000 to 133,000 | good 5 s after |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 8 on 1 core | 216 | 249 | 420 | 649 | 0 | 0 | 100% |
| 64 on 2 cores | 405 | 467 | 674 | 1,145 | 0 | 0 | 100% |
| 65 on 2 cores | 405 | 452 | 709 | 1,238 | 0 | 0 | 100% |
| 65 apart, a storm on one coast | 731 | 787 | 1,128 | 1,833 | 0 | 0 | 100% |
| 16 apart in three sites, one of them slow | 456 | 499 | 867 | 1,493 | 0 | 0 | 100% |
| 192 on 16 machines in three sites, two of them slow | 1,026 | 1,148 | 1,851 | 3,114 | 0 | 0 | 100% |
| 1,000 on 30 cores, with `-passing` as found by the price alone | 4,165 | not sought | 6,315 | 9,888 | 18 | 0 | 100% |

No lease lapsed. Goodput passes its peak because what gets through is cheap: at 4× the broadest kinds get from under 1% to 10%, and writes 8 to 66%.

**The test fails on 1,000 members**, by 18 late replies of about 50,000 in the first 3 s at 4×. The slowest took 1,167 ms, and 14 were at one member. At 2× none is late.
By the price alone 511 were late, and goodput in the first 3 s was 72% of its peak of 4,427. It is now 6,060. That run takes 8 minutes. We did not run the storm or the slow machines at that size.

The test checks that broad searches get through only at 2×.

The earlier rules (b10e899) at 4×, for comparison: 394 good and 1,715 late on 8 members, with no recovery in 5 s; 933 good and 704 late on 65, with no write acknowledged.
They passed 205, 365, 667 and 417 a second on 8, 65, the storm and 16, so the passing rate is the same within the search's step of an eighth.

## Keeping the deadline

By the price alone, the first 3 s at 4× had 2 late replies on 8 members, 35 on 64, 52 on 65 and 7 on 192. The test first allowed none (b10e899). We loosened it to 2%, which was wrong, and it now allows none again.

Tracing the late searches on 65 showed why. Each process gets 3 ms of a core every 100 ms or more, so 25 ms of queued work takes a whole deadline. Searches that had waited 300 ms still found a price of 0.
Later, a node's held writes came due together, and a price that was stale let them all in. So `admission/backlog.go` follows single waits, with no integral. The table has 65 members, and late replies at 2× and 4× together.

| rules, each row adding to the last | late | seeds |
| --- | --- | --- |
| The price alone | 65, 40, 41, 48 | 1 to 4 |
| A backlog holds writes | 40 | 1 |
| It refuses searches | 28, 2, 6, 6 | 1 to 4 |
| A waiting search reckons its margin again, up to half of its deadline; writes are held from 80 ms, not 40 | 1, 0, 2, 0 | 1 to 4 |
| A backlog borrows threads | 0, 6, 0, 0, 0, 3 | 1 to 6 |
| A held write's lateness counts as a wait | 0, 0, 1, 1, 0, 0 | 1 to 6 |
| As landed in 79be0f9: lower thresholds, a margin of up to two thirds, and only a standing backlog refuses | 0 in 15 runs, 1 in one | 1 to 6, 11 to 20 |

**It is not quite kept.** Of 69 runs on the six alliances, two had one late reply: 855 ms on 64 members with seed 2, and 875 ms on 65 with seed 18. Seeds 11 to 20 were not used in tuning.
With seeds 2, 3, 5 and 6 the storm passes no rate, since the search starts too high. At a given 120 a second it had no late reply.

- **We guessed that order was the cure.** Putting a search's steps at the head of its process's queue left 79 late. Most of the wait is for a core, or before the request is read. The simulation's order is unchanged.
- A single long wait may be a pause, and then what lay through it should be answered. So a backlog must stand for 50 ms before it refuses, as in CoDel.
- Holding a write by its own wait alone, with a backlog of 120 ms as the only other reason, left one late reply in 2 of 20 runs. Real nodes acknowledged no more writes for it that we could tell.

On 8 real nodes with 2 cores, on a busy machine, we ran the price alone and these rules in turn. Each cell is good a second, then the slowest reply in ms.

| a second | the price alone | with the backlog |
| --- | --- | --- |
| 4,800 | 2,580, 1,078; 2,955, 801 | 2,661, 899; 2,560, 1,664 |
| 6,400 | 1,608, 5,005; 2,615, 1,930 | 2,441, 2,570; 2,796, 2,059 |

**That shows no gain beyond the noise, and real replies are still late.** Near capacity, at 800 to 1,200 a second, each passed 3 of 15 paired runs of 4 s. They had 93% and 95% good answers, and 82% and 79% of writes acknowledged.
In six earlier pairs at 1,000 to 1,300 those were 94% and 78% of writes, so the backlog may cost writes near capacity.

## Giving way

A price bounds the work that is let in, but not the order in which it is done, and a deadline is a matter of order. Go has no priorities. So each piece of work that is no client's search
first passes a gate. While the lag is under 80 ms and no recent wait has reached 120, it is open, and for messages up to 120 and 300 ms. [Lower bounds cost answers](bugs/gave-way-too-soon.md).
It is also open in a process that gets half a core. Otherwise one goroutine at a time goes behind all that can run or whose socket is ready, and the others are parked.
The gate then stays open for half as long as that took, and at least 1 ms, so that a flood of searches cannot stop gossip.

Nothing is held while the work runs. A semaphore with a place for each core would bound the line more tightly, but handlers wait for locks and disks, and would keep their places meanwhile.
[The bug's entry](bugs/late-in-an-overload.md) has the measurements.

## Rivals

Each was run against the controller as it then stood, so compare within a row. `experiments/admission/rivals.patch` rebuilds most of them on 2bebd63.

| rival | where | its result | against | why not |
| --- | --- | --- | --- | --- |
| No control, only the owners' deadlines | 65, 4× | 44 good | 836 | |
| The delay is the price, with no integral | 65, 4× | 776 good, 19% wasted, 515 late | 972, 1.4%, 95 | The queue must stay long to keep the price up |
| The integral alone | 65, first 2 s of 4× | 497 late | 215 | Too slow at a surge |
| Owners also decline asks by the search's bid, as in DAGOR | storm, 2× | 573 good, 10.7% wasted | 628, 1.4% | The other members have done their part by then |
| The highest price, which breaks invariant 7 | storm, 4× | 984 good | 1,202 | No gain, and no fewer late replies on 65 |
| A price counts as far as any other member confirms it | storm, 4× | 1,206 good | about 1,450 | Weaker against a liar too |
| Refusing a write at once | 8, near capacity | 92% acknowledged | 99.7% when held | It set the passing rate |
| One price for planning and answering | 16, at 0.8× | 98.8% good | 100% | The busiest member refused its own clients alone |
| A rise of 3 a second, and writes refused by the integral alone | 8, 4× | 27 good | 555 | See the first wrong guess |

## Wrong guesses

- **No readings means idle.** A starved process gets to its asks in spells, and expired searches send none. So its price fell just when it was drowning, and writes kept it under.
  Now an interval lasts at least twice the mean wait, asks are measured as they arrive, and expired searches count.
- **Late replies come from asks.** They were the busiest member's own clients. The kernel gives it one thread's share, and refusing half of all writes takes more than that. Declining asks
  left 84 of 104. Two borrowed threads took 157 to 0, but only while few nodes have them: lent for 5 s, they gave 220 to 334. On real processes that loan showed no clear gain.
- **A node's own price is enough for its writes.** The simulation agreed, and real processes did not. Quiet nodes took every write, with the cores that the busy ones needed.
  At 4× on 200 nodes, following the alliance's price gave 918 good against 338, and 1,281 against 771. On 300 it gave 979 against 545.

Refusing at once a search that has waited for a third of its time halved the late replies of the first 3 s. Tightening the target as the price rises cut the slowest real
reply at 4× from 1,118, 1,390 and 1,020 ms to 856, 952 and 698.

## On real processes

Virtual machines of 8 cores, with the driver on two of them. Single runs of 7 or 8 s after 3 s of warm-up, from fresh starts and in turn. **One setting varied by up to half between runs.**
"Now" is the controller without the tightening, unless marked, and without the backlog or the refusal of searches that have waited. Each cell is good a second, then the slowest reply in ms.

| nodes and cores | 1× | earlier at 2× | now at 2× | earlier at 4× | now at 4× |
| --- | --: | --- | --- | --- | --- |
| 8 on 2 | 940 | 1,417, 1,035; 965, 1,280 | 1,311, 811 | 1,576, 1,176; 2,063, 979 | 1,885, 859 |
| 64 on 4, tightened | 700 | not run | 773, 984 | not run | 1,105, 952 |
| 65 on 4 | 850 | 1,148, 1,054; 1,149, 1,009 | 1,069, 1,200; 1,208, 943 | 1,078, 1,824 | 1,368, 1,311; 1,779, 1,020 |
| 65 on 4, a slower machine | 850 | not run | 1,218, 898; 883, 1,305 | not run | 1,552, 1,145; 713, 2,204 |
| 200 on 6 | 750 | 754, 1,525; 439, 3,613 | 1,164, 1,153; 789, 1,714 | 483, 4,218; 410, 5,032 | 1,281, 2,610; 918, 2,017 |
| 65 on 4, a storm | 800 | 424, 1,324; 752, 1,257; 529, 1,226 | 575, 1,323; 977, 1,083 | 407, 1,144; 515, 1,297; 562, 1,010 | 572, 818; 609, 737 |
| 90 on three machines, one with a single core | 700 | not run | 981, 1,106 | not run | 1,679, 1,211 |

At 0.7× from 4 s afterwards, these runs were 99.6% good or better, but for one of 88% on 200 nodes. Leases were not watched.

**Still open.** Some replies are late in most real overloads. A storm on shared cores keeps about 75% of its peak at 4×: every search needs the same two or three members, and refusals elsewhere take
their cores. Opening manifests was 16% of all CPU there. Refusing before that gained nothing that we could see, since it also refuses searches that need nobody.
The driver keeps at most 256 connections to a node, and held writes sometimes left it none.

## Greedy searches

`experiments/admission/greedy.py` sends searches of 1,000 words by relevance with a deadline of 10 s, beside 550 cheap ones. Eight nodes on four cores, two million records.

| greedy | earlier: good, p99, CPU | now |
| --- | --- | --- |
| 7 that hang up | 65, 749 ms, 43 s | 550, 13 to 44 ms, 2.6 s |
| 7 that stay | 66, 739 ms | 550, 109 to 186 ms |
| 70 that hang up | 65, 730 ms, 43 s | 479 to 522, 180 to 631 ms, 4 to 6 s |
| 70 that stay | 61, 694 ms | 520 to 525, 97 to 236 ms |

- A long ask cannot be suspended, so one that finds no place is begun again later. That wastes at most a slice. Borrowing two threads beside long asks took the cheap ones' median from 40 ms to 6.
- With 70, the first second is a real overload: each is planned, weighed and given its slice at every member. A slice of 1 ms for a member's further asks gained nothing that we could measure.
- A client that has left looks like one that has closed its sending half. We weighed `100 Continue`, which a plain client may take for its reply, and urgent data, which middleboxes
  turn into ordinary data. Sending the reply's first byte early is invisible.
