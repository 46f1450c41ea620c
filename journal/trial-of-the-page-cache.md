# A trial of the cache of pages

**Status: a record.** It tried [the cache](page-cache.md) against 916b90f9 on real processes, in cgroups of version 1.
**The machine was overloaded by other work,** with a load average of 200 to 400. So trust only what differs severalfold.

## Many processes in one budget

[One rehearsal](where-the-time-goes.md) had given 47% of good answers, for 67% before. **We could not repeat that loss,** though we did not use its layout.
Twelve nodes and five shelves had 10 million `field` records, in 5.1 GB of files, and shared one cgroup and two cores. Both programs ran at the same time, on copies, and changed cores between the two runs.
Each started cold, and got 100 searches a second with busy planners. The figures are of the 15 to 20 s that followed the first 15. Answers were not checked here.

| Memory, reads a second | 916b90f9: good | Late | Writes | Now: good | Late | Writes |
| --- | --- | --- | --- | --- | --- | --- |
| 2,750 MiB, 12,000 | 93.4, 95.9% | 1, 0 | 98.9, 99.7% | 99.9, 100% | 0, 0 | 99.6, 99.6% |
| 1,800 MiB, 3,000 | 10.3, 12.2% | 675, 536 | 9.0, 6.2% | 62.6, 89.0% | 0, 0 | 91.5, 96.9% |

The hungry caches settled at like sizes, and no process was killed. They left the kernel 130 to 210 MiB, so pages were not held twice for long. Under the lower limit both programs used all the reads that the disk had.

The rehearsal itself had a fault. The kernel refuses a limit below the memory that caches hold, and the script then went on with none. It now lowers the limit in steps, and fails if a host never fits.

## Large writes beside a full cache

One node had 4 million records in 640 MiB, and a disk of 300 reads a second. It got 200 searches a second for 14 s, while three clients sent bulks of 45 MiB and twelve asked for pages of 1,000.

| In turns, three runs each | Late, of 2,800 | Good |
| --- | --- | --- |
| 916b90f9 | 0, 10, 0 | 34, 26, 31% |
| With the cache | 1,631, 1,686, 659 | 34, 31, 38% |
| With [the fix](bugs/cache-kept-its-memory.md) | 0, 0, 0 | 51, 37, 54% |

No process was killed, and each bulk was acknowledged. The fix was not tried under version 2 of cgroups.

## Searches that give up

A wait for the disk ends by a panic, anywhere in a search. We gave up 518 searches at ever later waits, through a cache of 16 pages, among them counts by group and orders by a property or by distance.
Each of the 60 was then run to its end, and agreed with a scan.

## Damage, a purge and a stalled disk, all at once

The same alliance got 80 searches a second for 50 s, on three cores that it shared. We spoilt about 1,070 places in segments, tiers and kept layers, and began a backup of one archive with shelves and a purge of the other.
The disk then gave 200 reads a second for 10 s, and one a second for 5 s. In a second run five processes were of 0.5.0, so that each release's head had the other's shelves.

| | Good before; during; just after | Late during, of 4,000 | Wrong, of those checked | Backup | Purge |
| --- | --- | --- | --- | --- | --- |
| All new, in 2,600 MiB | 100; 73; 59% | 286 | 0 of 1,391 | Ended | Ended, after 100 s |
| Mixed, in 3,200 MiB | 100; 70; 69% | 820 | 0 of 1,225 | Ended | We stopped it at 100 s, before its shelves were done |

**So a disk that stalls still makes replies late, by over 4 s.** We did not find which wait held them. Merges and folds read mappings, and the kernel drops the program's own pages when little is left to it.
Repairs were still under way at the end, and we did not wait to see the rate recover. No backup was restored.

## Searches of kind `known`

On the one node in 512 MiB, such a search took 1.8 and 1.7 ms of CPU, for 1.6 and 1.7 with 0.5.0. Those files were little more than the memory, so this does not refute the loss on a larger shelf.
