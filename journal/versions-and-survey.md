# The fixed cost of versions, and the rate on other traffic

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
