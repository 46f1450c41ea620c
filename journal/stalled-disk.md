# A disk that stalls beside a merge

**Status: current.** It ends the lateness that [the trial of the cache](trial-of-the-page-cache.md) found.

## The problem

Searches no longer waited in page faults, yet a stalled disk made replies 4 s late. We had looked for a lock or a wait on the search's path, and **there was none.**
A merge's thread stood in a fault on its mapping, as the kernel's stack showed. Go cannot stop such a thread, so the next collection, or change of `GOMAXPROCS`, stops all other goroutines and then waits for the disk.
So any fault anywhere in the process is on every search's path. More threads, which we had added for faults, cannot help.

## The design

Whoever reads a mapping first has a system call wait for the bytes (`vfs/scan.go`). Go then needs nothing of that thread.

| Who | How |
| --- | --- |
| Merges, cuts, verification, sections, a fold's runs | A `Scan` asks about 64 KiB at a time (`mincore`), and trusts that for 20 ms. A miss that follows another reads up to 512 KiB, where the kernel had read up to 8 MiB |
| The scrub's checksums, lists of deletions, a mirror's chunks, the heads of packs | `PageIn`, just before |
| A write's look-ups | The filters of ids go through the cache, 32 KiB at a miss and 32 ids to a round |
| A search that meets a damaged page | The repair runs on another goroutine, one at a time, which the search leaves at its deadline |
| The phrase book, and the lengths of deleted records | Their waits end with the search, and hold no lock |
| The program's own code | It is locked in memory once searches need the disk. If the limit on that is too low, it is touched every 2 s |

A scan pauses for up to 100 ms while searches are 20 ms behind. While they need the disk, a large file is written out 2 MiB at a time, and not all at its sync. Linux reports a failed write only once, so such a failure is kept for the sync.

We did not read scans through the cache, where they would flush its small queue and be held twice during a load. Nor by direct reads into buffers: a cut does not read in order, and would lose the kernel's cache.
A page can still be dropped between the call and its use. That needs the disk to stall within the same 20 ms.

## Measurements

One node had 12 million `field` records, 1.8 GB, in a cgroup of 500 MiB on two cores. It got 150 searches and 750 written records a second for 22 s, while a purge rewrote it.
Its disk gave 3,000 reads a second, then 200 for 4 s, then one for 5 s. One run of each, on a shared machine, with answers unchecked. The parts were not measured apart.

| | Late, of 3,300 | The slowest | Good | Writes acknowledged |
| --- | --: | --: | --: | --: |
| 23af28c3 | 782 | 5,021 ms | 44% | 61% |
| With all of the above | 0 | 705 | 56% | 100% |

**At ten times memory,** one node had 32 million records, 5.2 GB, in 512 MiB, and a disk of 3,000 reads and 125 MB a second. It started cold, and was timed after 20 s. Five records were written for each search, and answers were unchecked.

| One run each, at about ae24c207 | A second | Good | Late | Writes acknowledged, and their p99 | The cache at the end |
| --- | --: | --: | --: | --- | --: |
| Settled | 100 | 96.4% | 0 | 100%, 0.2 s | 204 MiB |
| While it cuts its segments | 100 | 75.3% | 0 | 100%, 2.8 s | 52 |
| While it cuts, with a purge and the stall above | 60 | 63.0% | 0 | 100%, 12 s | 26 |
| While it cuts, in 1,300 MiB | 200 | 99.6% | 0 | 100%, 0.3 s | 633 |

So writes meet their 99% at ten times, and **searches miss it.** Even when settled they used all the disk's reads, 29 for each search with its writes. A cut's heap takes most of the cache.

## What stands in the way

- macOS, and Linux before 5.14, have no call that waits for mapped pages. Scans there still fault.
- Only reads were capped. A stall of writes or syncs was not tried, so the pacing of writes has a unit test and no measurement.
- `io_submit` is a raw call while the disk keeps up. A filesystem that must first read where a file lies holds the thread in it.
- A write's look-ups, and a body that is fetched apart from its search, still have no deadline. They hold only their own request. In the first seconds of a cold start on a saturated disk, a large write took 10 s.
- Mending a segment from its remains reads a few pages without that call.
