# A cache of our own for segments' pages

**Status: current,** but for its preload and equal shares, which [cold-start](cold-start.md) replaced. It replaces the checksums of chunks in [late-damage](late-damage.md), and the reading through faults in [cold-store](cold-store.md).
Later work changed [its preload and its size](cold-start.md), [its rounds](cold-rounds.md), and [what waits in a fault](stalled-disk.md).

## The problem

With 3 billion records on 36 machines whose files were twice their memory, an ask took 4 ms of CPU and 27 reads, against 0.3 ms in memory. On disks of 3,000 operations a second half of the answers were lost, and replies came up to 4.5 s late.
Traces of one shelf showed three causes. A fault reads one page, and holds a thread until it comes, so nothing can end it at a deadline. Linux evicts pages of a mapping with `MADV_RANDOM` as if none were used twice. And a phrase read each candidate's entry before it checked the phrase.

**The floor.** With only the tree and an index of the dictionary in memory, an ask needs one read for each word in each segment and one for each hit, in two rounds. With the whole index cached, about 0.8 reads are left.
On a quiet machine a miss costs 44 µs of CPU by a fault, and 12 in a batch of eight by `io_submit`. So rounds are what costs CPU, and reads are what a disk runs out of. At 125 MB/s and 3,000 operations, a read of 40 KiB is as cheap as one of 4.

## The design

`base/pagecache` has frames of 4 KiB outside the heap, and a slot of 8 bytes for each page of an open file. `index.pagefile` alone holds a segment's mapping.

- **A hit takes no lock and no checksum.** It copies, and then sees that the slot has not changed. The slot has a stamp, so a hit touches no other bookkeeping.
- **Hints wait for the next miss,** and go with it in one call. A batch belongs to the cache, so others wait for the same read, and a search that is stopped just leaves.
- **No thread waits.** The kernel signals through an eventfd that Go polls. On macOS, or where direct reads or `io_setup` are refused, each request takes a goroutine.
- **A miss first asks whether the kernel has the page** (`mincore`), and then copies it from the mapping. Otherwise a segment that was just written would be read from the disk again.
- **The size needs no coordinator.** A cache may hold four times what it leaves spare. We rejected a share from the launcher: archives differ a thousandfold, and it would not cover processes that someone else starts.
- **Files of test disks are read in place,** and checked at every read. So simulations stay repeatable, and the tests of late damage keep their meaning. On a real disk, damage to a page that is cached is now found by the scrub or the next miss, and not by the next search.
- **Closing a file wipes its frames,** which is what `purge` needs.

## Method

`experiments/reads`, with corpus seed 7219 and search seed 311. `field` ran on a shelf: 7 segments, 28 million records and 4.1 GB of an archive of 375 million. `survey` ran on a whole archive of 24.5 million.
An ask is one search of the segments that their sketches do not rule out. Half of the pages have a floor, and one ask in 20 is a write's look-up. Digests of the answers agreed in every comparison in which no ask was stopped.
This shelf is harder than the one on which the targets were set, where 0.5.0 read 12.2 pages. Here it reads 16.9, and 35 counts of large areas in 10,000 asks make a tenth of all reads.

## What each change gains

The cache has a quarter of the files, after 40,000 asks (15,000 for `survey`). These counts are of `-model`, and repeat. Each row adds to the one above.

| | `field`: reads, rounds | `quote` | `area` | `survey` | `citation` | `sensor` |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0, pages in a cgroup of 1,250 MiB | 16.9 | 103 | 422 | | | |
| The cache, and phrases before entries | 10.5, 6.2 | 46, 34 | 343, 204 | 69, 63 | 83, 68 | 1,735, 1,723 |
| A block of terms with its lists; 16 KiB around a miss in a list | 9.0, 4.4 | 33, 19 | 342, 204 | | | |
| Any window reads ahead when its misses go forwards; all words and prefixes of all segments in one round; rows of spans together; long phrases by their rarest words | 8.6, 3.9 | 31, 18 | 302, 156 | | | |
| Gaps of up to six absent pages are read across | 8.1, 3.8 | 30, 18 | 232, 149 | 33, 9.9 | 43, 22 | 737, 148 |
| So are held ones; counts take 96 leaves at a time; positions are wanted ahead | **7.3, 3.2** | **26**, 16 | 200, 85 | **15**, 8.3 | 38, 21 | 129, **95** |
| Target | 6, 2.5 | 30 | | 20 | | 300 rounds |

What is left of `field` is 1.7 reads of terms with their lists, 1.8 of entries, 1.1 of hits' rows, and 1.3 of phrases' blocks and positions. Those need fewer segments or another format.
`sensor` reads the body of every match, since a tag is folded and `instruments = 'CTD'` is not. A column for the exact tags would end that.

## Real processes

Both ran at the same time on the same four cores, each in its own cgroup of 1,250 MiB, in which the cache sized itself to 844. The machine was shared, with a load average near 100, and times were about four times those of a quiet one.

| | 0.5.0 | With the cache |
| --- | --- | --- |
| CPU of an ask, three blocks of 3,000, before the last row above | 3,273, 3,603, 3,108 µs | 2,940, 2,841, 2,506 |
| Their wall time | 15.6, 13.9, 12.4 ms | 7.3, 7.8, 5.9 |
| Then 250 asks a second, at 3,000 reads a second: CPU; in time; the slowest | 4,221 µs; 98.1%; 1,871 ms | 2,765; 99.6%; 820 |
| The same from a cold start: in time, by the quarter minute | 23, 44, 87, 98.5, 98.5% | 76, 99.2, 99.6, 99.7, 99.8% |
| The slowest of those | 17,132 ms | 1,886 |
| All in memory, four blocks of 10,000: CPU in the program | 351, 402, 303, 370 µs | 280, 378, 275, 317 |
| And in the kernel | 28, 25, 18, 20 | 102, 146, 87, 73 |

Then 916b90f9 and ebb875c6 ran in turns on a machine that did nothing else, three times each, on four cores. Its host held up the first pair.

| One ask at a time | 0.5.0 | With the cache |
| --- | --- | --- |
| In 1,250 MiB: CPU | 1,200, 929, 1,109 µs | 869, 580, 534 |
| Wall time | 2,331, 1,674, 2,090 µs | 1,324, 763, 694 |
| Reads | 18.3, 19.0, 21.5 pages | 8.7, 8.7, 8.8, of 22 pages, in 3.6 rounds |
| CPU of `quote` | 6,636, 5,258, 6,216 µs | 3,950, 2,591, 2,417 |
| CPU of `known`, which is **worse** | 2,181, 1,468, 1,666 µs | 4,148, 2,874, 2,703 |
| All in memory, after 40,000 asks | 205, 153, 128 µs | 179, 134, 153 |

`known` reads 266 pages where it read 49, most of them ticks. We suppose that is because 0.5.0 had the kernel keep all ticks and pins ahead of the rest. `pan` and `area` gain little or nothing.
In memory, the kernel's share is the first touch of new frames while the cache fills, which is dear in a virtual machine. The cache then holds a second copy of the pages in use, until memory is short and the kernel drops its own.

## What failed, and wrong guesses

- **The first real run took more CPU than faults did.** Go's monitor took 15%, since every system call wakes it, and each wait set a timer, which wakes a thread. Calls that cannot wait (`RWF_NOWAIT`) and one timer for a reading saved 12 and 15% in two pairs of runs. The scheduler still takes a fifth when asks come one at a time.
- **Reading ahead whenever a page was missed** made searches in memory 13 to 37% slower, by copying pages that nobody wanted. One stray read of the disk also set off the preload of 2 GB. Both now need about one reading in eight to go to the disk.
- Giving no ghost to a page that was read ahead and never used: 8.2 reads, for 8.1. We had expected such pages to pollute the main queue.
- Whole lists up to 64 KiB and runs of 32: 8.8 reads and 4.0 rounds, for 9.0 and 4.4, with more bytes.
- Foreseeing a rare word's seeks in all segments together ([the patch](../experiments/reads/seeks.patch)): 3.1 rounds, for 3.2. So the rounds of `quote` do not go by segments, as we had guessed.
- A goroutine that waits for the kernel for good would stop a test's virtual clock. The collector of finished reads leaves after 50 ms without any.

## What still waits in a fault, or past a deadline

- A write probes the filters of ids in the mapping, and its look-ups have no deadline.
- A segment's phrase book and bounds are read once, and a body that is fetched apart from its search, through the cache but with no deadline.
- Lists of restricted records are read once from the mapping, as are the records of a segment whose terms are stale, and any page that must be restored.
- The preload was not measured apart from the rest. Nothing ran on macOS; the goroutines that it uses are tested on Linux.
