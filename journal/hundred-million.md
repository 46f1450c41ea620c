# Ten minutes at 100 million records, and the rate on `holdout`

**Status: a record** of the code of its time.

**Both targets are missed.** No rate that we tried passes at 100 million records, which do not fit in the memory of one machine. On `holdout` the rate is 2.25 times that of 0.3.0, and the target is three.

Unless stated, 1,000 nodes had 30 cores of a virtual EPYC with 128 GiB, a new one for each table.

## `holdout`: 2.25 times

0.3.0 and a58b193f, less a small change to links, took turns, with 20 million records of seed 8893: `bench/field.sh --mix holdout --soak 30 --find R --seconds 8`, from 400 and from 900.
Nothing was tuned to this mix. None of 8,409 checked answers was wrong. The script now waits, on both sides, for links that are down as well as for cold ones.

| | Highest passing rate | Good there | The next rate up, and good there | CPU a search | Requests a search, at the first rate | Load |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 400, 600, 600 | 99.5, 99.2, 99.3% | 450: 98.8%; 675: 97.7, 97.9% | 38 to 48 ms | 42 to 44 | 109 s |
| New | 1,350, 1,350, 1,125 | 99.4, 99.9, 99.8% | 1,519: 93.1, 91.5%; 1,238: 97.9% | 19 to 22 ms | 38 to 40 | 102 s |

By turn that is 3.4, 2.25 and 1.9 times. Asks with no count fell from 32 to 20 a search, but probes rose from 7 to 16.

## 100 million records

The new code ran alone, on `field` with seed 7529. `experiments/crowd/watch.sh` read the machine and 50 nodes about once a minute.

### The first try: e8f8de0b

| In this order | Result |
| --- | --- |
| The load | 303 s |
| 3,000, 2,500 and 2,000 a second, for 12 s each | 0, 16 and 47% good. The driver itself sent up to 3.8 s late |
| 2,000 a second with 2% killed, three draws | 55, 50 and 52% complete, with 11, 328 and 3,833 late replies. 3% of the writes were acknowledged |
| Ten minutes at 2,000, three times, each after a restart | Each failed even its warm-up at 1,000. Our limit of 860 s, which included the restart, ended each before its report |

None of 11,110 checked answers was wrong.

**The memory is full.** The processes took 72 GB, and left 52 to cache 42 GB of kept layers and 17 of segments, beside the nodes' own tiers.
There were 11,000 to 18,000 major faults a second. A node of a crowd has one thread, so each fault stops all its work, and admission takes the wait for overload.
That is our reading. We had no machine with more memory to prove it on.

The overload then feeds itself. In two of the long runs the processes grew to 81 and 89 GB, and the kernel took half of the CPU.
In the other, the planner's `account` took a tenth. It judged the manifest of each silent member to fill in `stale`, even for a search that it refused. It [no longer does](bugs/overload-outlasted-its-cause.md).

### The second try: two guesses, and no gain shown

Kept layers were mapped with the kernel's read-ahead, which is 8 MB on our like machines. So we guessed that each miss pushed out thousands of useful pages, and mapped them for scattered reads, as segments are.
We also stopped [mending huge pages](crowd.md#what-each-change-gains) while under a sixteenth of the memory is unused. Both are in a58b193f, beside other changes to links and layers. Neither was measured by itself.

| In this order, with no restart | Result |
| --- | --- |
| The load | 274 s |
| 1,000, 1,500 and 2,000 a second, for 12 to 15 s each | 95, 47 and 12% good |
| **1,200 a second for ten minutes** | **55% good**, p50 38 and p99 546 ms, 2,910 late replies, and 52% of the writes acknowledged |
| Good a second, in each of those minutes | 199, 264, 879, 1,178, 740, 872, 443, 487, 830, 730 |
| 1,200 a second with 2% killed, one draw | 61% complete, with 36 late replies |

None of 791 checked answers was wrong. Of the refusals, 43,306 were for `recovering`, though we had stopped no node. We did not find why.

**Faults rose, to 32,000 to 47,000 a second,** of about 4.5 KB each. The kernel took 7 to 10 cores, and 3 or 4 waited for the disk.
So read-ahead was not the cause, and it may have been helping. The two tries differ in host and in the order of their trials, so they do not settle that. A pair in turns should. We reverted the mapping.

This is worse than [3e203ea](rate.md), which had 96.6% good over ten minutes at 1,350 a second. Kept layers then took about 28 GB. We did not run 0.3.0 at this size.

A member received 28 to 32 KB/s of gossip and 11 to 16 of layers. Only about half of 6,000 records a second were being written, so that does not show the target of 50 KB/s beside 10,000.
Requests rose from 23 to 27 a search, but refusals distort that too.

**Our mistake** was to spend 58 minutes on the first try without a short trial at this size. No time was left for ten minutes at a size that fits, such as 50 million.
To fit 100 million, the layers or the heaps must shrink by 10 to 15 GB. One machine holds all eight copies of each layer, which no real alliance would ask of it.

## Loading: the regression did not recur

One load of 20 million records [took 154 s](crowd.md), against 116 for 0.3.0. Two later pairs took [118 against 111](versions-and-survey.md), and 102 against 109. We changed nothing for it, and do not know the first one's cause.
All were of 11 archives at a time. All 1,000 at once were not run.

260 nodes on three cores of a busy machine loaded 1.5 million records in 84 s, against 101 for 0.3.0. But they took 293 s to start, against 167. That is one run each, under unequal outside load.

## OpenSearch: no usable figure

`bench/opensearch.sh` ran 30 archives with a million records, on two cores of a machine whose load average reached 300. We stopped it in the third round, and did not run one node.
One index passed 750 and 681 a second. Thirty nodes of e8f8de0b failed every rate from 1,000 down to 314, and passed 285. None of our 4,170 checked answers was wrong; one of OpenSearch's 1,722 lacked a record.

That is 0.4 times, against [0.85 on six quiet cores](opensearch.md) with earlier code, and a target of 1.5. In a profile at 300 a second, the witnesses' work took 13% of the cores, gossip and layers 15%, and answering 7%.
So a next try could space the rounds of witnessing in small alliances too.
