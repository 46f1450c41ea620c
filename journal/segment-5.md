# Building segment 5 and the sorted build

**Status: current.**

[segment-format](segment-format.md) has the design, and the prototype's figures. This is what changed as it became the product, and what it then measured. [dense](dense.md) has later gains.

| Target | 0.3.0 | Now | |
| --- | --: | --: | --- |
| 150 bytes a record, 13 million through a node | 203 | 148, with sequences. 146 from `index.Build` | Met |
| No real file grows | | 6 to 56% smaller, in nine files of up to 2,168 records | Met |
| A quarter of the CPU to load a record | 53 µs at 13 million, before any cut | 12 to 18 by `index.Build`. Through a node 26 in order, and 36 as they arrive, with a cut | **Missed through a node** |
| A tenth of the CPU for a word in the busiest bay | 4.5 to 5.4 ms, with 130 days of the era | 0.35 to 0.42 ms: 0.08 to 0.09 | Met. With 60 days it is 0.12 |
| Counts at half the cost | | 0.25 to 0.27 in that bay, and 0.68 to 0.74 at 13 million | **Missed** but in a dense bay |
| Small archives get no slower | | 0.94 to 1.06, with cold caches | Met, within the noise |

**Method.** Four cores of a virtual AMD EPYC, whose other 28 and whose disk were very busy. Each load is one run, and that of 0.3.0 shared its cores with other tests, which makes it look worse.
Searches ran in process, by the code of 0.3.0 and by today's, with the same asks. A hash of all counts and bodies agreed in every run. Seed 412 was used for tuning, and 631 only for results. The dense bay, of an archive of 3 billion, is of seed 412, and the prototype wrote its format 4.
Two programs on different cores differed by a quarter from one run to the next. On one core at the same time, their ratio repeats within 0.06, so that is how they were compared. It also makes their caches colder.
For small archives, of 5,000 to 100,000 records, 24 MiB were written before each ask. Nothing was run at 50 or 150 million.

## The sorted build is the store's own

The design had `import --bulk` write runs into a folder of its own, deal them, and send final segments. The node would then have to trust or check files from any writer.
Repeated ids, sources, conflicts, the mirror and a restart would each need a second implementation.

But a bulk write already is a run: one segment, which is durable, mirrored and checked against its source. What made a load dear came afterwards: three tiers of merges, and 2.3 cuts that each parsed every record.
So only the store's policy changed (`store/load.go`). While batches are large, runs wait until they fill a segment, and full segments until one cut can take 64.
`import --bulk` just sends larger batches, and `tidebench load` sends a large archive in its final order. Only shelves are loaded by `index.Build`, in one pass.

| 13 million through one node | Rewrites of a record | µs until the last reply | Until the node is idle | Peak anonymous memory |
| --- | --: | --: | --: | --: |
| 0.3.0, in batches of 2,000 | 3.8 | 39 | 53 | |
| As they arrive, in batches of 28,000, with the publisher of 0.3.0 | 2.0 | 22 | 30 | |
| The same with the new tiers | 2.0 | 17 | 36 | 1.1 GB |
| In order, in batches of 40,000 | 1.1 | 18 | 26 | 0.8 GB |

With the old publisher, 30% of a profile was summaries, 26% writing runs, 19% merges and 11% parsing. The work after the last reply was not profiled with the new tiers, and is the first thing to look at.
Counting a batch's new words, to bound its memory, takes 3 to 5%.

- The mode goes by the size of the last batch, since the store reads no clock. Any bulk batch would not do: a feed of 256 KiB every two seconds would keep 256 runs for hours.
- A slow disk can pause a load for 3 s. The store then tidies its runs, which costs those records one more rewrite.
- A wide cut only hopes that its terms spread over the pieces. If one piece is too large, that store goes back to cuts that are sure to fit. No test reaches that.
- Regions move as an archive grows, and each move looks like overlap. In a test of 70 segments, rewrites rose to 6.9 a record. Cuts now wait for a depth of 2.5, and not 2, which keeps them under 6.
- A cut counts docs in 512 buckets a piece, and splits a bucket between two pieces if it must. So pieces are exactly equal, even if every record has one time. Sampled bounds would waste 1/32 of each.

## Groups of 256

With 1,024 narrow entries together, one damaged page cost 457 records, and two tests of damage failed. A group now has 256 docs, so its entries fill about half a page. Both tests pass with their limits unchanged.
There are four times the heads, but entries are narrower: 143.9 bytes a record, against 143.2 to 143.5.

## Counts

We counted what a count of a map's window reads, at 12 million: 850 leaves, of which 320 came to their entries, with 5,600 docs.
**Wrong guess: one corner and a reach for each leaf would do.** In four leaves of five, some footprint was 8 steps wide or more. Pins now have all four sides, for 2 bytes a record.

| Ratio to 0.3.0, seed 412 | All counts, 12 million | A window | Two words | All counts, dense | A window, dense |
| --- | --: | --: | --: | --: | --: |
| The prototype | 0.88 | 0.97 | 0.94 | 0.56 | 2.07 |
| Four sides, compared by SSE2; terms intersected by blocks; seeks that guess; AES for chunk sums | 0.69 | 0.60 | 1.00 | 0.36 | 1.28 |
| Gaps unpacked and searched by AVX2 | 0.72 | 0.71 | 0.67 | | |
| The same, with both programs on one core | 0.76, 0.77 | 0.78 | 0.72 | 0.29 | 1.07 |

The first three rows are from different cores, so only large differences mean anything, and the second row's changes were not measured apart.
**Postings as bitmaps were not built.** Unpacking gaps was 6% of all counts before AVX2, and 15% of those of two words. Fetching and checking chunks is 20 to 25%, and most of that is waiting for memory.
The rest is flat. An area with a tag or a time has not gained at all, and the page's ten bodies are a tenth. A bitmap can still be added as a block of another width, under a new version of `terms`.

Packed bodies cost most with cold caches: a rare word took 1.3 to 1.55 times as long. So a book packs only for 131,072 docs or more, segments with one book share a decoder, and a search prefetches it.
Pins are read only for three candidates or more. That gave small archives 0 to 3%, and they last measured 0.94 to 0.97.

## Other departures from the design

- Bounds are a section, since the directory is stored three times. They have the greatest sequence, and one count of hidden docs.
- `written` ends with its own default, so the catalogue has none. A damaged block takes the segment's newest sequence, which can only repeat a change. Nothing raises the horizon or the clock yet.
- A merge parses each restricted record for its audience's outline. An archive whose records are all hidden merges as slowly as 0.3.0 cut.
- Format 4, as written for a mirror of 0.3.0, has no `summary`. That mirror rebuilds each segment that it is sent.
- Reading an id still loads the whole book.

Migrating 13 million records that 0.3.0 had loaded took 115 s and 20 µs a record, the new tiers included. A count and its page were the same before and after.
Fuzzing found that a code of 38 bits in a book made the decoder allocate without bound.
