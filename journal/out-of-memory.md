# Ten billion records on small shared machines

**Status: current in part.** [page-cache](page-cache.md) replaced the reading through faults, and [loading-in-time](loading-in-time.md) the deal and the load.

The plan for [ten billion](full-size.md) has 165 servers of 3 cores, 12 GiB and 24 GB of disk, each with about six nodes and three shelves. It can be run once.
Shelves had run only with a machine each, and with everything in memory. This is what we found before that run, by reading, by models, and on one archive of 16 million records.
All figures are from five cores of a busy virtual machine, whose disk reads a page in about 0.1 ms and reads ahead 8 MB.

## The load

| For each record, at 16 million | |
| --- | --- |
| Building its segment | 15 µs, and 146 bytes. Two builders took 3.3 GB of memory |
| Its entries and sketch, at the shelf | 7 µs, and 29 bytes before any join. Three at once took 1.5 GB |
| Its tier, at the head | 0.5 µs, and 10 bytes |

| What would have gone wrong | How we knew | Cure |
| --- | --- | --- |
| The deal counted only records. But each member keeps about 700 MB of layers, and a large head's fold needs 12 GB | Estimated from the above | It counts bytes too, and `--disk-gb` caps them |
| A host built one archive at a time, so four pieces took two rounds on three cores | Reading | All archives share the builders, beside the load of the nodes. The gain was not measured |
| An archive's hosts reach it up to ten minutes apart. After four to six, its head would move segments to the empty shelves, and fold half of the records | Reading, and then a test | It waits 30 minutes for a load that is known to lack pieces |
| Heads would still [cut](shelves-at-size.md#cuts-that-a-load-does-not-need) a sorted load | We built all shelved archives of three seeds at 1/2000 of their size. Three had a cut due, one of them the largest | Two pieces of such a load never count as overlapping |
| A head of three cores folded on one | Reading | An idle one uses all. Not measured |
| After a load, all 250 keepers fetched from the owner: 15 minutes for the largest (est.) | Reading | Keepers now pass layers on |

With shelves of 16 million, in four seeds, the model gives a machine 13.8 GB in the mean and 17.5 at most, and at most 1.14 times its share of the records.
Shelves of 12 million gave up to 1.24. **Wrong guess: weighing records more heavily would even them out.** It gave up to 1.19, and spoilt the rest.

A rehearsal on 12 loopback hosts, with 6 million records in 30 archives, had all of 4,817 searches good, and none wrong of 1,057. It shows that the steps work, and nothing about their time.

**Failed: huge pages for the tables that derive entries.** Prefetches were 28% of that profile, so we blamed the page tables. A segment took 12.7 s for 13.4, together with skipping the renumbering of docs when none is left out.
That alone was 5% of the profile, so we kept only it.

## A cold cache

A thread that waits for a mapped page keeps its place in Go. A process got more threads only if its own store outgrew the whole machine at its start, which none of nine on a machine does. And their launcher gave each one thread.
Now a process looks at its major faults five times a second. From ten in a look, it runs three threads a core until it has been calm for 10 s. Heads and shelves also start with two, unless the machine is crowded.

One head and one shelf on three cores, 600 searches and 150 written records a second, for the first 8 s after all their pages were dropped. The first three rows ran in turns. No answer was checked.

| | Good | p50 ms | p99 ms | Writes' p99 ms | CPU ms a search |
| --- | --- | --- | --- | --- | --- |
| One thread | 81.6, 82.8, 87.3% | 97, 44, 32 | 711, 709, 697 | 5,354, 4,290, 3,065 | 1.7 to 1.9 |
| One, and more while it waits | 97.5, 96.2, 97.7% | 4 | 388, 393, 293 | 372, 438, 81 | 2.2 |
| **Two, and more while it waits** | 99.3, 99.3, 99.4% | 3 | 211, 168, 189 | 406, 62, 443 | 2.6 to 2.7 |
| That, with all but the rows read first; one run | 99.98% | 3 | 52 | 43 | 2.4 |
| With everything read; one run | 100% | 3 | 18 | 34 | 1.7 |

A cold search had 2.2 to 3.9 major faults and read 117 to 153 KiB; seven in ten became asks. With all but the rows in memory it had 0.5, and read 52 KiB.

- **Writes starved at a shelf.** Its queue goes by deadline, and a write's look-up of ids has 3 s, so every search passed it. Look-ups and bodies now have a line of their own. The second row has this too; we did not measure them apart.
- **What to warm:** tiers and kept layers above all, since every key falls at random in them, and a miss reads 8 MB. Then the second half of each segment, which is all but its rows.
- **Not done: mapping layers without read-ahead.** Linux would then ignore their use when it chooses what to drop, and they are the pages most worth keeping.
- **Not measured:** lasting pressure on memory, cold probes, and whether waits for the disk put a machine on probation.

## The targets that one machine can measure

Seed 8821, 3 million records through one node, until it is idle. The two programs loaded side by side, three times, and 0.3.0 got its batches of 2,000.
Counts ran in process by `experiments/kinds`, both programs on one core at once, with three seeds of 30,000 searches. Their answers had the same digests.

| | 0.3.0 | Now | | Target |
| --- | --- | --- | --- | --- |
| Bytes a record | 214 | 149, and 146 on a shelf | Met | 150 |
| µs to load a record | 54.7, 46.7, 51.3 | 34.4, 38.5, 32.3 | **0.63, 0.82, 0.63** | 0.25, at 150 million, which was not run |
| µs of a count | 415, 259, 270 | 266, 183, 196 | **0.64, 0.71, 0.72** | 0.5 |
| The passing rate with 2, 4 and 8 shelves | | 120, 240, 320 | 2.0, **1.3** | 1.7 |
| Their most goodput | | 170, 333, 546 | 2.0, 1.6 | |

Nothing here made loads through a node or counts cheaper. The profile of a build is flat: parsing 25%, coding 24%, inverting 16%, and making the records 12%.
The doubling is [the emulation](shelves-at-size.md#doubling-the-shelves), once, with 10 million records, half its warm-up, and all three sizes at the same time. Its rates are 80 apart for 8 shelves, so it does not show that the look-ups' line helped.
A word in the busiest bay was not measured again: [it took 0.08 to 0.12](segment-5.md) of the CPU.
