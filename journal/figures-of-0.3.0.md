# The figures of release 0.3.0

**Status: a record** of the runs that the manual gave for 0.3.0 and the commits before it. The code has since been redesigned. [Performance](../docs/performance.md) has the current figures.

An answer is **good** if it is complete and back within 750 ms of the moment it was due. A rate **passes** if 99% of the
answers are good, 99% of the writes are acknowledged, and none of the answers checked against a scan is wrong.
The traffic is `field`, which [tidebench](../docs/tidebench.md) describes. Five records are written for each search.

Unless stated, a figure is one run on a 32-core virtual AMD EPYC with 128 GiB, with a seed that nothing was tuned on.

## What its last fixes cost

The other figures on this page are from commit 3b1e79d or earlier. That commit and 28c319d took turns, three times each, with 200 nodes and 2 million records:
`tidebench run --rate 1500 --duration 20s --seed 7`. Every run passed. Each cell is the median, and then the range.

| | 3b1e79d | 28c319d |
| --- | --- | --- |
| ms of CPU for a search with its writes | 4.7 (4.6 to 4.8) | 6.3 (6.2 to 6.6) |
| ms for a write, p50 | 3.7 (3.6 to 3.8) | 3.8 (3.8 to 4.3) |
| ms for a write, p99 | 25 (25 to 25) | 12 (12 to 13) |
| writes refused because another to the same record overlapped them | 2 (2 to 3) | 2 (0 to 2) |

So expect lower passing rates than those below. [journal/bugs](bugs) gives each fix's own cost.

## 1,000 nodes on one machine

**The target, 2,000 searches a second for ten minutes at 100 million records, is missed.** None of 16,899 checked answers was wrong. [Every run](rate.md).

```sh
taskset -c 0-29 tidewater cluster up --dir net --nodes 1000
tidebench load --dir net --records 100000000 --seed 3319
tidebench run --dir net --rate 1350 --duration 10m
```

| 100 million records (3e203ea) | |
| --- | --- |
| Highest passing rate, for 10 s | 1,350 a second, with p50 17 and p99 154 ms. On another host of the same kind, a4d9fe5 passed 1,650 |
| 1,350 a second for ten minutes | **Fails**: 96.6% good, and about 90% in the last three minutes, with p50 20 and p99 307 ms. No lower rate was tried |
| Cores and memory in those minutes | 27 cores, and 77 MiB a process. That leaves 42 GB of page cache for about 60 GB of files |
| 10,000 written records a second, alone | **10.5 and 11.7 cores**, against a target of 9 |
| Without the [tuning](one-machine.md) of `cluster up` | 900 a second fails, at 91% good. No lower rate was tried |

Each overload lasts 10 s, and the passing rate follows at once. With 28 cores for the nodes, the driver has the other four. No sampled node saw a member go silent.

| Offered a second (3e203ea) | Good a second, and their share of the peak (target 90%) | Replies after 850 ms | Writes acknowledged | Good in the next 10 s |
| --- | --- | --: | --: | --- |
| 2,700, on 30 cores | 1,707, 110% | 1 | 26% | 99.96% of 1,350 |
| 2,700, on 28 | 1,400, 90% | 0 | 26% | 93% of 1,500, and 99% from the sixth second |
| 5,400, on 28 | 1,942, 126% | 8 | 9% | 98% of 1,500 |
| A storm on one coast, on 28: 2,000 | **619, 60%** | 1 | 36% | 99.7% of 1,000 |
| The same: 4,000 | **498, 48%** | 13 | 10% | 99.8% of 1,000 |

| 50 million records, three turns each in alternation, with trials of 10 s | 0.2.0 | a459b3a |
| --- | --: | --: |
| Highest passing rate | 1,200, 1,200, 1,350 | 2,400, 2,200, 2,200 |
| Requests a search at that rate | 123 to 125 | 24 to 26 |

## Requests, and nodes that are down

1,000 nodes with 100 million records (seed 5807) and no mirrors, on five virtual machines of 8 cores, with the driver on a sixth. The machines tunnel their traffic,
which adds bursts of delay: the median search takes 20 to 40 ms. None of 61,670 checked answers was wrong. Figures in bold miss their target. [Method, and every run](rate.md#requests-and-20-draws-on-six-machines).

| Beside 9,000 to 10,000 written records a second | After 10 minutes of them (6e2e659) | After 21, and a restart (a459b3a) | Target |
| --- | --: | --: | --: |
| Requests a search; with no count | 34; 27 | 40; 33 | 45; 36 |
| Asks with no count: a subject in a bay | 10 | 12 | 20 |
| A place name and a subject | **152** | **172** | 100 |
| The latest records | 30 | **94** | 50 |
| Complete, at 200 searches a second | 99.3% | **96.5%** | 99% |
| Filters that a node receives, KB/s | **41** | **47** | 40 |
| Gossip that a node sends, KB/s: mean; most | 107; 147 | 112; 145 | 150 |
| A quiet node's write shows, p99: by a new word; first in the order | 0.16; 0.5 s | | 2 s |
| A busy node's | | 10.7; 9.6 s | 12 s |

**Three sites** 80 to 200 ms apart (17d1431), at 100 searches a second beside those writes, within two minutes of a restart: **75 requests** a search (target 48),
p50 223 and p99 502 ms (300 and 600), and **96.8%** complete.

| 2% killed or paused past the lease, 20 draws (a459b3a) | Measured | Target |
| --- | --: | --: |
| Complete | 75% | 60% |
| Its ratio to the [ideal](../docs/tidebench.md#nodes-down) | 1.27 | 0.95 |
| Rare words with no area, complete | 88% | 85% |
| Writes to running nodes: acknowledged | **99.84%** | 99.9% |
| Their p50, against 14 ms with none down | 14 ms | One round trip more |
| Late replies in the 2 s after a node wakes | 0 of 4,000 | 0 |
| The same after it starts, [on one machine](waking.md#a-node-that-starts-among-1000) at aa6f240: with a core; with under half of one | 0 of 400; **153 of 1,600**, up to 2.2 s | 0 |

Nineteen draws were 69 to 87% complete. **In one, no search was:** a node was down together with three of its six [witnesses](../docs/pledges.md#quorums), so nothing ruled it out.
With 2% down at random, about one draw in 400 has such a node.

## Mirrors

Virtual machines of 8 cores in three sites 80, 140 and 200 ms apart, with each mirror in the site after its node's. They differ in speed by up to a half, and tunnel their traffic.
The drivers send 100 `field` searches a second with their writes, and count from 2 s after each fault. None of 11,415 checked answers was wrong. [Every run](mirrors-across-sites.md).

| 200 archives with 2 million records, all mirrored, on three machines | |
| --- | --- |
| Complete with 2% of the nodes and mirrors killed or paused, six draws | 100% in each |
| p99 meanwhile | 321 to 369 ms, against 290 with none down |
| Writes refused because a mirror was down | 315 of 15,904 |
| A write, p50 | 350 ms |
| The busiest machine's share of its archive's asks, in a storm of 400 a second on one coast | 55% |
| Hedged asks with no fault | 8 of 192,373 |

| 1,000 archives with 10 million records, on six machines | No mirrors | The largest tenth mirrored |
| --- | --- | --- |
| Complete with 2% down, the same four draws | 87% (86 to 88) | 90% (88 to 92) |
| Complete with none down, a minute after a load or a restart | 97% | 96% |

| One node and its mirror | |
| --- | --- |
| Filling a mirror 80 ms away with 100 million records (19.6 GB) from a cold disk, beside 1,000 records a second, all acknowledged | 190 s, or 103 MB/s. Plain TCP carries 106 to 123 on sixteen connections, and 30 on one |
| A bulk load with four requests in flight, both on one machine | 125,000 records a second, against 154,000 with no mirror. At 80 ms it is 52,000, or 91,000 with sixteen |
| From a mirror's start to the next acknowledged write | Under 0.5 s, or up to 3 s if it was down for less than that |

## One large node

`field` records and searches, by [`bench/one-node.sh`](../docs/tidebench.md#one-large-node) with `fill`, once the node has [cut its segments](../docs/how-it-works.md#merges-and-repartitioning). Trials last 10 to 20 s, and none of 494 checked answers was wrong.
The table is of release 0.3.0. In segment format 5, 13 million records take 1.9 GB, and 26 µs of the node's CPU each by `tidebench load`; [the journal](segment-5.md) compares the two.
The first two columns are from a quiet machine of 8 cores. The third shared its cores with other work, at a load of 50 to 110 on 32.

| One node, in 4 GiB on 4 cores, beside 1,000 writes a second | 15 million | 50 million | 150 million |
| --- | --: | --: | --: |
| Segments, and their size | 4, 3.0 GB | 12, 9.8 GB | 36, 30 GB |
| CPU of the cuts | 4 min | 15 min | About 75 min, part of it estimated |
| Ready and narrow after a cold start, with an empty log | 0.38 s | 0.50 s | |
| The same after writes | | 1.5 s | 1.6 to 2.6 s |
| Asks a second at the highest rate that passed | 2,153 of 2,500 searches | 1,887 of 2,000 | 878 and 857 of 900 |
| Its p50 and p99, and cores | 1.2 and 11 ms, 2.5 | 26 and 693 ms, 3.8 | 7 to 17 and 360 to 510 ms, 3.3 |
| The next rate: asks a second, and the share good | None was tried | None was tried | 990 of 1,060, 96% |
| Counting a phrase of common words, from the disk | 0.14 s on 2.3 cores | 0.44 s on 3.4 | 1.0 s on 3.8 |
| A backup at 1,200 searches a second, and the share good meanwhile | 4.7 s, 100% | 24 s, 99.7% | Not run |
| Anonymous memory at the passing rate | 204 MiB | 375 MiB | 400 MiB |

**150 million records fall about an eighth short of 1,000 asks a second.** What fails first is the few searches that need thousands of pages from the disk: counts in the busiest bays, and searches of a past date there.
For the first 20 to 30 s after a cold start at 700 to 900 a second, 97 to 99% are good, and all writes are acknowledged.
The [journal](cuts.md) has the details. The costs of [750 segments](largest-node.md) were imitated by links to one, with no cuts. Each figure is the median of three runs:

| | 12 segments | 750 |
| --- | --: | --: |
| Single writes a second, from one writer | 6,280 | 3,790 |
| Bulk records a second, from one writer | 59,500 | 22,800 |
| An absent word after a disk read | 0.006 ms | 0.54 ms |
| Opening with a tenth deleted | 0.01 s, 6 MiB | 1.1 s, 383 MiB |

## Small alliances past capacity

500,000 records, and a leap from no load for 7 s. The driver has four cores of its own. The virtual machines' speed varied by up to twice, so a range is two runs,
and the multiples are rough. No answers were checked. [Every run](small-overloads.md#the-result).

| Nodes | Passes, about | Twice that: good a second | Later than 850 ms | Four times: good a second | Later than 850 ms |
| --- | --: | --: | --: | --: | --: |
| 1 on 2 cores | 2,160 | 2,310 to 4,170 | 0 | **1,290** to 4,070 | 0 to **30%** |
| 8 on 2 cores | 1,450 | 2,370 to 2,520 | 0 | 2,510 to 3,000 | **0.8 to 2.8%** |
| 64 on 4 cores | 840 | 1,440 to 1,510 | 0 | 1,090 to 1,570 | **0.05 to 0.4%** |
| 65 on 4 cores | 840 | 1,420 | **0.02%** | 1,760 | 0 |
| 65 on 4 cores, a storm on one coast | 1,200 | 1,270 to 1,290 | 0 | Not run | |

More is good than passes because cheap searches go first. At twice the rate 4 to 46% of the writes are acknowledged, and at four times 2 to 6%.
From 4 s afterwards, 0.7 times the rate was normal, but for the slower run of one node, which still refused a fifth of its writes.

## Greedy clients

`bench/greedy.py` sends 100 cheap searches a second beside clients that are greedy but legal, and with `--times 10` beside ten times as many.
Four nodes of two threads share 4 cores of a VM with the clients; alone, the searches' p99 is 6 ms. Each figure is one run, unless it gives a range.
The first row at ten times is from 1cdc779, and the others from just before it changed admission.
Memory is the most anonymous memory of any node, against a [target](../docs/operating.md#memory) of 768 MiB. Every cheap search was right and complete, except where it says otherwise.

| Beside | p99, ms | MiB | Ten times: p99, ms | MiB | What the greedy get |
| --- | --: | --: | --: | --: | --- |
| A client asking for 1,000 records of 50 KB, with `fields=id` | 20 | 140 | 42 | 207 | Every page |
| 40 clients that never read such a page | 12 | 467 | 17 | 559 | Cut off; a prompt reader gets it |
| 4 clients asking for 14 records of 4 MiB | 32 | 151 | 58-73 | 182 | Every page; of 40 clients' pages, 27% |
| A bulk of 64 MiB | 42 | 467 | 70 | 744 | All are written |
| 3 stalled uploads | 28 | 116 | 29 | 126 | Other bulks all pass |
| 3 stalled search bodies | 9 | 93 | 11-15 | 246 | Other large searches all pass |
| 100 stalled heads of 1 MB | 20 | 227 | 33 | 445 | Other large searches all pass |
| An export of 400,000 records | 8 | 110 | 59 | 101 | 8 s, and 30 for ten. Deletes of other records take at most 0.07 s |
| An export of 844,000 by relevance | 8 | 65 | 78-84 | 139 | 25 s, and 125 for ten |

`experiments/admission/greedy.py` sends 550 cheap searches beside searches of 1,000 words by relevance whose clients wait for 10 s, to eight nodes with two million records on those cores.
Beside seven, all are good with a p99 of 22 ms. Beside 70, in two runs, all and **546** were good, with a p99 of 86 and **148 ms**.

## Against OpenSearch 3.5

**One node passes 3.5 times the rate of a tuned OpenSearch node, and 30 nodes pass 0.85 times that of one index of all their records.** The aims are 5 and 3.

These are 3 million `field` records with the mix's writes, at 89edb8a. Each case had a virtual AMD EPYC to itself, with 6 cores for the servers and 2 for the driver.
The sides took three turns in alternation, with trials of 40 s that start from the loaded records. In each turn a tenth more failed. None of 9,093 checked answers was wrong.
OpenSearch refreshes every 20 s. [Tuning, every trial and caveats](opensearch.md).

```sh
export SERVER_CPUS=0-5 DRIVER_CPUS=6-7 SEED=4211
bench/opensearch.sh load one 1 3000000 && bench/opensearch.sh run one 1 3
bench/opensearch.sh load all 30 3000000 && bench/opensearch.sh run all 30 3
```

| | OpenSearch, one index | Tidewater |
| --- | --: | --: |
| One archive: highest passing rate | 1,681, 1,528, 1,680 | 5,800, 5,800, 5,800 |
| 30 archives: highest passing rate | 2,662, 2,662, 2,420 | 1,877, 2,270, 2,270 |
| One archive: durable records per CPU second, merges included | 8,790 | 23,288 |
| 30 archives: the same | 7,735 | 17,637 |
| One archive: bytes a record, OpenSearch fully merged | 320 | 214 |
| 30 archives: bytes a record | 380 | 672, of which 355 are the others' filters |

### Against 0.2.0

Both ran at once on those 6 cores, since runs in turn differ by a tenth. The aim is at most a tenth more CPU, and only the first row meets it.
The rest goes to summaries, witnessed writes, and the filters that each member of a small alliance fetches from all the others. [Profiles](cost-of-writes.md).

| | 0.2.0 | 89edb8a | CPU |
| --- | --: | --: | --: |
| Loading 3 million `field` records into one node: records per CPU second | 22,986, 24,177 | 21,582, 22,792 | 6% more |
| The same into 30 nodes | 21,976 | 17,369 | 27% more |
| Loading 2 million `standard` records into 80 nodes | 17,337 | 10,883 | 59% more |
| The `standard` mix there, 200 a second: ms of CPU for a search with its writes | 3.86, 3.27 | 5.25, 4.38 | 35% more |

## Syncs and deletes

Seconds, with the CPU seconds of the node in brackets. Each is the median of three runs on a made-up table of 260 bytes a row,
with the command and one node on 4 cores each of a busy 32-core Linux machine.

| rows | first import | again, unchanged | `--sync`, 1% edited and 1% gone | `delete --source` |
| --- | --- | --- | --- | --- |
| 500 | 0.06 (0.04) | 0.05 (0.01) | 0.05 (0.02) | 0.03 (0.03) |
| 100,000 | 1.0 (3.5) | 0.6 (1.6) | 0.9 (1.9) | 2.0 (2.0) |
| 500,000 | 3.9 (14.4) | 2.3 (7.9) | 4.4 (10.3) | 6.8 (8.5) |

These leave out the first reading of the file, the sync's wait for a file that was just written, and the saving of what it deletes, about 1 s for 100,000 records.

## Imports and exports

Each figure is one run on made-up tables, with the command and one node sharing 4 cores of a Linux VM. Peak memory is the command's, and includes the mapped file of ids.
The imports leave out the comparison, which takes about as long as `--print`. An import is bound by the node's indexing, which costs most for long text.

| job | records | file | time | CPU: command, node | peak memory |
| --- | --: | --: | --: | --: | --: |
| import CSV | 500 | 0.1 MB | 0.05 s | 0.04 s, 0.02 s | 30 MB |
| import CSV, 16 words a row | 300,000 | 49 MB | 5.7 s | 3.1 s, 16 s | 126 MB |
| import CSV, 86 words a row | 1,450,000 | 968 MB | 81 s | 23 s, 280 s | 167 MB |
| import CSV, short rows without ids | 2,000,000 | 78 MB | 17 s | 16 s, 47 s | 300 MB |
| `import --print` of CSV | 300,000 | 49 MB | 1.4 s | 3.6 s | 110 MB |
| the same, of gzip | 300,000 | 27 MB | 2.1 s | 4.5 s | 113 MB |
| the same, of `.xlsx` | 300,000 | 35 MB | 4.2 s | 6.2 s | 146 MB |
| export GeoJSON | 300,000 | 285 MB | 6.6 s | 5.4 s, 5.7 s | 40 MB |
| export CSV | 300,000 | 93 MB | 8.9 s | 8.2 s, 3.9 s | 40 MB |
| export Parquet | 300,000 | 44 MB | 12 s | 12 s, 3.6 s | 160 MB |

A workbook of 500 rows, or an export of as many, takes under 0.1 s.
