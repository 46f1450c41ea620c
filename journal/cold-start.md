# From a cold start to useful, and who gets a machine's memory

**Status: current,** but [near-lists](near-lists.md) changed which pages are expected, and how they are kept. It replaces the preload and the equal shares of [page-cache](page-cache.md).

## The problem

On [real machines](true-density.md) an ask took 17, 11 and 8.5 reads in the first three minutes. A large run has only three minutes to warm. Misses fill a cache at about 30 MB a second and use all of a disk's operations, while large reads give 125 with a sixth of them.
The preload read the terms in order, stopped whenever searches were behind, and its pages were the first to go, the likeliest first. And six processes of one machine had equal caches, though one shelf had six times the calls of another.

## What is worth reading

Misses by the part of the file, for asks 3,000 to 7,000 on [the shelf of 4.1 GB](page-cache.md#method), with 1,100 MiB and no preload:

| | MB | Reads an ask | For each 100 MB not held |
| --- | --: | --: | --: |
| Heads, tree, table and index of terms, filter of ids | 119 | 0.4 | 7 to 45 |
| Ticks | 54 | 0.2 | 1.8 |
| Pins | 109 | 0.6 | 1.3 |
| Blocks of terms, with lists under 8 KiB | 376 | 2.2 | 0.9 |
| Longer lists: docs; positions | 659; 561 | 1.6; 1.3 | 0.3 to 0.8; 0.1 to 0.6, but for the very longest |
| Pages with entries | 713 | 3.3 | 0.5 |
| Rows | 1,161 | 1.5 | 0.14 |

So the first two rows are *certain,* the next two *likely,* and the rest of the terms *possible*. A segment finds the likely terms from its index of blocks, when the cache first asks (`index/forecast.go`).
A likely page is used about once in 40,000 asks, which is too seldom for its uses to save it. So it moves from the small queue to the main one unused, if all such pages fit in three quarters of the cache.

## What each choice gains

Reads an ask, by `experiments/reads -model`, after the preload has ended. All but the first row include [promises](cold-rounds.md), which alone take a warm 7.0 to 6.2.

| | Asks 200 to 7,200 | 7,200 to 27,200 | 20,000 to 50,000 | In 500 MiB, 200 to 15,200 |
| --- | --: | --: | --: | --: |
| No preload | 12.9 | | 7.0 | 12.7 |
| The preload, whose pages go first | 9.0 | 5.2 | | 11.6 |
| Its batches straight to the main queue, with the gaps that they read across | 7.4 | 5.0 | | 12.0 |
| **Likely pages favoured** | **6.4** | 4.8 | 6.0 | 9.9 |
| The same, with runs of terms up to 32 KiB for 12, which do not all fit | 6.8 | | 6.0 | |

**A wrong guess:** that favouring would also help a warm cache. It moves reads from terms to long lists, and the sum stays.

- **Behind searches** the preload starts 1 MiB every 60 ms, up to four at a time, where it had stopped. With four processes on one capped disk, the second quarter minute had 78 and 93% in time, for 70 and 90.
- **While idle** it reads segments of 16 MiB or more that the kernel lacks: the likely parts while an eighth of memory is spare, and the possible ones while a third is. On one node that read 800 MiB of 1.9 GB with no search; what it gains in an alliance was not measured here.
  The rest of memory is left for a load that may be under way. Segments that the kernel holds are left alone, so a machine with enough memory copies nothing.

## Shares by need

A cache may hold four times what it leaves spare. That factor now rises with its reads, to 32 at 1,200 a second, so shares settle near equal reads for each byte. Processes still need no word between them.
Under 1 GiB it stays at four, since a larger one would leave too little for a heap that grows.

Four processes shared 4 GiB for 80 s, two with 400 asks a second and two with 50. The busy ones got 1,069 and 1,156 MiB, for 949 and 1,020, and all together read 5% less. That was one run, with a factor that had reached its limit of 16 in all four; we then made it rise more slowly.
With 150 and 40 asks a second in 4.4 GiB, the shares were then 1,260 and 620 MiB, for 1,030 and 690. If misses go inversely with size, the most to be had on the real machine above is a tenth.

Looking at the spare memory took 2% of a real machine's CPU, mostly to find that no cgroup had a limit. That is now asked at one look in 16. We did not time it again.

## What stands in the way

- From cold under full load, the first quarter minute still answers a third in time or fewer, at twice the planned rate. Six processes need 30 s of the disk for the likely parts.
- With a cache of a fifth of the files, the likely pages do not fit in three quarters of it, and are not favoured.
- Kept layers and tiers have no forecast. They made about an eighth of all reads on real machines.
- Entries are 11 bytes a record, but lie among rows and so take 25 in the cache.
- A segment holds at most 4 million records, so a directly built shelf cannot have fewer.
