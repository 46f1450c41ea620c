# The engine: a segment format of our own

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

`go run ./experiments/engine` loads the benchmark corpus into real stores, and times searches together with the reading of their
hits' bodies. `go test -bench . ./internal/index` compares codecs. The machine was a virtual AMD EPYC with 32 cores, **shared and
overloaded** (load average 20 to 500). Variants ran side by side, and repeats still differed by up to 40%, so smaller gaps mean
nothing. Figures under "Where it stands" are thread CPU time; the comparisons of orders are wall time.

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

The book loses badly on machine-made Items, whose long URLs it cuts into many pieces: they take 6.6 times the space of zstd blocks.
Each segment also carries its own copy of the book, about 310 KB, which is a fifth of a segment of 5,000 records.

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

## Where it stands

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

**Both p99 targets at 50 million records are missed.** The tail is searches of an area with no words, and counts over a sea or
everywhere. In a profile of area searches, about half the time goes to testing docs in leaves that the outline crosses: this corpus
puts millions of records along the very shores that bays are cut from, and each of 28 segments and each era has its own crossing.
Counting a common word decodes every posting, at about 2 ns each. A count of a common phrase reads positions for every doc that has
all its words, and took up to 2.4 s; the deadline stops it.

What we would try next: bitmap blocks for dense words, as roaring's figures suggest; full segments of 4 million docs, where the
merge policy now stops near 2 million; and a classing of footprint sizes that applies only where records are dense.
