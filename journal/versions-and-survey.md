# The fixed cost of versions, and the rate on other traffic

**Status: a record** of the code of its time.

## The problem

Among 1,000 nodes on 30 cores, [about 9 cores do not depend on the rate](crowd.md). We looked for a way to cut them with no change of format, timing or promise. **We found none that was worth its code.**

## Where it goes

300 nodes on 8 cores of a busy machine, at 300 searches and 1,500 written records a second. They were still recovering from an overload of writes, and from a restart two minutes before.
Shares are of the CPU of 150 of them, from one `perf` profile of 18 s.

| | Share | Of which |
| --- | --: | --- |
| Receiving frames | 9.8% | RSA 2.2; Ed25519 1.6, since some had no RSA key yet; assembling 2.6 |
| Receiving offers of layers | 5.4% | Opening them 3.4; receipts 0.9 |
| The keeper's ticks | 3.0% | Following new lists of layers 0.8 |
| Sending frames | 2.8% | |
| Making and signing a node's own versions | 2.4% | |
| Go's scheduler, for all wake-ups | 11.8% | |

## Prefetching: about half a percent

`experiments/crowd/prefetch.patch` reads ahead in a frame or an offer, and prefetches in steps what the next eight versions or layers will need.
Half of the nodes had it, and then the other half. Every member takes in the same versions, so the halves' samples can be compared. The first run was overloaded with writes, by our mistake: `tidebench run --writes` counts for each search, not each second.

| Samples, without; with | First run | Halves swapped |
| --- | --- | --- |
| Frames | 2,998; 2,849 | 2,691; 2,758 |
| RSA within those, which it does not change | 735; 733 | 613; 636 |
| Offers | 3,684; 3,599 | 1,479; 1,315 |
| Following lists | 334; 247 | 229; 207 |

That is 5% and 3% of those paths, and 0.4 to 0.7% of all CPU, for about 170 lines. It is not in the product. Frames are fuller among 1,000 nodes, where we did not try it.

**Wrong guess: a version's cost is mostly misses on the version before.** With those prefetched, `receiveVersion` took at most 8% less, and the prefetching took half of that back.

Read and not tried:

| | Why not |
| --- | --- |
| Opening a layer only when a probe needs it | A probe names many owners, so under load we expect nearly all to be opened anyway, while a search waits |
| Storing every level of a small layer's tree | Up to 0.8%, but a manifest lists each layer's stored size |
| Fewer frames and receipts | Frames already wait for rounds that use up the 12 s, and receipts are what keeps an owner from naming layers that nobody has |

## The rate on `survey`: 2.2 times

0.3.0 against 2f53ea66, in turns: 1,000 nodes on 30 cores of a virtual EPYC, 20 million records, seed 9341, `bench/field.sh --mix survey --soak 30 --find R --seconds 8`, from 450 and from 1,100.
None of 9,123 checked answers was wrong. **The target of three times is missed.**

| | Highest passing rate | Good there | The next rate up, and good there | CPU a search | Requests a search, at the first rate | Load |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 675, 760, 760 | 99.1, 99.8, 99.8% | 760: 98.5%; 844: 96.9, 98.5% | 32 to 36 ms | 44 to 46 | 111 s |
| 2f53ea66 | 1,650, 1,857, 1,650 | 99.6, 99.3, 99.8% | 1,857: 98.7%; 2,063: 98.2%; 1,857: 98.8% | 15 to 16 ms | 29 to 30 | 118 s |

That is 2.2 times by the medians, and 2.4, 2.4 and 2.2 by turn. The rates tried are about 12% apart. `survey` has [guided some tuning](long-lists.md), so it is not unseen traffic; `holdout` was not run.

**`ranked` fails first.** At 1,857 a second it had 79 to 90% good, `citation` 94 to 97%, `topic` 96 to 97%, and every other kind 98% or more. Refusals were for `budget` and `timeout`, with 27.8 cores busy.
The same three kinds fail first in 0.3.0. Asks with no count fell from 30 to 13 a search, but probes rose from 13 or 14 to 15.

**`unreachable`, with no node down.** No timed trial had any. Three searches had it in one of the new program's three soaks, which follow a restart of all nodes.
We summed the links that were down at 20 nodes, every 15 s. The peaks were 186, 1,060 and 795 of 19,980, and 247, 12 and 45 with 0.3.0. All were back by about 105 s after the start, and by 75 s with 0.3.0.
Our reading, not tested: handshakes time out while all nodes dial at once, and such a link now [waits up to 30 s](bugs/storm-of-dials.md) for its next dial. `field.sh` waits for cold links, but not for those that are down.
Those soaks, of about 300 searches, had 14, 44 and 12 refusals in all, and 0.3.0's had 9, 0 and 7. So **the first minute or two after a restart of all is worse than it was.**
