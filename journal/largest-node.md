# The largest node

**Status: current in part.** [cuts](cuts.md) changed which segments a search opens, [late-damage](late-damage.md) replaced the stamps, and [shelves](shelves.md) spread an archive over machines.

The largest archive has 3 billion records, in 750 segments or more, and far less memory than data. We imitated the number of segments by linking
one full segment of `field` records 750 times, and ran a real node for the rest. The links share their memory, so they flatter the CPU's caches.

This entry is as of 1a33730. [cuts.md](cuts.md) has what came after, and the present figures.

## Costs that followed the number of segments

`go test ./internal/storage/store -run none -bench Large -benchtime 1x`, with one writer and `GOMAXPROCS=4`. **The machine was shared**, at a load of 20 to 80.
Before is one run, on 5186d7a; after is the median of three.

| | before: 12 | 750 | after: 12 | 750 | target at 750 |
| --- | --: | --: | --: | --: | --- |
| single writes a second | 3,430 | 232 | 2,520 | 2,260 | half of that at 12 |
| their CPU, µs | 170 | 4,140 | 141 | 255 | |
| bulk records a second | 49,000 | 13,700 | 58,000 | 30,300 | half of that at 12 |
| an absent word after a disk read, CPU ms | 0.07 | 6.9 | 0.04 | 0.52 | 1 ms |
| opening with a tenth deleted, CPU s | 0.10 | 5.0 | 0.03 | 1.05 | 2 s |
| its heap, MiB | 33 | 2,035 | 7 | 424 | 500 MiB |
| a start's reading of summaries, CPU s | 0.76 | 36 | 0.03 | 0.79 | |
| a fold's naming of summaries, CPU ms | 0.16 | 12 | 0.16 | 5.6 | |
| joining all, to build every tier anew, CPU s | 0.76 | 36 | 0.24 | 8.9 | |

Single writes wait for the disk, which was slower for the later runs: an earlier one of the new code gave 4,370 and 3,350.
Bulks pass narrowly. They were at 46% until the loop over a batch's ids was written out.

**A single write** searched the list of parts once for each part, under the commit lock. It also copied 100 KB of snapshot, took and dropped a reference
to every segment, asked each whether it was due for a merge, and made two system calls in each to look for the id. Snapshots now share a *shelf*, which
holds the segments and the counts that only a flush or a merge can change. A commit still copies the list of parts, at 24 bytes each.

**Looking for a new id** must rule it out in every segment.

| option | |
| --- | --- |
| The id tables, as before, without the system calls | They take 5.3 bytes a record, all of which must stay in memory. After any disk read each probe sums a page of 4 KiB. Their 10-bit fingerprints send one id in 125 to a row in each segment: six rows an id at 750 |
| A filter on the heap | Needs no checks, but takes 5 GB at full size, and a start must read it |
| One filter sliced across segments | The only one whose cost does not grow with them. It is another file to build and keep in step with merges. Not built |
| Each segment's least and greatest id | Free for serial ids, and useless for hashed ones, which `import` makes. It would have made this benchmark say nothing. Not built |
| **A mapped filter whose every cache line has a checksum** | 1.8 bytes a record. It needs no stamp, since it checks the line that it reads. One id in 200 goes on to the table |

So this cost is still linear, at about 20 ns a segment and id, half of it a miss of the TLB.

**An absent word after a disk read** cleared every segment's bitmap of checked pages. Each word of that bitmap now carries the [stamp](late-damage.md) that it is good
for, so a new stamp voids them all for nothing. With that, and the change time asked of only 32 files in a reading (the rest at most every 100 ms), it fell from 6.9 to 1.6 ms.
Half of what was left was `MADV_WILLNEED`, once in each segment, because one page had been read. Fetching ahead now needs about a page read for every 16 segments.
A page that a search has itself just checked is no longer checked again at its end. The phrase book, 80 pages, is now a checked copy on the heap that segments share.

**Opening** kept each deleted doc twice, in a bitmap and in a list in order of deletion that only the tallies use. That list now has the last few thousand.
Sieves are made at the first search of an area, and lists of deletions are decoded from a mapping straight into the bitmap. What is left is the bitmaps.
The catalogue could also carry 4,095 deletions for each segment, and sort them all at each flush. It now carries 32,768 in all.

**Summaries.** A start joined every segment's summary, and nine tenths of that was sorting *visits*, which only keys need. It now reads the outlines alone.
Visits and cells are merged in order, 16 summaries at a time. Their sections were read through the mapping for scans, so 16 bytes of a name cost 8 MB of read-ahead.

**Wrong guess: the `area` pledge scans the footprints at each start.** It takes the stored pledge's word, and scans only after `accept-loss`, a change of setting,
or the deletion of a third of the archive. The summaries' cells are too coarse to stand in: they cannot tell a stray from a station. We left it.

## A costly search on every core

After about a millisecond's work, a search offers its remaining segments to the node's idle workers. They take one each and then look at the queue again, so
a new ask waits for one segment at most, and under load nothing changes. Goroutines of its own would have been simpler, but would compete with other asks in Go's scheduler.
Helpers share the floor of the page between segments. A search of one segment still has one core.

## A real node

`bench/one-node.sh` starts a node with an empty page cache, in a memory cgroup and on 4 cores, and offers `field` searches beside 1,000 writes a second.

With 15 million records (3 GB) in 560 MiB, it gave 475 good asks a second on 2.5 cores. A thread that waits for a mapped page keeps its place among `GOMAXPROCS`.
With three threads a core it gave 710 on 3.6, so a node now does that by itself if its store is larger than its memory at the start.

An ask read 240 KiB. Of what stayed in the page cache, 45% was entries, 31% postings and terms, 9% the tree and ticks, and 7% rows. Asking the disk for
those pages (`madvise`) took 37% of the CPU, and checking them and mapping them 20%. Joining the requests for neighbouring entries, and remembering 32 pages that had been
asked for, gained nothing at 5 million records (1.7 and 1.9 cores before, 1.9 and 1.8 after), and was dropped.

### Growth to 150 million

One run on ba79d7a, on a 32-core machine that did nothing else but prepare the larger stores while the smallest was measured. Its disk is virtio.
The stores were written directly, as merges would leave them, since a node takes one long merge at a time and we had minutes. They are tidier than a loaded
node's, whose segments have 2 to 4 million records. So **loading 150 million through a node was not run.** The first fold of their keys ended within 34 s.

| One node, in 4 GiB on 4 cores, beside 1,000 writes a second | 15 million | 50 million | 150 million |
| --- | --: | --: | --: |
| Segments, and their size | 4, 2.9 GB | 12, 9.7 GB | 36, 29 GB |
| Ready and narrow after a cold start, with an empty log | 0.43 s | 0.34 s | 0.58 s |
| The same after writes | | | 7.2 and 6.7 s |
| Asks a second at the highest rate that passed | 1,017 of 1,200 searches | 458 of 500 | 96 of 100 |
| Its p50 and p99, and cores | 1.5 and 19 ms, 1.6 | 2.9 and 59 ms, 2.0 | 22 and 573 ms, 2.6 |
| The next rate: asks a second, and the share good | None was tried | 1,067 of 1,200, 96% | 238 of 250, 96% |
| Counting a phrase of common words, in memory | 0.13 s on 1.8 cores | 0.28 s on 3.1 | 0.65 s on 3.6 |
| A backup, and the share good meanwhile | 3.9 s, 95% | | 67 s, 94% at first and 99.8% at the end |
| Anonymous memory at the passing rate | 109 MiB | 182 MiB | 216 MiB |

**The target of 1,000 asks a second at 150 million is missed by a factor of ten**, or of four at 96% good. Offered 1,200, it gave 394 and acknowledged 1% of the writes.
We expected the disk to be the limit. But with 16 GiB it gave only 456, on 4 full cores, reading 92 MiB a second: about 9 ms an ask. Each segment is a slice of
arrivals, and covers the whole archive's area, so a search walks the trees and postings of all 36. We have no profile at this size. The next things to try are larger
segments, and full segments that are cut by place.

Beside a backup, all writes were acknowledged at 150 million, but searches fell below 99% good, as they did at 15 million. The backup shared the node's cores and memory.
The first 7 s after the cold start at 15 million acknowledged only 77% of the writes; we did not find out why.

A start after writes took 7 s, and so missed the target of 5. It read 251 MiB more than one with an empty log, which is the size of the id filters: replaying the log
seeks each id in each of them, a page at a time. A start with a long log now asks for them whole. **That was not measured again.**
