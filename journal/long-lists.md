# Longer lists of uses: fewer asks for words that must meet

**Status: current.**

All figures are of one run each, on four shared cores of a virtual AMD EPYC.

## The problem

We sorted the `survey` mix by the asks that add nothing to a page: 1,000 archives, 10 million records, seed 4401.

| | Share | With a match | On the page | Asks | Needless, for each search of the mix |
| --- | --: | --: | --: | --: | --: |
| `ranked`, for its statistics | 1% | 26 | | 1,000 | 10 |
| `citation`: a phrase of 4 to 8 words | 5% | 1.0 | 1.0 | 61.5 | 3.0 |
| `topic`: two words in some past years | 5% | 84 | 7.8 | 52.9 | 2.3 |
| `window`; `period`: an area with an end date | 10%; 20% | 7.0; 5.7 | 2.8; 2.0 | 13.8; 7.4 | 1.1 each |
| `synonyms`: `OR` in a bay | 12% | 21 | 3.5 | 10.5 | 0.8 |
| Each of the others, `NOT` and filters among them | | | | | 0.3 or less |

`citation` and `topic` share their cause with `field`'s `place`, `known`, `pair` and `quote`. A word listed its last 31 uses, and one span for all the rest. In an archive of 300,000 records, the word of rank 10,000 has about 50 uses.
So that one span covered much of the archive's life, and met every other word. And 50 uses set two thirds of the 32 bits that a word had for the neighbours on each side.

## The design

| | Why |
| --- | --- |
| A word in up to 256 records lists them all. One in more lists 32, as before | The last 256 of 5,000 uses say no more than the last 32. The count only grows, so runs still merge exactly |
| A long list is cut into blocks of 48, under the tree that visits already had. A pivot is a time before which nothing to its left starts | A proof opens only the blocks between the floor and the end date. A closed block counts as one span with no badge |
| A page has the time of a word's latest use | A search for one word opens no list at all, and one with an area opens one block at most |
| Badges have 2 to 7 bits, by the tier's size | Two lists of 100 uses meet by chance unless badges grow with them |
| Neighbours have 128 bits a side | A scan of a segment still needs only a byte for each position |
| Upper tiers of under 65,536 records stay as they were | They are nearly all that keepers are sent |
| A tier of over 33 million records lists 8 spans, and the tiers above it stay as they were | Such archives are three quarters of what keepers hold at 60 billion, and would need far longer lists |

Lists are compared by a binary search for each use. The plain double loop would take 65,000 steps for two full lists.

## Measured

260 archives with 40 million records, so each is as large as among 1,000 with 150 million. Seed 4401, with `--abridge`, which leaves proofs' paths too short in both.

| Old; **new** | With a match | Contenders | Asks | Proofs, KB |
| --- | --: | --: | --: | --: |
| `citation` | 1.0 | 90.5; **46.0** | 91.7; **48.7** | 188; **160** |
| `pair` | 3.7 | 34.6; **8.4** | 36.7; **11.5** | 76; **82** |
| `quote` | 17.6 | 37.8; **19.0** | 39.3; **21.5** | 64; **66** |
| `known` | 13.1 | 57.0; **35.2** | 57.0; **35.2** | 44; **47** |
| `place` | 20.8 | 48.1; **34.5** | 51.6; **38.0** | 73; **82** |
| `topic` | 63.1 | 65.0; **47.7** | 66.2; **49.2** | 81; **88** |
| `subject`, `period` | | The same | The same | The same |

The layers that a member receives went from 23.7 to 24.6 KB/s. The planner's time for the wide kinds, over its time for `subject` in the same run, rose by about a fifth. No real nodes were timed.

Each change by itself, in contenders among 30 archives with 5 million records, on seed 4402:

| | All six | `citation` | `pair` | `quote` | `known` | `place` | `topic` |
| --- | --: | --: | --: | --: | --: | --: | --: |
| None | 8.5 | 12.0 | 5.4 | 6.3 | 8.4 | 10.2 | 8.6 |
| Lists of 256 | 6.7 | 10.2 | 3.3 | 6.0 | 5.4 | 8.0 | 7.2 |
| Wide neighbours | 7.4 | 7.3 | 5.4 | 4.1 | 8.4 | 10.2 | 8.6 |
| Longer badges | 8.5 | 12.0 | 5.3 | 6.3 | 8.4 | 10.2 | 8.5 |
| **All three** | **5.5** | **6.8** | **2.1** | **4.1** | **5.4** | **7.5** | **7.1** |

Badges gain nothing alone. With the long lists they take a third off `pair`. The sizes 256, 48 and 128 were worked out on paper, and not swept.

## At 60 billion

```sh
tidebench requests --records 60000000000 --sample 36 --scan 0.01 --searches 2000 --seed 9137 --abridge    # 2.5 core-hours, 3 GB
```

The largest of the 36 is the 14th of the 1,000, with about 570 million records. Each stands for 28 archives, and the wide kinds had only 24 to 91 searches each.

| Contenders | All | `subject` | `pan` | `area` | `place` | `known` | `pair` | `quote` |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| [0.3.0](spans.md#at-full-size), 16 archives, another run | 107 | 76 | 65 | 89 | 317 | 668 | 784 | 478 |
| The [format's model](manifest-format.md#at-60-billion) | 46 to 49 | 5.5 | 5.4 | | 304 | 721 | 580 | 434 |
| **Now** | **55.4** | **14.3** | 15.1 | 76.7 | 309 | 634 | 725 | 333 |

**The aim of 50 is missed by a tenth.** Floors from 1% of the records are too low, which can only raise the count, and the model scanned a quarter. Leaving out the 13 largest archives and the budget for visits may lower it.
Nearly all of the gain is that of visits. Long lists do little here, since the median archive has 17 million records. `area` hardly gained, probably for its end dates.

A member received 36 KB/s of layers by this sample, against 22 in whole alliances of up to 100 million records. A few busy archives decide that figure, so it may be chance. We did not find out.

## What a keeper holds

Bytes a record of one tier, with its index, from the archive of rank 200. The first column has the old choices in the new encoding.

| Records | Before | With long lists | With 8 spans |
| --- | --: | --: | --: |
| 1 million | 15.1 | 21.9 | 13.9 |
| 4 million | 8.7 | 11.3 | 8.1 |
| 17 million | 4.7 | 6.1 | 4.4 |

On real machines a member had kept 130 to 163 MB just after loading a billion records, with the old lists. That is 17 to 21 bytes a record. A sample of 12 archives, which lacks the largest and has one tier each, gives 125 MB with the new ones.
A load by bulks leaves several tiers, which cost about 40% more than one, so live layers are enough to explain it. The gauge counts a dead layer for 30 s, and no dead space in packs. We did not look at those machines' files.

Long lists add about 30% at a billion. At 60 billion they add that to a quarter of the bytes, and 8 spans take 7% off the rest, so the [estimate](tiers.md#what-a-keeper-holds-at-60-billion) of 1.2 to 2.0 GiB hardly moves.
The real machines' figure, with 40 to 47% off a record for each fourfold, gives 1.1 to 2.0 GiB. **Both are extrapolations, and their upper end is the limit.**

## Chunks that were sent twice

Those machines also sent 60 to 100 KB/s of layers for each pair, five minutes after the load, where the design gives 22 at both 10 and 100 million records. Some had 60 MB queued behind a low paced rate.
By reading, a chunk that came after its request had timed out was thrown away and asked for again, and a source queued up to 32 MB a second whatever its uplink.
Now a late chunk counts, and a source serves no more than half of its uplink. With one keeper and an uplink of 40 KB/s, the owner had sent 19 MB for layers that take 12 with their index.
**We have not shown that this was the cause on the real machines.**

## Not cured

| | Why |
| --- | --- |
| `ranked`, and the down archive that spoils it | The weights are promised to be those of one index, and [no summary that only widens gives them](bugs/weights-without-a-member.md). Exact counts in tiers would need the words of every deleted record, and folds that never cover a record twice. A cache at each planner would seldom be hit, since most archives write between two such searches. Weights from only the archives with a match would cure both, and are a weaker promise |
| An area with an end date | A visit is one span, from the first use in its square to the last, so two strays fill the years between. Several visits for one square would help, but the empty word is in all 32 slices |
| Later pages | The cursor could serve as an end date for visits. `tidebench requests` counts only first pages, so we could not have measured it |
| `OR` in a bay | It has 4.2 contenders for its 10.5 asks. The planner finds the other proofs dearer than the asks |

## Wrong guesses

- **That bytes at keepers were what limited the lists.** [spans.md](spans.md#at-full-size) put an index of rare words at 10 bytes a record. A limit for each word costs under 2 at 17 million. The nearer limit is the size of a proof about two words with no floor.
- **That leaving words out of the records' text would make a sample cheap.** It took 8 µs a record for 17. Building postings straight from the corpus takes 3 to 4, of which making the record is 1.
- **That the new property test tested something.** Its second write was so large that the archive matched any word until its fold, and ten planted faults all passed. It now checks its own set-up, and catches each.
