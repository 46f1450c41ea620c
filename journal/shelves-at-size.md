# What grows with the archive at its head

**Status: current,** but for large folds, in which [the shelves now make the tiers](making-tiers.md).

[Shelves](shelves.md) had run with 8 million records. To see what 3 billion would need, we built four of that archive's 740 segments, and ran 64 shelves with 16 million.
All local figures are single runs on four cores of a very busy virtual machine, which lost up to 12% of their time to others.

| One full segment of the 3 billion | |
| --- | --- |
| Its file | 585 MB |
| Its entries, for a fold | 61 to 114 MB, with 3.6 to 7.0 million keys. Deriving them took 38 to 49 s, half of it in cache misses |
| Joining the entries of four | 2.5 s. They shrink by 22% |
| A tier of those | 2.4 s, and 5.3 bytes a record |
| Its sketch | 1.5 to 2.0 MB |

## The fold after a load

The head fetched 60 GB of entries, a segment at a time, and merged and built on one core: about 15 minutes, and the transfers (est.).

| Option | |
| --- | --- |
| Thin entries for shelved records: keys, with no spans or visits | At 60 billion most records are on shelves, and their archives would be asked for every word in every bay. Keys are most of the work anyway |
| Shelves build the tiers | A tier takes six shelves' records, so they would shuffle among themselves, and keep state between requests |
| **Each shelf joins its own entries, and the head works on several slices at once** | Taken. All shelves derive at the same time, on all cores while they get no searches. The head fetches four runs ahead |

**Wrong guess: joining would more than halve the bytes.** Common words are a small part. Labels, their prefixes and the keys of ids are nearly all different.

Folds also began with a load's first segment. A tier's pages are no finer than those of the tier below, so a small bottom tier would have spoilt all above it.
A load now names its size, and folds, merges and moves wait for it. Without that, half of the first copies among 64 shelves were moved during the load, since a shelf that is slow looks empty.

## Sketches

Bounds are eight boxes with times, and know no words. Worse, about 600 of 3 billion footprints are as wide as an ocean, and misplaced records lie in every famous bay. So many segments truly have something in any place, but seldom with the word.

A sketch has a box for each small square, a filter of all terms, and in the same filter the terms of each square that has few docs. It is derived on request and never stored, so no format changed, and a missing one only costs calls.
The head's own tiers could not serve: one tier has about 60 segments.

| Calls an ask, 64 shelves | Bounds alone, 4 million | With sketches, 16 million |
| --- | --: | --: |
| `rare` | 64 | 2.6 |
| `subject`, `pan`, `area`, `sea` | 5 or 6 | 2.5 to 3.4 |
| `place`, `known`, `pair`, `quote` | | 45 to 52 |
| `prefix` | | 68 |
| The mix, with the writes' look-ups | 18.5 | 10.5 |

The first wave also fell from two shelves to one, which was not measured apart. The third row needs the newest segment of every region, or every segment. Keys for prefixes would add 60% to a sketch, to spare a sixth of the calls (est.).

So the calls of a wide wave, and their replies, may wait 6 ms for others to the same shelf. That bounds their packets at 170 a second for each shelf, whatever the rate. What that gains was not measured apart.
A wide wave with no floor brought ten bodies from each shelf. Now only the shelf with the best segment sends any.

## Cuts that a load does not need

The head works regions out from 32 marks of each segment, and the load from 8,192. Where they split one region differently, all its slices of time seem to overlap, and would be written again. This was found by reading.
A segment is now a candidate only if two others share both its regions and its times.

**That was not enough.** The real load was followed by cuts for over ten minutes. A model of the 735 segments showed none, until it left the docs with no footprint with their bays, as the load does.
They are 1%, and count as lying at 0°, 0°. So an outer mark often fell far away, and the model then made 12 to 36 cuts. Passing over two marks at each end leaves 0 or 1.

## Slow and dead shelves

A shelf that owed a reply for 30 ms counted as silent, even if it was only at one long count. Its work was then doubled for free. Now it is pinged first, through its queue, so that hung workers still show.
Among 8 shelves at 515 asks a second, one was paused in the middle of the run. All 9,117 searches were complete, the slowest page took 83 ms, and none of 2,009 checked answers was wrong.

## On 66 machines

3 billion `field` records of seed 6619, in 735 segments on 64 shelves of four cores, with a head of eight. This was one run, **before** the cures below.

| | |
| --- | --- |
| Built, copied and adopted | In 8 minutes |
| The fold | Failed after 12 minutes: those cuts had dropped files that it had yet to read. All searches ran beside the second, so no absent word was ruled out |
| 2,548 asks a second | 94.8% good, p50 34 ms, p99 418 ms. 11.5 calls an ask, with ids that make every write call all shelves |
| 2,300 a second | Most seconds had 96 to 100% good and a p99 of 85 to 420 ms. Destroying a shelf cost nothing at once. **The head twice stood still for 7 s** |
| Answers checked | None wrong of 432 |
| CPU | The head was 80% busy, and the median shelf 16%. Of the head's process, the fold took 35% and ruling segments out 11% |

The head had 3.7 GB of runs on its heap, in pieces of 750 MB, and lay at its soft limit. Its collector had taken 190 s of CPU, for a heap with few pointers. We take that for the cause of the stalls, but did not reproduce them.

- Runs, and the slices of their merge, now go straight to scratch files.
- A fold does without two workers for each core that the rest of the process uses. So a busy head gives it one.
- It holds its files on the shelves, as a backup does. If shelves fail, it waits as long as it has already worked. One that still fails starts again from nothing.
- Each probe of a sketch's filter was a cache miss, so they are prefetched. The gain was not measured.

## On 66 machines again, with those cures

The same sizes of machines, with build 94464a75 and corpus seed 4177. The cluster took 130 core-hours.
All records were on shelves after 6 minutes, and the fold ended after 12.3. The head then held 4.9 GB of summaries on its disk, and had held at least 8.9 on the way.

| Seed | Seconds | Asks a second | Good | Pages: p50, p99 ms | Counts | Checked, wrong | Circumstance |
| --: | --: | --: | --: | --- | --- | --- | --- |
| 401 | 45 | 2,043 | 100.00% | 25, 117 | 30, 112 | | The head lost 21% of its time to its host, and was profiled for 10 s |
| 402 | 100 | 2,035 | 100.00% | 13, 71 | 17, 63 | 416, 0 | It lost 7%. The shelf with the most calls was destroyed at 51 s, and no second after that had a p99 over 95 ms |

All 500 written records a second were acknowledged. The head used 2.8 cores and 1.4 GiB of heap, and sent 240 Mbit/s. The median shelf was 11% busy.
**The gain is mostly that the fold had ended,** so these runs do not show searches beside a first fold at this size. Nor did we wait for the lost copies to be made again.

## Doubling the shelves

The target has 150 million records and 16 cores of shelves. We had room for 20 million and four cores in all, so this is an **emulation**: each shelf acts as one core that is 32 times slower (`experiments/shelves`).
Queues, the choice of copies and hedges are real. Each rate ran once for 12 s, with writes and a deadline of 3 s, and no answer was checked.

| Searches a second | 2 shelves | 4 | 8 | Gain |
| --- | --: | --: | --: | --- |
| The most goodput, in overload | 169 | 321 | 586 | 1.9, 1.8 |
| The highest rate that passed | 140 | 280, though 200 failed | 320 | 2.0, **1.1** |

So capacity grows as it should, and the passing rate does not yet. With 8 shelves, 480 failed with its full goodput, which points to writes. Each of those needs every shelf, and waits in the queue of the busiest. We did not confirm that.

An earlier figure of 1.3 compared the CPU of shelves that were mostly idle. In such a profile, over half is waking up and system calls.

## Archives without shelves

In a profile of such a node, under searches and writes, functions that concern shelves had 0.2% of the CPU, which was one sample. The 2% that was once measured between two programs was not measured again.
