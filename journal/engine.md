# The engine: a segment format of our own

**Status: current in part.** Leaves, masks and the phrase book stand. [segment-format](segment-format.md) changed the order and the codings, and [late-damage](late-damage.md) the checking of pages.

## The problem

Every ask runs "words, a polygon and a time: the newest 20, and perhaps the exact count" on one node's records. A node has from a
thousand records to 50 million. A thousand nodes may share a machine, so the CPU's caches are cold and the heap must be small.
The targets at 50 million records were 0.3 ms of CPU at p50 and 3 ms at p99, 1.5 and 15 with a count, a miss in 30 µs, and
ingest at twice OpenSearch's rate in less disk.

A prototype study had compared engines on 2 million records (CPU ms, p50 / p99, with exact counts):

| engine | records a CPU second | bytes a record | narrow query | broad query |
| --- | --: | --: | --: | --: |
| bleve 2.6 | 2,300 | 1,208 | 49 / 1,659 | 1,534 / 4,470 |
| PostgreSQL 18 with PostGIS | 13,300 | 784 | 9.7 / 162 | 172 / 511 |
| OpenSearch 3.5 | 13,400 | 247 | 6.5 / 12 | 7.6 / 15 |
| SQLite, FTS5 and R*Tree | 19,500 | 394 | 1.3 / 57 | 113 / 432 |
| prototype segment, in order of time | 35,000 | 155 | 0.09 / 1.4 | 1.7 / 6.6 |
| prototype segment, in order of place | 27,000 to 38,000 | 152 | 0.14 / 0.67 | 0.61 / 1.7 |

So the engine is purpose-built. The prototype used roaring, vellum and zstd, and had no phrases, ranking, ids, deletes, merges or
checksums. Its corpus and machine were not those below, so its figures do not compare directly with ours.

## Method

`go -C experiments run ./engine` loads the benchmark corpus into real stores, and times searches together with the reading of their
hits' bodies. `go test -bench . ./internal/storage/index` compares codecs. The machine was a virtual AMD EPYC with 32 cores, **shared and
overloaded** (load average 20 to 500). Variants ran side by side, and repeats still differed by up to 40%, so smaller gaps mean
nothing. Figures in the tables of results are thread CPU time; the comparisons of orders are wall time.

## The shape of it

Docs are numbered in an order of time and place, and taken 64 at a time as a leaf. Over the leaves is a tree of boxes and time
ranges. A search walks the tree and the postings in step, and evaluates AND, OR, NOT and deletions as operations on one 64-bit
mask. Under a node that lies wholly in the bay and the time, a count is a popcount. A node whose newest doc cannot make the page
is skipped. The in-memory buffer keeps the same masks, so it shares the evaluator.

Each 4 KiB page has a checksum that is checked on first touch. A 50-million-record store opens in under 10 ms.

## Bodies: a phrase book, not zstd

In the prototype, reading 20 bodies from zstd blocks was 40% of a broad query. We code each body alone against a book of up to
20,532 recurring words and runs of JSON structure. The rivals had a 60 KB dictionary of sample records.

| codec | corpus, 380 bytes of JSON: stored | write | read one | NAIP STAC Items: stored | read one |
| --- | --: | --: | --: | --: | --: |
| zstd, blocks of 16 | 127 | 7.4 µs | 22.5 µs | 108 | 27.9 µs |
| zstd, each alone | 179 | 31 µs | 4.5 µs | 185 | 4.2 µs |
| s2, each alone | 195 | 2.7 µs | 1.2 µs | 249 | 0.7 µs |
| **phrase book** | 105 | 2.8 µs | 1.2 µs | 714 | 3.6 µs |

Twenty bodies from blocks would take 450 µs, over the whole budget for p50. s2 is as quick as the book, but would take a record
to about 310 bytes. A new segment borrows the largest one's book, so a merge mostly copies bodies.

That first book lost badly on machine-made Items, whose long URLs it cut into many pieces: they took 6.6 times the space of zstd
blocks. So a book may now end in **passages**, a few whole bodies, and a body may copy from those or from its own earlier text. The
Items fell from 714 bytes to **196** (write 8.6 µs, read 2.1; s2 took 6.9 and 1.2 in that run), plus 17 for their share of the
passages. That is about level with zstd on single records, and still twice zstd blocks, which copy from the neighbouring tile.
Passages are kept only if they save a fifth on a sample, so prose does not pay for the search for copies.

A book used to be trained again each time segments grew fourfold, which recoded most records twice for no gain. Now a book from
8,000 records is handed on until a sample of the new records codes 1.5 times worse. That also catches an archive whose kind of
record changes. Each segment still carries its own copy of the book, about 310 KB.

## Terms and postings: not vellum, not roaring

On a segment of 500,000 records:

| | ours | library |
| --- | --: | --: |
| find an absent term | 0.26 µs | vellum 1.4 µs |
| find a present term | 1.4 µs | vellum 1.2 µs |
| bytes a term | 13.7, with its doc count and list length | vellum 8.4, with an offset only |
| count two words of rank 5,000 to 10,000 (ours is the whole search) | 14 µs | roaring 5 µs |
| the same, rank 100 to 200 | 430 µs | roaring 88 µs |
| the same, rank 10 to 20 | 1,000 µs | roaring 2 µs |

These are not clear wins, and roaring is far better at counting dense words over a whole segment. We kept our own for three reasons.
Both libraries read the mapped bytes themselves, so a whole FST or bitmap would have to be checksummed before its first use.
Phrases and BM25 need positions beside each doc, which a bitmap would need a second structure for. And the everyday search reads
only the blocks under one bay, where roaring opens the whole bitmap (8 allocations each).

## The order of docs

We first ordered by place alone, as the prototype had. That is bad for "a common word, everywhere": the newest 200 docs lie in
nearly as many leaves. That search is 1% of the mix but goes to every node, so it is ten asks for each query on 1,000 nodes.
Putting an era before the place fixes it, and costs searches of a sea, which now cross its outline once in each era.

Mean µs for an ask without / with a count, over 20 archives of 2 million records in all:

| order | bay | area, no words | sea | everywhere |
| --- | --: | --: | --: | --: |
| place alone | 40 / 58 | 154 / 523 | 98 / 125 | 107 / 148 |
| eras of 4.5 years | 43 / 64 | 137 / 655 | 128 / 275 | 88 / 107 |
| eras of 2.2 years | 35 / 56 | 160 / 560 | 122 / 291 | 76 / 114 |
| **eras of 13 months** | 45 / 71 | 114 / 563 | 136 / 334 | 50 / 79 |

Over the mix these are close. Short eras also halved the p99 of area searches (1,644 to 732 µs). The constant is `eraBits`, and no
answer depends on it. Eras made it needless to cut merges by time, which we had built (`Slices`, last in e9d59ab) and removed.

## Memory is the cost

Profiles of the first version (ad9bde0) had their hot spots on the first load from a row, a summary or a sort time.

- **Kept: a locator in each doc's entry.** Eight bytes hold the exact point, or a box around any other footprint, so few tests of
  area read a row. With it came `geo.Lens`, which reduces a test near an outline to a few signs. Together they took area counts
  from 1,097 to 523 µs, and saved 5 bytes a record, since a point no longer takes 16.
- **Kept: a leaf's summary before its entries** (7bdbb95). Tracing a slow sea count showed that we fetched the entries of leaves
  that lay wholly in or out. Counts on 50 million records fell by 12 to 26%, which is within the noise of one run.
- **Kept, with no gain that we could show:** batches whose cache lines are fetched together, and a hash table for terms in place of
  a Bloom filter and a binary search (1d2ba52). The machine's load rose between the two runs, and the times stayed level. The table
  is less code and touches fewer lines.
- **Wrong guess: more classes of footprint size**, to keep polygons from widening the boxes of points. Five classes were no better
  than three, and with eras they made sea counts worse (779 against 466 µs): each class is one more run to cross the outline.
- **Wrong guess: a finer Hilbert grid** (19 bits for 16). No gain.
- **Wrong guess: skipping the tree's low levels for sparse words.** Bay searches on 50 million records went from 410 µs to 512, and
  to 897 when we skipped more. A word's docs crowd where the records do, so an average density misleads.
- **A trap:** segments were searched in order of their latest time, and one date mistyped by a century makes any segment the latest.
  They now go by their mean.

## The first round's result

At 7bdbb95, with one archive that is asked every query. CPU µs, p50 / p99, with pages mapped and checked beforehand. There were 3,000
asks of each kind; at the two larger sizes, 300 for area, sea, everywhere and paging, and 300 and 100 for common phrases.

| | 100,000 | 5 million | 50 million | target |
| --- | --: | --: | --: | --: |
| standard mix | 15 / 238 | 86 / 825 | 291 / **4,256** | 300 / 3,000 |
| with a count | 17 / 736 | 94 / 5,764 | 542 / **40,444** | 1,500 / 15,000 |
| absent word | 2 / 5 | 2 / 5 | 10 / 29 | 30 |
| bay | 13 / 69 | 54 / 223 | 264 / 1,609 | |
| bay, with a count | 12 / 72 | 68 / 1,110 | 487 / 13,334 | |
| bay of 3,000 vertices | 13 / 73 | 77 / 338 | 282 / 1,506 | |
| bay, by relevance | 14 / 84 | 71 / 1,301 | 569 / 15,580 | |
| area, no words | 59 / 526 | 232 / 2,925 | 544 / 9,226 | |
| area, with a count | 109 / 1,572 | 926 / 57,161 | 5,770 / 408,278 | |
| sea, with a count | 252 / 755 | 1,992 / 4,459 | 12,105 / 31,582 | |
| everywhere | 22 / 58 | 143 / 225 | 457 / 631 | |
| everywhere, with a count | 46 / 102 | 983 / 2,542 | 9,866 / 33,560 | |
| rare phrase | 8 / 50 | 22 / 149 | 40 / 251 | |
| common phrase | 55 / 1,856 | 1,192 / 24,020 | 4,387 / 94,891 | |
| prefix | 22 / 69 | 47 / 194 | 162 / 1,034 | |
| one to three ids | 8 / 15 | 15 / 81 | 35 / 80 | |
| a page of 1,000, up to 300 pages deep | 1,942 / 2,339 | 3,738 / 4,505 | 6,256 / 7,987 | |
| segments | 5 | 7 | 28 | |
| records a CPU second, with parsing and merges but no HTTP | 42,900 | 40,300 | 31,500 | 27,000 with HTTP |
| bytes a record | **254** | 220 | 221 | 247 |
| peak heap while loading, MiB | 35 | 139 | 303 | 1,024 |

The tuning used this seed. Another, at 5 million records, gave 98 / 929 and 110 / 5,368 for the mix. With the caches emptied before
each ask, the mix takes 49 / 436 at 100,000 records, and an absent word 11 µs.

Of a large segment's 220 bytes a record, bodies are 105, postings with positions 57, entries 22, footprints that are not exact
points about 14, ids and their table 14, and the dictionary 4.

Both p99 targets at 50 million records were missed. The tail was searches of an area with no words, and counts over a sea or
everywhere. About half their time went to testing docs in leaves that the outline crosses.

## The second round: crowded shores

Seeds 71 to 77 were used for tuning, and 78 and 79 for the results. Seed 78 was picked as an archive with times, in order, as most
are. The load average was mostly 150 to 550, other jobs shared our cores, and each figure is one run.

**No order of docs avoids the tests.** We sorted 3 million records of a 50-million archive in twelve ways, and counted the leaves
that an area search must open. Records lie within a few kilometres of the shore, and the outline runs down the middle of them.

| order | leaves across the outline | leaves across a bound of time |
| --- | --: | --: |
| as it was | 1,161 | 124 |
| a finer grid | 1,158 | 124 |
| **footprints over 300 m apart from the rest, within each 0.7° district** | 837 | 152 |
| four such classes | 881 | 148 |
| four classes, eras of 4.5 years | 610 | 487 |
| four classes, no eras | 574 | 1,151 |

At 50 million that still leaves millions of point tests for the busiest bay, which no faster loop brings under 15 ms. So:

- **Memos.** A segment never changes and named bays recur, so each segment remembers which docs it found in or out of an outline,
  as two bits a doc. A count in a known bay is then a popcount. This does nothing for an outline's first search, which is why the
  table below has a column for the first pass. *The first version failed:* it made a memo for every outline and dropped all when
  full, so quiet bays kept flushing the busy one, and area counts stayed at a p99 of 170 to 220 ms. Making one only after 1,024
  candidates, and dropping the least recently used, gave 48 ms (measured together with the change to seeking, below).
- **Ticks.** Two bytes a doc place its span within its leaf's. A bound of time, or the page's last hit, then rules out most docs
  from two cache lines where the entries take 22. Packing footprints as differences paid for the bytes.
- **Seeking only where a term may be absent.** Each era's end makes tree nodes that span the world, and the walk decoded a block
  of a dense tag at every one.
- **Summaries before postings** when terms are dense and no count is wanted: area searches went from a p99 of 11.6 ms to 6.0.
- **Counting a block by its header** when nothing near it is deleted. We chose this over bitmap blocks, which we did not build,
  since it needs no new format. It fades as deletes spread, and does not help a tag within a bay.
- **No gain that we could show:** fetching a node's children together, and the rows of tied docs together. An archive with dates
  and no times still takes 3.4 ms for a common word everywhere, against 0.5, since thousands of ids tie for the page.

### Fewer segments

The merge policy called a segment final once it was half of the most that fits, so a load left 22 segments of 2.1 million records,
no two of which could merge. Final segments must now be seven eighths full: 17 segments in all, from 24.

A small node's load ended with five segments, each with its own book and dictionary. Now, three seconds after the last flush or
merge, a node merges whatever grows by a third. On 20 archives of 2 million records in all, with the caches emptied before each ask:

| | segments | bytes a record | standard mix, mean µs without / with a count | absent word |
| --- | --: | --: | --: | --: |
| as loaded | 108 | 250 | 125 / 190 | 31 |
| tidied | 21 | 233 | 97 / 130 | 21 |

It costs a tenth of the CPU of such a load. A node that flushes more often than every three seconds never tidies; one that trickles
rewrites each record about ten times on the way to a million.

### Ingest

The profile through HTTP is flat: parsing 17%, coding bodies 17%, inverting 15%, merging postings 8%, the manifest 7%. Validating
with gjson in place of encoding/json took about 1 µs off parsing's 6. Comparing phrases as two words, and finding word ends eight
bytes at a time, showed no clear gain: the lookups wait for memory. Ticks, packing and tidying spent about what was saved.

Small writes cost about 1.9 ms a request on 12 real nodes. The store is a quarter of that (the log's sync 7%, flushes 9%), and the
rest is HTTP, the manifest and the witnesses. We changed nothing there.

At 26,000 records a second in small batches, one node took seconds to acknowledge while cores stood idle. Stack samples showed the
flush waiting for the store's lock behind thousands of writers, who had all passed the backpressure together. Now one writer leads
and makes room. That bounds the buffer: 240,000 records from 2,000 writers make 36 flushes, not 5 (`experiments/store/crowd`).
**It did not raise the peak rate:** 47,000 to 57,000 a second against 43,000 to 67,000 in process, and about 20,000 through HTTP
either way. The leader is the limit, with about a third of its time each in finding ids, adding to the buffer and syncing.

## The second round's result

In process: `go -C experiments run ./engine -dir D -records N -seed 78 -tidy=false -queries 3000 -kinds standard,...` on stores loaded
through HTTP. CPU µs, p50 / p99; 300 asks for area, sea and everywhere, 100 for common phrases and paging, and 1,000 for the other
kinds below them. The same asks are run three times. The first pass counts, and also maps and checks pages and fills the memos, so
the later ones are **a best case for the memos**.

| | 5 million | 50 million | 50 million, with a count | the same, first pass | target |
| --- | --: | --: | --: | --: | --: |
| standard mix | 45 / 262 | 235 / 2,215 | 482 / **16,990** | 639 / **25,232** | 300 / 3,000; 1,500 / 15,000 |
| absent word | 1 / 3 | 3 / 10 | 3 / 11 | 4 / 25 | 30 |
| bay | 43 / 218 | 253 / 1,638 | 469 / 5,366 | 476 / 5,106 | |
| area, no words | 118 / 620 | 435 / 4,594 | 1,484 / 33,632 | 3,769 / 234,645 | |
| sea | 65 / 341 | 433 / 3,135 | 6,212 / 12,449 | 8,750 / 18,271 | |
| everywhere | 64 / 122 | 528 / 1,157 | 1,658 / 11,233 | 1,853 / 6,333 | |
| bay of 3,000 vertices | | 253 / 1,491 | 580 / 7,209 | 715 / 20,139 | |
| bay, by relevance | | 497 / 10,751 | 481 / 9,577 | 553 / 15,325 | |
| rare phrase | | 36 / 307 | 34 / 297 | 94 / 983 | |
| prefix | | 156 / 1,707 | 158 / 2,909 | 251 / 2,721 | |
| common phrase | | 4,364 / 73,043 | 28,419 / 2,210,675 | 29,084 / 1,665,280 | |
| a page of 1,000 | | 5,130 / 7,578 | 16,471 / 18,537 | | |

With a count, the mix takes 55 / 1,579 at 5 million. At 50 million a run beside this one, one small commit earlier, gave a p99 of
14,672: the target is within the noise, and not shown to be met.

Through HTTP, on one real node pinned to two cores: `tidebench load --seed 78 --batch 10000`, then `tidebench run --duration 12s`
with 1,000 records written a second.

| | 5 million | 50 million | target |
| --- | --: | --: | --: |
| records a CPU second, on six cores, with the merges after the load | 33,200 | **25,100** | 27,000 |
| bytes a record | 216 | 217 | 247 |
| at 1,000 searches a second: p50 / p99 ms | | 2.6 / 40 | |
| at 1,500 | | 4.9 / 125 | |
| at 2,000 | 1.2 / 10 | 86 / 528, and **3.4% refused** | 2,000 |
| cores used at 2,000 | 1.0 | 1.94 | |
| anonymous memory at 2,000, MiB | 35 | 206 | 1,024 |
| restart: ready, s | 0.05 | 0.13 | 5 |
| restart: cells, then words, are narrow again, s | 2.4, 3.8 | 22, 32 | |
| answers checked, and wrong | 995, 0 | 137, 0 (at 500 a second) | |

Ingest follows the machine's load more than our changes: another load of 5 million gave 26,000. Twenty nodes with 2 million records
gave 31,900 and **256** bytes, logs included; with 1 million, 25,300 and 260. Others' filters, which a node also keeps, are not counted.

Other paths at 50 million, one request at a time, median ms: get by id 0.6, one write 1.8, one delete 0.9, a common word oldest
first 11. In the busiest bay drawn with 3,000 vertices, a word of rank about 100 takes 9.5, and 84 with a count. Prefixes of three
letters take 52 and of one 360. A common word everywhere by relevance takes **674**, and a count of a very common phrase **812**, up
to 3,700. `tidewater search --json` paged a million records in 45 s and kept every page in memory. It now takes 22 s (on the
smaller node) and 30 MB, and nearly all of that time is the client's own.

**Two things that only the real process showed.**

The first runs at 50 million gave a goodput under 200. After a restart, the manifest took its saved filters to cover nothing, so
each fold read every term again, at 39% of the node's CPU. Now one survey at the start finds how far each filter covers the store.
The runs in the table also have changes to the queue of asks, so the gain is not all this one's.

When the page cache ran short, 4,398 major faults read 33 GB of an 11 GB store, since that disk reads ahead 8 MB, and the node
answered almost nothing.

## The third round: waiting for memory

The archive was 50 million records of seed 91, in 15 segments, which served for both tuning and results. The machine was shared, with
a load average of 30 to 1,300, and like variants on two cores differed by 20%. So **variants ran at the same time on one core**,
where like variants agreed within about 3%. Figures from different rows cannot be compared.

The experiment used to run the same asks three times. That showed counts at a p99 of 2.5 ms after the first change below, which was a
best case. Each pass now draws its own asks.

No change touched the format. Mean CPU µs of an ask, before and after:

| change | measured on | without a count | with one | |
| --- | --- | --: | --: | --- |
| Test children's boxes without decoding their summaries (3ea9c94) | bays, half loaded | 137, 137 | 204, 204 | replaced |
| A prefetch instruction in place of loads, and term look-ups in step across segments (8bd6cd9) | the same | 262, 245 | 389, 384 | kept |
| **Tallies** (e3d0ac4), with the two above | standard mix | 433, 431 | 1,478, 1,313 | kept |
| **Sieves:** rough boxes of eight children in one cache line (d31c66a) | standard mix | 337, 300 | 1,196, 1,059 | kept |
| Segments mapped as huge pages | standard mix | 441, 431 | 1,357, 1,313 | kept |
| Test a whole leaf's area whenever a memo lacks it | standard mix | 380, 382 | 1,131, 1,118 | dropped |
| Seek the postings before reading a summary | standard mix | 353, 352 | 1,044, 1,075 | dropped |
| Skip the level above the leaves where there is a memo | standard mix | 353, 340 | 1,044, 1,065 | dropped |

**The wrong guess was that instructions mattered.** A bay search read 1,900 summaries, and making that loop branch-free changed nothing.
The same loop over a copy of the boxes an eighth of the size gained 11%. Sieves take a byte for every seven docs, and are filled on first use.

**Tallies.** The tail of counts was an instrument in a bay and a common word in a sea, and few such queries exist. A segment keeps the
count of each costly query. The set of deleted docs now keeps its order, so the next count searches only the docs deleted since, and then
finds the page as if no count were wanted. We weighed bitmaps of dense terms (6 MB a term at this size, and no help with the outline) and
a count for each 4,096 docs (stale whenever one is deleted), and built neither. A first count costs what it did, and boxes never repeat.

**Huge pages.** Linux caches a file in pieces as large as its writes, so writing 2 MiB at a time mapped 643 of 700 MB as huge pages, where
128 KiB mapped none. The gain is at the edge of what we can see. It costs only a larger buffer.

### Small archives

Among 1,000 processes the index was 9 to 17% of all CPU, and no line of it had over 0.9%. We imitated it with 30 stores of 3 million
records in all. **Nothing moved it much:** the mix went from 43 to 42 µs, and 51 to 45 with a count; with the caches emptied before each
ask it stayed at 120. Most of that is cold code and page tables.

- Decoding bodies was a third of an ask, nearly all of it waiting for the phrase book. Loading a body's slots first saved nothing, in either
  of two forms. In the network it is only 0.4%, since planners fetch few bodies.
- The network's profile showed allocating the hits (0.45%) and reading buffered records for their footprints (part of 0.5%). A worker now
  reuses its hits, and a buffered point is tested from its box. We did not measure these alone.

### A store that is not in memory

Mappings now have `MADV_RANDOM`, except while a merge, a scan or a backup reads that segment. Ninety bay searches, after dropping the
store's 11 GB from the page cache:

| | read from disk | major faults | wall time |
| --- | --: | --: | --: |
| reading ahead | 6.1 GB | 790 | 5.3 s |
| page by page | 0.27 GB | 64,536 | 10.1 s |

So **where the store fits, reading ahead warms it sooner**, on a disk that gives over 1 GB a second. We chose the other since it cannot
collapse, and the scan at a start still reads ahead: it took the store from about 60% resident to 96%. When other jobs had left 60%
resident, 60,000 asks took 195 s, or 3 ms each. Two costs remain. A search takes its faults one at a time. And Linux does not count use through
such a mapping when it chooses what to evict. A store many times the size of memory [came later](cold-store.md), and changed this.

### Other paths

- **Relevance.** A doc's length is in its entry, a cache miss away, but its words' positions bound the length from below. Docs that cannot
  make the page are now dropped from postings alone. Scoring each bound gave 513 to 345 ms for a common word; a table of the position that is too
  late, for each number of uses, gave 332 to 171.
- **Phrases.** The rarest words are read first, and a leaf's positions become one mask for each doc. Counts of the commonest pairs fell from a
  median of 1,771 ms, and 3,593 at worst, to 850 and 1,112. Segments that finish keep their tallies, so the same count again takes 2 ms.
- **Small writes.** Writers find their ids side by side, before the turn, and a group may be 1 MiB. With 2,000 writers in process: 30,800 and
  44,700 records a second, against 30,200 and 33,400. Through HTTP both builds took 38,000 on the two cores that they got, so the old ceiling of
  20,000 was probably the machine's. The serial part is now 12% of the CPU.
- **Restart.** A large segment lists a leaf under 0.1° across as one footprint. Of the 11 s that remain, 3.3 are the pledge's scan, 2.6 the cells
  and 4.6 trying every term against the filters.
- **Disk.** Thirty archives of 100,000 records take 353 to 360 bytes a record, and 387 just after the load, against OpenSearch's 350. Stores are 235
  of that and their own filters 5. The rest is each node keeping all the others' filters, which spares it probes. Not keeping those over 2 MB saved nothing.

Through HTTP at 50 million, one request at a time, median ms: get by id 0.6, one write 1.0, one delete 1.0, a common word oldest first 9 and by
relevance 117 to 146 (714 at worst). The busiest bay drawn with 3,000 vertices takes 11, and about 100 for a word's first count. Prefixes of three letters
take 29 to 36, and of one 230 to 290. `tidewater search --json` paged a million records in 34 s, of which 23 were the client's CPU.

## Where it stands

In process: `go -C experiments run ./engine -dir D -records N -seed 91 -tidy=false -kinds standard,absent -queries 8000`, on stores loaded through HTTP,
with the released code beside it on the same core. Through HTTP: `tidebench run --rate 2000 --writes 0.5`, with the node on two cores.
**The machine was shared, those two cores included.**

| | 5 million | 50 million | released, 50 million | target |
| --- | --: | --: | --: | --: |
| CPU µs without a count, p50 / p99 | 48 / 299 | 205 / 1,646 | 237 / 1,774 | 300 / 3,000 |
| with a count | 73 / 1,221 | 450 / 9,206 | 560 / 12,132 | 1,500 / 15,000 |
| the same, the first 8,000 after opening | 74 / 1,755 | 628 / **15,993** | 703 / 19,698 | |
| absent word | 2 / 18 | 5 / 20 | 3 / 10 | 30 |
| 2,000 searches beside 1,000 writes: refused, in each run | 0 | **1.5%**, 0.2%, **1.6%**, **8.9%** | | under 1% |
| cores that the node used or was left | 0.94 | 1.86, 1.75, 1.70, 1.62 | | 2 |
| CPU µs a search, with its writes | 469 | 816 to 924 | | 1,000 |
| answers checked, and wrong | 277, 0 | 162, 0 | | |
| anonymous memory, MiB | 59 | 221 to 287 | | 1,024 |
| restart: ready, s | 0.2 | 0.14 | | 5 |
| restart: cells, then words, are narrow again, s | 1.2, 1.8 | 6.7, 11 | 22, 32 (seed 78) | |
| records a CPU second in the load, merges included | 29,900 | | 26,500 | 27,000 |
| bytes a record | 223 | 222 | 222 | 247 |

On those shared cores only one run of four passed. With two cores to itself, and new searches, the same store passed six runs of six, of 25 s each:
three before pages were rechecked at intervals (844 to 931 µs a search, p99 74 to 161 ms) and three after, at bc074b0 (773 to 821 µs, p99 47 to 187 ms).
None of 345 checked answers was wrong. In process it then took 169 / 1,479 µs without a count and 332 / 7,396 with one.

**What we would try next:** merging a shuffled archive by time, so that a search since some year skips whole segments, and
saving the cells, so that a restart need not scan.
