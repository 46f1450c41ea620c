# The figures of 0.2.0, on the standard corpus

**Status: a record** of the code of its time.

These were the published figures of a09e045. The standard corpus proved [too kind](field.md), and they have not been measured again.
Unless stated, each is one run on a 32-core virtual AMD EPYC with 128 GiB.

![Latency against load](latency.svg)

## 1,000 nodes on one machine

The nodes have 30 cores and the driver 2. The corpus and the searches are new: nothing was tuned on them.

```sh
taskset -c 0-29 tidewater cluster up --dir net --nodes 1000
tidebench load --dir net --corpus standard --records 100000000 --seed 7718204
taskset -c 30-31 tidebench run --dir net --rate 2000 --duration 10m
```

| 2,000 searches a second for ten minutes | |
| --- | --- |
| Good | 99.96%. The rest were broad searches, refused in moments of congestion |
| Wrong | 0 of 1,446 checked |
| Latency | p50 3.0 ms, p99 50 ms, and 691 ms at most. Planning takes about 150 µs at p50 |
| Nodes asked | 37 a search, and 1.43 for each that holds a match. A bay 16 for 2.7, a rare word 3.1 for 2.0 |
| CPU and anonymous memory | 20 cores; 61 MiB a process, and 74 at most, read each second |

For the runs below the machine was [about a fifth slower](one-machine.md#a-slower-hour): the same 2,000 took 23 to 24 cores.

| Searches a second, for 12 s (answers not checked) | 500 | 1,000 | 2,000 | 3,000 | 3,600 | 4,000 | 4,400 | 4,800 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Good | 100% | 100% | 99.9% | 99.6% | 94% | 92% | 86% | 86% |
| p50 ms | 2 | 2 | 12 | 22 | 64 | 77 | 63 | 66 |
| p99 ms | 39 | 39 | 147 | 245 | 697 | 594 | 658 | 604 |

| Other cases | |
| --- | --- |
| 3,000 a second for a minute | Passes with 99.2% good, p99 354 ms and 0 of 485 wrong |
| Overload: 9,000 a second on 27 cores, twice | 4,270 good a second, against 4,110 at 4,800 on 30 cores: the cheapest searches get through. A third of the writes get a 503, and the slowest reply takes 1.1 s. No sampled lease lapsed, and 2,000 passed 5 s later |
| Memory past capacity | 72 to 80 MiB at most, and 95 once just after a start |
| Heavy mix: 72 nodes asked for 61 that match | 2,000 a second passes, with p99 245 ms |
| Storm on one coast, about 100 nodes asked | 1,500 a second passes, with p99 70 ms on that coast. Other bays go from 26 to 43 ms. At 2,000 the cores are full: 51 to 86% good in four runs |
| 1,000 standard searches a second beside 250 of everything, twice | Bay searches 98.7 and 99.1% good, with p99 about 340 ms; 63 and 50% of the others refused |
| Start, with an empty page cache | Ready in 31 s; all links up 24 s later |
| Idle | 1.5 cores in all, and 13 KB/s a node |

On another corpus, at f430845: gossip at 2,000 a second is 68 KB/s a node, and each holds 9.8 MB of manifests and 12 MB of filters.
A new word is found at p99 in 0.2 s from a quiet node (5.8 s just after an overload), in 10.8 s from a busy one, and at once with `after`.

At 30 million records, on a machine of its own, the [highest passing rates](baseline.md) are 3,460, 3,840 and 3,460. The tag `baseline`, whose manifest is
one box and one Bloom filter, passed 430, 480 and 480 in turns with an earlier commit, which passed 4,260, 3,840 and 3,460.
The [profile](one-machine.md#where-the-cpu-goes) shows where the CPU goes.

## Separate machines

1,000 nodes and a billion records on 50 machines of 2 to 8 cores, in three sites 80 to 200 ms apart. [Method, commits and every run](separate-machines.md).

| Setting | Result |
| --- | --- |
| 2,000 searches a second | Passes in four runs of four, with p99 425 to 431 ms. 4,000 passes and 5,000 fails |
| With 2% of the nodes killed or paused, two runs | p99 is the deadline. Past the lease **55% and 26% of the answers are complete**. For bays that is 0.96 and 0.86 of an ideal planner's share |
| With a machine dead too, two runs | 20% and 21% are complete; for bays 0.83 and 0.82 of the ideal |
| In all twelve runs | None of 48,059 checked answers was wrong |
| Anonymous memory at 2,000 a second | 65 MiB at the median, and 125 at most |

## Other settings

The journal names the commit of each.

| Setting | Result |
| --- | --- |
| 50 nodes and the driver on 2 cores, 1 million records | 500 a second passes in six runs of six, with p99 18 to 43 ms. 800 passes in [three of them](one-machine.md#fifty-nodes-on-two-cores) |
| One node of 50 million `standard` records in memory on 2 cores, beside 1,000 writes a second | 2,000 a second passes in three runs of three, with p99 47 to 187 ms and 224 MiB. With the cores shared, it mostly fails |
| Its CPU for an ask, p50 and p99 | 0.17 and 1.5 ms; with a count 0.33 and 7.4 ms. At 5 million records: 0.05 and 0.3; 0.07 and 1.2. [More](engine.md#where-it-stands) |
| Its slowest searches, at the median | Counting a phrase of common words 0.8 s; a one-letter prefix 0.25 s; relevance for a common word 0.13 s |
| [Absent words](saturation.md) for which a big node is asked | 0.11% at 50 million records; at most 0.13% among 100 nodes of 5 million words |
| [A tight `max_fanout`](nodes-down.md#choosing-under-a-tight-max_fanout): 10 of 43 | The busiest node is in 64% of the searches, with a recall of 0.55. By size alone it would be 99% and 0.64 |

## Extrapolated

Nothing here was run. It follows from the costs above, at 5 and 50 million records and at 1,000 nodes.

| 60 billion records on 1,000 nodes | A mean node (60 million) | The largest (3 billion) |
| --- | --- | --- |
| Disk for records, at 223 bytes | 13 GB | 670 GB |
| Kept filters | 459 to 479 MB with every layer at its fullest, and 497 during a rebuild. No limit enforces that | The same |
| Anonymous memory | 0.3 GB | Up to 13 GB |
| CPU for an ask, p50 | 0.2 ms | About 2 ms, so several cores |
| CPU for a count, p99 | 9 ms | 0.2 to 0.8 s |
| A cold start with an empty log | 0.4 s | About 7 s |

The largest node breaks first: an ask costs CPU in every segment, so it needs many cores, and its counts over seas reach the deadline.
Next come prefixes, for which archives of that size are nearly always asked.

At 10,000 nodes, each would take 130 KB/s of gossip when idle and 700 KB/s with most archives writing, 100 MB for manifests,
90 MB and 10,000 descriptors for links, and 16 probes for a rare word. Gossip breaks first, since every version reaches every node.
