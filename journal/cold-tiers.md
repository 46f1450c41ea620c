# Tiers and admission when memory is short

**Status: current,** but for scans and late replies, which [stalled-disk](stalled-disk.md) takes up.

With files of five times its memory, a node acknowledged no write. Its word filter was mapped, each miss read 8 MiB ahead, and writes took those faults under the publisher's lock, which the tick needs too.
Kept layers had the same fault at keepers. The aim was 99% of writes and searches at ten times, and no wait for the disk under such a lock.

## The design

Tiers and packs are read through the cache of pages. **A look-up never waits.** It notes the pages that it lacks and fails, and its caller, who knows what it holds, decides.

| Caller | On a miss |
| --- | --- |
| A write | It looks its keys up before the lock, in batches, for up to 50 ms. A key that is not found in time is listed as new, which is safe and costs a few bytes of the next version |
| A probe | It tries 128 claims, reads what all of them lack in one batch, and tries those again, until its deadline |
| A planner, under the view's lock | It sends for the pages and leaves the key open, as if it held no layer. If no other keeper is left, it probes itself |
| The signing of a version | It has no miss. The top of each filed tree is on the heap, down to depth 15, and a tier that is built under the lock is no deeper |
| A keeper that is sent a layer | It reads what that lies on before its lock. If that is still lacking, a small layer is fetched again later. A large one waits, under the lock |
| A keeper that is asked for a chunk | It sends for the pages and answers "later" |
| A fold | It reads a lower tier in order if that is not far larger than its own input. Otherwise it keeps the prefixes and ids that it cannot look up |

The look-ups of writes and planners only save work, so together they get 500 reads a second, and none while the disk is 20 ms behind. Without that, 500 records a second could take a whole ordinary disk.

**Admission.** A job that waits for the disk takes neither a worker nor a place among the long ones, for up to 32 jobs, while the oldest read is under 40 ms old. Past that, jobs wait in the queue, where the wait has its price.
A backlog beyond 20 ms also counts as lag. So the one controller sheds for the disk as it does for the CPU. That part has unit tests, and has not run in an alliance.

**The heap.** Garbage could take three quarters of a cgroup's limit, which left the cache 8 MiB of 391. The heap's target now falls to a quarter once the cache has read more than it holds.

## The roofline

A look-up in one tier needs its bundle and then its page, and a checksum for each: two rounds of two pages. Bundles and checksums are a few per cent of a tier, so with those in memory it is one read.
A proof also reads a page for each level of the tree beyond the ninth of its layer, since nodes are stored level by level. For the largest tiers that is about ten, in one round. Only a new format would mend that.

## Measurements

One node had 12 million `field` records, in 2.2 GB of segments and tiers. It started cold in a cgroup, on four cores that it shared with the driver. Five records were written for each search.
**The machine was shared and very slow.** With no limit on memory, 916b90f9 gave only 97.4% at 100 searches a second, on 1.6 cores. So the rates are low, and no step's gain stands clear of the noise by itself.

| Each on top of the last, in 391 MiB; one run each | A second | Good | Writes | Cache | Read |
| --- | --: | --: | --: | --: | --: |
| 916b90f9, during a fold | 300 | 41% | 18% | | 1.5 GiB |
| Look-ups before the lock, still mapped, during a fold | 300 | 30% | 6% | | 1.6 GiB |
| Segments and tiers through the cache, and more workers | 300 | 60% | 96% | | 1.0 GiB |
| The lower target for the heap | 300 | 38% | 57% | 42 MiB | 0.7 GiB |
| 916b90f9 | 100 | 51% | 88% | | 3.5 GiB |
| All of the above | 100 | 87% | 98.0% | 98 MiB | 0.6 GiB |
| Places for jobs that wait, and the limit on look-ups | 100 | 92% | 98.3% | 82 MiB | 0.7 GiB |

**A wrong guess:** that the lock was the cause by itself. Moving the faults out of it gained nothing, since they still held threads and pushed everything else out of memory.
At 300 a second the node was short of CPU, and the lower target made that worse. It trades collections for reads, and we have not shown where that pays.

As built, in turns, at 60 a second for 15 s. This includes the reading of segments through the cache. There were two runs of each, and not three.

| Memory | 916b90f9: good | Writes | Now: good | Writes |
| --- | --- | --- | --- | --- |
| 440 MiB, a fifth | 80.3, 91.1% | 96.7, 97.4% | 99.4, 97.0% | 99.8, 99.6% |
| 220 MiB, a tenth | 0, 0% | 0, 0% | 36.9, 92.5% | 48.2, 99.0% |

With 440 MiB and a disk of 3,000 reads a second, 95.7% were good, all writes were acknowledged, and none of 135 checked answers was wrong.
A proof from cached pages took 1.6 to 4.3 µs, and one from the heap 1.5 to 2.1 (`BenchmarkProof`). So proofs in memory may be somewhat slower than from a mapping, which we did not time.

## What stands in the way

- **Ten times is missed.** 220 MiB is under half of the least that the manual allows, and leaves the cache 12 to 30 MiB. A fair test needs 5 GB of files.
- **Folds and merges still scan mappings,** with the kernel's reading ahead, and do not yield to searches. A fold ended during the worst run, which read 3.1 GiB.
- **Replies can still be late on a very slow disk.** At 300 reads and 100 searches a second, the slowest took 1.2 s, for a deadline of 0.75. The process had 834 major faults, and we did not find which of them held it.
- The slowest 1% of writes took 4 to 8 s in two good runs, as they did at 916b90f9. We did not find why.
- A version's tier is still built under the publisher's lock. That needs no disk, but one dump showed 83 writes waiting for it.
- A shelf's backlog reaches its head only as `busy`, so it raises no price.
