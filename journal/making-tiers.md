# Shelves make their archive's tiers

**Status: current.** A head now gets 1.5 bytes for each record of a large fold, where it got 18, and keeps no scratch file. Its CPU fell to a tenth.

## The problem

The largest archive of the target has 3.3 billion records on 110 shelves. Its head has 8 cores, 32 GB of disk, and a network that carries about 100,000 packets of 1,500 bytes a second.
Each shelf joined its entries, and the head fetched them all, kept them and their merge on its disk, and built the tiers. That is 58 GB to fetch, or seven minutes, and 9 to 12 GB of scratch files. [With large packets](shelves-at-size.md) it had taken six minutes.
A real member with shelves pays the same whenever its bottom tier is rebuilt.

**The limit** is that the head takes in each finished layer once, since it must sign and serve it.

## What the entries are

These are bytes a record, once four pieces of that archive are joined. Its ids are random. A tier of this size keeps no ids, 8 spans a word, and the visits of words with over 1,024 records.

| Ids | Prefixes | Words with one record | Spans beyond the eighth | Visits of the other words with under 100 records | The rest | All |
| --: | --: | --: | --: | --: | --: | --: |
| 8.0 | 3.1 | 2.5 | 2.1 | 1.3 | 2.9 | 19.9 |

| Option | Bytes to the head | |
| --- | --: | --- |
| Leave out the ids | 10.3 | Exact, and taken too. By itself it leaves the head four minutes of fetching, and as much merging |
| Also send differences of keys, 8 spans, and no visits of rare words | 6 (est.) | A shelf cannot know that a word is rare in the whole tier, so that would cost asks. A span that stands for earlier ones needs a new form of run |
| One tier for the whole archive | | Proofs would have one page for twelve, but a keeper would index 100 MB under its lock |
| **Shelves build the layers** | 1.5 | Taken. We had [turned it down](shelves-at-size.md#the-fold-after-a-load) because shelves would keep state between requests. They need not |

## The design

- **A task is one layer.** The head names a slice, a plan and the holders of the tier's segments. The shelf that gets the task asks each holder for that slice, joins the replies, and returns the layer as keepers are sent it.
  Nothing outlasts the reply, so a task that fails goes to another shelf, or names other copies.
- **A plan is chosen from the first slice alone,** also by a shelf. The head only limits its depth to that of the tier below.
- **The head hashes each layer itself,** [on its spare cores](ready-for-sixty.md#the-fold-of-the-largest-archive), and stores it. It signs nothing that it has not indexed. Shelves were already trusted for their entries, so no invariant changes.
- **Holders read slices from the file of entries** that a load leaves. One that has none derives the segment once, and writes it. The file goes when no fold holds the segment, since a node and its mirror may both be folding.
- **The segments of a shelf go into one tier,** so that it sends each key once. Tiers are of equal size. The last used to be smaller, and so kept its run: 1.8 GB for one archive of 375 million.
- **It yields.** All computing takes turns at the shelf's spare cores, which are half of them while it is searched.
- **The head's own records get a tier on top.** If they are half as many as the shelved ones, it folds in the old way, or the next fold would find the lower tier outgrown and begin again.
- The old way also stays for tiers that keep their runs, for under 2 million records, and for shelves that answer but cannot make a layer, for want of memory, of disk or of a way to each other. A shelf that is down is no such case, or one outage would fill the head's disk.

**The price:** an upper tier no longer leaves out the prefixes that lower ones pass, which we put at a tenth of its size and did not measure. And the entries still cross the network once, among the shelves.

A node without shelves gains too. Its bottom tier is now built from one merged slice at a time, so the merge of all inputs is never stored.

## Measurements

`experiments/foldcost` folds real pieces of that archive, of seed 9041, with no network. Each figure is one run on a busy machine.

| For each record | 33 million: the head folds | The shelves do | 65 million: the head folds | The shelves do |
| --- | --: | --: | --: | --: |
| Bytes to the head | 17.8 | **2.8** | 17.8 | **1.5** |
| Bytes among shelves | | 10.3 | | 10.3 |
| Bytes of the head's scratch files | 35.6 | **0** | 33.6 | **0** |
| ns at the head | 186 | **30** | 206 | **14** |
| ns at the shelves | 193 | 273 | 189 | 255 |
| Bytes of the tier | 4.11 | 4.11 | 2.11 | 2.11 |

Real processes on a quiet machine of 32 cores took turns with 916b90f9, three times each. They ran `tidebench load` of seed 8317 into one archive, with one copy. These are medians and ranges.

| | 16 million on 2 shelves: before | Now | 48 million on 3: before | Now |
| --- | --- | --- | --- | --- |
| µs a record at the head | 0.71 (0.70 to 1.00) | 0.09 (0.09 to 0.19) | 0.48 (0.46 to 0.57) | 0.05 (0.04 to 0.08) |
| At the head and its shelves, with the entries' derivation before | 6.6 (6.2 to 9.4) | 1.0 (0.8 to 1.2) | 5.9 (5.7 to 7.4) | 0.64 (0.61 to 0.71) |
| MB of the head's summaries: at their peak, and in the end | 1,164, 161 | 155, 155 | 2,525, 218 | 213, 213 |

**Searches beside it.** A head with 12 million records on two shelves lost its summaries, so the shelves also derived their entries. All shared four cores with the driver, which sent 400 searches a second and checked none.
Through the 40 s of that fold all were good, with a p99 of 12 to 14 ms in each 10 s. Before it, that was 14 to 22.

**At 3.3 billion, by arithmetic,** from 1.2 to 1.5 bytes and 14 ns a record: the head takes in 4 to 5 GB, in about 35 s of its network and 50 s of one core.
Two tiers are made at a time, and their 18 holders each send 310 MB and compute for 4 s. At the 35 MB/s of a small machine that is 15 s, or twice that beside builders, so the twelve tiers take **90 to 180 s.**
Keepers then need the same 4 to 5 GB, at up to 32 MB/s: **two to three minutes more.** Nothing over 800 million records has been folded in this way.

**With mirrors, at ten billion,** shelves logged 41 times that a file of entries was gone. A request could find the file, wait for its turn, and then lack it, as when the other machine's fold had ended meanwhile. We take that for the cause.
The shelf now derives the entries again, and a slice that is asked for keeps them. Six archives of that run had no word filters after two minutes of warming. We did not find whether that was why, and did not repeat the run.

## What stands in the way

- **Keepers get no layer before the whole fold has ended,** since a tier's name depends on all of its layers, and they fetch only what a manifest lists. The largest archives are built first, so a load hides that wait.
- A fold that fails still begins again, though it now finds the entries where they were.
- Entries take 20 to 55 bytes a record on the shelves until then. Random ids are 8 of those, and are then thrown away.
- Searches beside a fold were measured only at 12 million records.
