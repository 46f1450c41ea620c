# Loads, counts and cold pages at the density of 3 billion

**Status: current.**

[segment-5](segment-5.md) missed two targets: a quarter of 0.3.0's CPU to load a record, and half of its cost for a count. **Both are nearer, and both are still missed**, but for counts in a dense bay.

| | Before | Now | |
| --- | --: | --: | --- |
| `tidebench load` of 2 million, µs of the node until it is idle | 53 and 58, in 0.3.0 | 30 and 38 | 0.56 and 0.66. The target is 0.25, of a load of 150 million, which was not run |
| The same in batches of 28,000, as `import --bulk` sends | 49 and 60 | 42 and 52 | 0.86. The second pair shared one core |
| A shelf's sorted build, with making the records | 17.6 | 15.0 | 0.85 |
| A count, in six segments of an archive of 3 billion | 365 and 354 | 294 and 277 | 0.80 and 0.78. A third run, with a profiler on the new code alone, gave 0.90 |
| Its p99 | 6,700 | 5,200 | |
| A count, at 13 million | 538 and 340 | 477 and 342 | 0.89 and 1.00, and 0.96 in a third. So about 0.6 to 0.7 of 0.3.0, which was not run again |
| Bytes a record, in full segments | 145 to 146 | 0.2 more | |

**Method.** Two cores of a virtual AMD EPYC whose other 30 were very busy. One build took 15 µs a record and, minutes later, 21. So programs were compared on one core at the same time, but for loads through a node, which had a core each.
`experiments/dense` builds some of the 740 final segments of a `field` archive of 3 billion, and asks them in process, with 200 docs of each deleted. A hash of all counts and pages agreed between the old code and the new in every run. Seeds 71 to 74 of the searches were used only for results.

A count takes about 50 µs for each segment of the sample. For all 740 that is 35 ms, or 7 cores at 200 counts a second (*est.*). Six segments are a small sample, and only two are of the ten years that most searches ask for, so allow for twice that.

## Loads

**Roofline.** A record has 390 bytes and 27 terms. Parsing, coding, inverting, one merge and the summary each take every term once or twice. At 10 ns a step that is about 3 µs.
We are five to ten times above it. Most steps look a term up in a table, and here even one of 450 KiB cost 30 ns a look-up. No single function has 7% of a profile.

| Change | By itself, from profiles |
| --- | --- |
| Words of up to 12 bytes are interned in one slot, where a look-up took three dependent misses | 2.6 to 1.6 µs |
| Postings are written and merged a list at a time, with radix digits that suit its length | 3.1 to about 2.0 µs |
| The coder cuts 64 pieces, and then looks them all up | 4.4 to 4.3 µs: within the noise. With the look-ups in one long loop it was 4.7 |
| `tidebench` sends batches of 40,000 from 200,000 records on, and the first runs are merged at once, so that later ones share a packed book | Merges fell from 32% of a load to 15%. The two were not measured apart |
| Summaries prefetch the records of a word | 8.6% of the dearer load to 4.6% of the cheaper |
| Pieces go by a record's bay and time, with no footprint drawn | It takes 80 to 140 ns for each record of the archive, on each host. The old way was not measured here |

The first three left segments the same, byte for byte. What remains through a node is writing runs (30%), the summary's fold (22%), merging (15%), parsing (13%) and counting a batch's words (4%).

- **No gain:** batches of 64 KiB in a build (1.06), a heap of huge pages (0.99), and profile-guided compilation with `GOAMD64=v3` (0.97).
- **A bug that only the true size showed.** The regions of a bay were first taken from its four corners. A tall bay has a third tile between them, and one piece got 140 million records.
- **Not tried:** one look-up for both the coder and the inverter, and a fold that takes neighbours from the runs as they are written. We guess a fifth for both, which would still miss the target.

## Counts

- **Lasting docs.** A tenth of the records have a span, of up to a year, so nearly every leaf of the year before a search's first day was in doubt. The section `lasting` lists them by length, and is intersected like a term.
  With intersections a block at a time, also where doubts remain, a word in a bay took 0.75 as long, and a known instant 0.54. It does little at 13 million, where a leaf spans its whole era.
- **Outlines from pins.** Each edge near a leaf is a linear function of the pins, in integers, and one lens serves a run of leaves. An area with no word took 0.80 as long with the first, and 0.73 with both.
  **Wrong guess: it would be four times as fast.** What is left is footprints that really cross the outline.
- **Failed: prefetching the block that a later doc would have** in an even list. Two words took 1.12 to 1.15 times as long, about half of which was the profiler.
- **Bitmaps were again not built.** Unpacking and searching gaps is about a tenth of all counts. Fetching and checking chunks is a third, and a bitmap would need that too.

## A cold page cache

[ten-billion](ten-billion.md) found 35% of the time in checksums, since any read of the disk voided all checks. That went with the stamps ([late-damage](late-damage.md)), and **no longer holds**.
We evicted the six segments, and ran 8,000 searches of the mix: 989 µs and 71 KiB read for each, against 175 µs when warm. Checking pages was 5.5% of the CPU, and chunks 2%.
Page faults were 33%, and asking for pages 26%, most of it in the kernel's reads. So a cold node is still five times dearer, for its reads of 4 KiB.
We did not try larger ones, which would cost a node whose data does not fit. Nothing was run in less memory than its data.

The cache of chunk sums covered 2 GiB, and a shelf has 7 GB or more. It now grows to cover 16 GiB, within a hundredth of the memory. On 3.5 GB, a table of a quarter the size made the mix 1.07 times as dear.
