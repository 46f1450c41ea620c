# Cuts: a search should not look in every segment

**Status: current in part.** Full segments are still cut, but by region and then by time: see [segment-format](segment-format.md).

A node of 150 million records in 4 GiB passed 96 asks a second, and 456 with 16 GiB. Nobody had profiled it. This is what the profile showed, and what we did.

`go -C experiments run ./kinds -dir STORE -records N` runs the `field` mix in process and prints each kind's cost. Unless it says otherwise, a figure here is one run on a quiet
virtual machine of 8 cores, whose disk holds 100 million records (24 segments, 19 GB). Out of memory they get 2,730 MiB, the same share as 4 GiB is of 150 million.

## The profile

With everything in memory an ask took 2.7 ms, and the profile was flat: memory, wherever it was first touched. So we counted the distinct pages that an ask touches.
**It was 1,700, for a page of ten.** The commonest search, a word in a bay since some year, touched 1,100, of which 9 were its hits.

A full segment holds 4 million records that arrived together. In this corpus over half of them belong to campaigns that are filed out of order, so every segment has a little of
every era and every bay. A search opens each of them: a term, its skips, and in each era the few leaves near the bay. Most of those leaves are *wide*: 64 strays from half the world.

## The roofline

A read of 4 KiB costs this machine about 36 µs of CPU (the fault or `madvise`, the cgroup's charge, reclaim, the device's kick and the interrupt), and its disk gives about 54,000 a second.
Four cores at 1,000 asks a second allow 4 ms each. HTTP and the writes take 0.9, and the search itself about 1.1. That leaves room for **about 45 reads an ask**, if the cores are to stay
a tenth idle (these costs are from a profile after the cuts). The entries alone are 2.2 GB at this size, and asks touched all of them. No faster loop could help: an ask had to touch fewer pages, and the same ones as the last.

## Options

| option | verdict |
| --- | --- |
| Best bound first, stopping at the floor | It was there already. Every segment has records of the newest era, so none can be skipped |
| Skip a segment by its own summary | Every segment has every busy bay and every subject word. Not built |
| Larger segments | Docs are 22 bits in every table, and a merge's memory grows with them. It needs a new format, and twice the archive's disk for the last merge. Not built |
| Partition by place | Best for a bay, but no help to a search with no area, and every new record would overlap everything. Not built |
| Levels, as in an LSM tree | Each new segment overlaps the whole next level, so it would rewrite the archive again and again. The last row of the next table is close to it |
| **Cut by the order that segments already have** | Era, then place. Each input gives one run of docs to each output, so the ordinary merge can write it. No format changes |

A cut takes up to six full segments that overlap, and writes as many that do not. It needs no record of levels. Each segment shows 32 evenly spaced keys, those of all are ranked, and a
group's *depth* is the sum of its members' stretches over the length of their hull. The deepest group goes first. Each cut lessens the spread within segments, so they come to an end.

The real policy on made-up segments whose records are of any year, as the store grows to 48 segments. Depth is the mean over the last 24:

| a cut is due above a depth of | segments that a search must look in, for each era | rewrites a record | the same for 36 segments at once |
| --: | --: | --: | --- |
| 4.5 | 5.0 | 1.6 | 1.2, 2.0 |
| 3 | 3.6 | 2.6 | 1.2, 2.0 |
| **2** | 2.4 | 4.8 | 1.2, 2.0 |
| 1.5 | 1.7 | 13.1 | 1.0, 2.2 |

We began with 3. A rewrite costs 13 to 16 µs a record, most of it deriving the summary from the records, so at 1,000 writes a second the step to 2 costs 3% of one core. Searches take three.
The real store of 150 million took 2.3 rewrites a record.

## What each change gained

Distinct pages that an ask touches, in memory, by kind. The second column is after cuts to a depth of 3.

| | before | cuts | and the search's changes | by which |
| --- | --: | --: | --: | --- |
| The whole mix | 1,690 | 660 | 500 | |
| A word in a bay | 1,130 | 290 | 280 | |
| The same with a count | 3,120 | 1,640 | 1,050 | Ticks, and the leaf's box, before even one entry |
| A map's window | 2,740 | 520 | 460 | |
| The same with a count | 14,500 | 4,780 | 3,600 | A footprint whose box has one side inside the area is in it, with no row read |
| A word and an instant | 6,180 | 5,500 | 2,460 | Ticks |
| Two rare words | 750 | 660 | 210 | No tree below the level where a node has 16 candidates |

Where pages come from the disk, in one thread, from an empty cache, at 150 million records and on a shared machine:

| 200 searches for two words, as a phrase or not | s | page faults that waited |
| --- | --: | --: |
| Postings a page at a time | 19.0 | 94,000 |
| Reading ahead in a list that is used page after page | 8.3 | 37,000 |
| And asking for the blocks in which the rarer word's next 16 seeks will land | 5.4 | 23,000 |

Joining the requests for neighbouring pages of entries took 400 searches of areas from 11.3 s to 8.8. Bridging gaps of one or three pages gave 10.5 and 12.6, so it joins only those that touch.
Tallies are now shared by all spans that take in a whole segment, which cuts make the usual case; a leaf's ties are judged again just before its docs are offered; and terms are looked up ahead in eight segments, not all. We measured none of those three alone.

A real node with 100 million records, beside 1,000 writes a second. Each row adds to the one before. Runs differ by about two points of the share good, and the store gained half a million records on the way.

| | offered | good asks a second | good | writes acknowledged, and their p99 |
| --- | --: | --: | --: | --- |
| 1a33730 | 400 | 276 | 75% | 2% |
| [Checked copies](late-damage.md) | 400 | 332 | 87% | 73% |
| Cuts to a depth of 3 | 1,200 | 1,121 | 95% | 100%, 123 ms |
| The search's changes, and reading ahead | 1,100 | 1,019 | 93 to 98% | 94 to 100%, 106 to 1,800 ms |
| Cuts to a depth of 2 | 1,000 | 916 | 97% | 100%, 216 ms |
| Id filters mapped with no `MADV_RANDOM`, and seeks asked for ahead | 1,000 | 921 | 98% | 100%, 32 to 85 ms |
| The same for trees and ticks | 1,000 | 940 | 99%; 98% at 900 in a later run | 100%, 44 ms |

So cuts are most of the gain, and **the step from a depth of 3 to 2 did not show** on this store. The last two rows work because Linux then sees those pages being used, and keeps them.
A miss there reads its neighbours too, 8 MB on this disk, so a node does that only while all such parts fit in a sixth of its memory.

[Performance](figures-of-0.3.0.md#one-large-node) has the final figures: 2,150, 1,890 and 880 asks a second at 15, 50 and 150 million records, against 1,017, 458 and 96. The first two were not pushed until they failed.
**The target of 1,000 at 150 million is missed.** The cores are full there: the kernel's paging takes 40% of them. With 750 segments, bulks run at 38% of their rate with 12 (target: half; it was 52%).
Seeking ids costs about 40 ns a segment, and a quarter of that is the id tables, which a filter's false positive now reaches through a check of the whole page.

## Idle cores, starts and backups

- **Long merges run side by side.** One runs at full speed. The others ask every few milliseconds whether the process has left half a core unused, and sleep for 450 ms if not. Five rebuilds at once took 3.9 s a million records, against 12 for one alone.
  A thread's priority would have been simpler, but a starved thread holds up Go's collector. We did not measure searches beside them.
- **The writes that a cold start lost** sought each id in every filter, a page fault at a time. A segment now has its filter read whole after a few dozen ids, which also serves the replay of the log. A start after writes takes 1.6 to 2.6 s at 150 million, against 7.2.
- **A backup** read past the page cache but wrote through it, and so pushed the node's pages out. It now syncs and drops what it has written every 4 MiB. At 15 million 100% of searches were good meanwhile, against 95%; cuts came between the two runs too.

## What went wrong

- **Merges side by side filled the disk.** Each held its snapshot, and so the inputs that the others had already replaced. With 5 GB free, six rebuilds failed and began again for minutes.
  A merge now holds only what it reads, and one may start beside others only if the disk has room for all.
- **The first start after the cuts took 20 s.** A start reads the keys of every segment that no fold has named, and a quiet archive never folds. Now 12 million rewritten records make a fold due.
  Purges and rebuilds had the same fault.
- **Wrong guess: the page cache's policy is the trouble.** Linux ignores use through an `MADV_RANDOM` mapping. But a CLOCK cache of our own read only 14% less ([late-damage.md](late-damage.md)).
- **Wrong guess: a search that waits for the disk should be shared out.** We counted each page as steps, so that helpers took its segments sooner. At 128 steps a page the share good fell from 98.1% to 96.8%, and at 32 from 99.7% to 99.3% (removed in 85911c7).
- **Wrong guess: a few huge searches keep the middling ones from their places.** Making a long ask yield after 100 ms to one that had had less gave 96.5% against 96.8% (`experiments/kinds/turns.patch`). There was simply too much work.
- **Wrong guess: ticks pay only for three docs or more.** That was true in memory. One doc's entry is a page that nobody else wants, and its tick is in one that everybody does.

## What is left

An era is 13 months, and the busiest bay has 2.4 million docs in one. A search for the newest before some past date finds a doc of the last tick in most of its leaves, and reads their entries: up to 13,000 pages.
Eras that shorten as they fill would cure that and `known` too, but the order of docs would then depend on the segment, and merges rely on its being the same in all.
Postings keep positions beside their docs, so a count of two common words reads bytes that it does not need.
