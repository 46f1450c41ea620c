# Spans and neighbours: ruling out words that never meet

**Status: current in part.** Spans and neighbours stand. [manifest-format](manifest-format.md) replaced their encoding and the tiles of large bays, and [long-lists](long-lists.md) their sizes.

## The problem

At 1,000 nodes and 100 million `field` records a search made 53 requests, and 46 with no count, against targets of 45 and 36. Four kinds, 9% of the searches, made 29 of the 44 asks:
a bay's name and a subject word (`place`), a word at an instant (`known`), two rare words (`pair`) and a phrase (`quote`). Most archives have each of the words, and few have a record that matches.
[Words by place and age](words-by-place.md) had concluded that only keys of pairs could help, and that those were too many.

## First, a quick count

A run of 1,000 processes takes a quiet 32-core machine for a quarter of an hour. [`tidebench requests`](../docs/tidebench.md#requests-without-a-cluster) takes the real summaries, publisher, proofs and planner through
the same traffic in one process: 6 minutes on 8 cores. At 1a33730 it agrees with the processes, though the seeds differ.

| | all; with no count | `subject` | `place` | `known` | `pair` | `quote` |
| --- | --- | --: | --: | --: | --: | --: |
| 1,000 processes, seed 7731 | 53.3; 46.2 | 17.1 | 198 | 553 | 415 | 433 |
| One process, seed 101 | 54.4; 46.8 | 17.2 | 205 | 571 | 399 | 413 |

It also counts the **contenders**: the archives that no order of asking could skip. They were 39.5 of the 44.4 asks, and 193 of `place`'s 205. So the waves were not at fault.

## What a word's key could hold

`experiments/spans` tries each option with exact sets, in a minute. These are contenders at 100 million records, after two minutes of writes, seed 101. The last column weighs them as the mix does.

| For each word | `place` | `known` | `pair` | `quote` | of the mix |
| --- | --: | --: | --: | --: | --: |
| The last time, in doublings of age (about what we had) | 193 | 638 | 377 | 455 | 30.8 |
| The last time, exact | 179 | 611 | 372 | 441 | 29.3 |
| The first and last times | 174 | 422 | 316 | 428 | 24.6 |
| The last time, and 64 bits for parts of the archive by hash | 155 | 619 | 195 | 383 | 25.9 |
| The newest 8 spans, and anything before them | 145 | 345 | 206 | 384 | 20.1 |
| The newest 32 | 120 | 191 | 142 | 341 | 14.6 |
| 8 spans, keeping the widest gaps for the root of their age | 142 | 205 | 178 | 370 | 16.7 |
| 16 of those | 129 | 155 | 150 | 348 | 14.5 |
| 32 of those | 118 | 117 | 138 | 333 | 12.9 |
| **The last 31 uses, and one span from the first to the 32nd** | **121** | **157** | **143** | **344** | **14.1** |
| The same with 64; with 128 | 113; 109 | 121; 98 | 136; 134 | 331; 323 | 12.8; 12.0 |
| The same with 32, where two uses meet only if they end together | 115 | 157 | 134 | 335 | 13.6 |
| That, and two bits of each record's hash | 103 | 157 | 102 | 317 | 12.5 |
| Every use, exact | 74 | 56 | 73 | 246 | 8.0 |

Spans are rounded to 256 steps for each doubling of age. With 16 spans, 16 steps gave 18.5, 64 gave 15.8, 256 gave 14.5 and 1,024 gave 13.9. At 256 a time still takes two bytes.

Spans do little for `quote`, whose second word is mostly a very common one. A Bloom filter of the words on each side of a word does: 4 bits a side took 348 to 263, 8 to 213, 16 to 163, and **32 to 116**.
It costs two bytes for a word that occurs once, and one for a word so common that every bit is set. Keys of all adjacent pairs would be [13 times the keys](filter-keys.md#pairs-of-words-rejected).

**Why not the widest gaps, which need half the spans?** Which gaps survive depends on how the records were grouped. A merged segment's summary would then claim times that the tier built from its inputs
does not have, so no tier would be [recognised](summary.md) as covering it, and each merge would bring a fold. The last uses and one span for the rest merge exactly, in any order.

**Why time, and not a hash, to name the part of an archive?** Time is the same coordinate in every segment and tier, and one list serves three ends: an instant, an AND, and the bound, which is the last time at which the words meet.
A hash would do better for an archive whose records all have one date. We have not built that.

## Large bays

With those kinds down, `subject` was half of what was left. We had guessed that its bounds weakened because a place keys only its newest 128 records. We sorted its needless contenders by cause:

| For each search of the mix | 100 million | A billion | Ten billion |
| --- | --: | --: | --: |
| The archive has cells in over 8 places of the bay, so none was looked up | 4.9 | 7.5 | 20.9 |
| All other causes | 0.6 | 2.9 | 2.3 |

The famous bays are large, and a large archive has strays all over them. A word's places in one tile already shared a page, so a request now names tiles, and the planner looks in up to 128 places. No format changed.
That took `subject`'s contenders from 11.4 to 7.1 with 48 places, and to 6.4 with 128. The first cause had hidden the depth: records past it, or too wide to key, now leave 1.4 contenders a search at 100 million, and [many more at full size](#at-full-size).
Each place passes a word by chance once in 256 times. Three more bits saved 0.4 asks a search and cost 2.4 KB/s, so they lost.

## Measured

Seed 5521, which we did not tune on, after ten minutes of 10,000 records a second. Old is 1a33730, and new is d5b47b8. One run each, of 6,000 searches.

| | 30 million | 100 million | 300 million | Target at 100 |
| --- | --- | --- | --- | --- |
| Requests a search: old, **new** | 46.6, **25.0** | 54.2, **31.5** | 62.6, **41.0** | 45 |
| With no count | 41.1, **20.2** | 47.1, **25.1** | 53.9, **32.8** | 36 |
| With no count, across three sites: new | 22.3 | 28.5 | 37.0 | |
| Kept by each node, MB | 10.0, 17.5 | 17.9, 31.5 | 30.3, 54.2 | |
| Layers that it receives, KB/s, without headers | 24.6, 39.2 | 23.1, 36.0 | 21.7, 33.5 | 40 |

| Asks at 100 million, with no count | `subject` | `place` | `known` | `pair` | `quote` | `latest` |
| --- | --: | --: | --: | --: | --: | --: |
| Old | 16.1 | 181 | 559 | 423 | 451 | 31 |
| New | 9.3 | **121** | 163 | 137 | 124 | 31 |

**Two targets are missed.** `place` asks 121, not 100. And from 30 to 300 million the requests with no count grow by 62%, not by half, where they grew by 31%: 32 spans cover less of a larger archive.

What each change gains by itself, in requests with no count on seed 101:

| Change | Gain |
| --- | --: |
| Spans and neighbours (46.8 to 30.0). By the table of options, neighbours are about 2.3 of it | 16.8 |
| Tiles | 2.7 |
| Probing when a proof is expected to save 0.7 of an ask, not 0.3 | 1.0 |
| Not taken: probing from 8 targets, not 16 | 0.2 |
| Not taken: a first wave of 2; doubling while the page is short. Each adds a round trip at the median | 0.2; 0.3 |

The price: proofs grew from 171 to 256 KB a search, and the planner's time in this tool by about a quarter. A segment's summary takes 6.9 µs a record for 5.8, before later work on its speed, and is 41% larger.
On [260 processes](fresh-keys.md#cpu-on-260-processes), writes alone took 10% more CPU, loading 2% more, and writes with searches 7% less.

## On 1,000 processes, fewer requests were not less CPU

Requests fell by almost half at 100 million records, and the [passing rate](rate.md) on one machine did not rise: it fell from 1,600 to between 1,350 and 1,650, on other hosts and seeds. The asks that went were the cheapest, to archives with no match.
At 1,600 a second, proving, checking and choosing proofs took 13% of the nodes' CPU, and judging manifests 7%. The layers take 28 GB on one machine, so segments no longer all fit in its page cache.
We had tuned by the quick count, which sees neither.

We then switched two things on and off in running processes, on a machine with other work. Each row is two runs of 10 s at 1,400 a second. The rows share their searches and ran in this order, so the later two had warmer caches.

| | asks | cores | p99 ms |
| --- | --- | --- | --- |
| A proof is reckoned to save 0.7 of an ask | 27.2, 26.5 | 25.7, 24.6 | 105, 151 |
| **0.2** | 30.0, 29.2 | **23.5, 23.1** | 75, 80 |
| 0.7, and all probes for a key go to one keeper of its group (`experiments/affinity/keeper.patch`, on a459b3a) | 27.3, 26.3 | 24.1, 24.1 | 248, 83 |

So we took 0.2, for about 3% of the CPU. The table above this section is of 0.7.

**Wrong guess: the page faults were in the layers.** One keeper for a key would have left each reading a sixteenth of its copy. But of 26,000 sampled faults all were in segments, and a popular word then loads one keeper.

The same alliance took 21.8 cores for 1,600 a second just after a restart, and 24.6 for 1,400 six minutes later. We suspect the fresh tiers, of which a busy archive then has five or six, each with a proof of its own, and the collector, which went from 6 to 10%.
The host may have changed too. Fewer fresh tiers, for more traffic to keepers, is the next thing to try.

## At full size

A sample of the archives at their full size, by `tidebench requests --sample`. It counts contenders, to which the planner adds 6 or 7 requests at the sizes where we can run it.
Pages are looked for in only part of the records, which raises the count. At 60 billion each archive stands for 62, so one that is always asked adds 62 to a kind, and the largest that was sampled has about 340 million records, not 3 billion.

| Contenders, with no count | A billion | Ten billion, capped at 55 million | 60 billion |
| --- | --: | --: | --: |
| Archives sampled; share scanned | 100; 0.2 | 24; 0.01 | 16; 0.01 |
| **All** | **36** | **68** | **107** |
| `subject` | 13 | 29 | 76 |
| `place` | 169 | 344 | 317 |
| `known`; `pair`; `quote` | 338; 406; 286 | 538; 740; 511 | 668; 784; 478 |
| `pan`; `area` | 14; 14 | 18; 62 | 65; 89 |
| `prefix`: eligible | 79 | 51 | 23 |
| Kept by each node, MB | 94 | 375 | 1,070 |

**The target of 75 at 60 billion is missed: we count 107, and about 113 requests.** Prefixes are no longer a problem: archives of any size have all their keys, and are ruled out for nearly every rare one.

What would bring it to 30, by where the 107 go. None of this is built or measured.

| Contenders | Cause | Cure |
| --: | --- | --- |
| 23 | A bay has unkeyed records, under a cell whose time lies in the future. Misdated records and the padding of new cells both do that, and 256 such cells must serve the whole world | Cells of their own for records dated in the future, and a tier that stores each place's floor as a key |
| 13 | Other unkeyed records: past four million words, every place gets less depth, and tracks are too wide to key | A budget that grows with the archive, and keys by tile for wide footprints |
| 11 | Busy archives outgrow their fresh tiers between two folds, and are then open | Fresh tiers as large as the rate of writes needs |
| 14 | `pan`, `area` and `sea`, which we did not sort by cause. Probably 2,048 cells are too few, and future dates again | More cells, with the keepers |
| 40 | `place`, `known`, `pair` and `quote`: nearly every archive uses each word more than 32 times | Spans in proportion to the records, for words below some frequency. That is an index, of about 10 bytes a record: 9 GB at each keeper, where 2 are allowed |

So the first four could at best give about 50 requests, and 30 needs the last.

## Wrong guesses

- **That our ages were too loose.** Exact ones save 1.5 asks of 31.
- **That a place's depth was why bays grew costly.** The limit of 8 places came first. The depth matters only from about ten billion records.
- **That bitmaps of days would save 8 requests, and nothing on large archives.** The first half was too low. The second is nearer the truth: at ten billion records `pair` still has 740 contenders.
- **That fresh tiers could carry neighbours too.** That took a keeper's traffic to 44 KB/s, past its budget of 40, and failed gossip's test of costs. Without them it is 38, and `quote` has 116 contenders for 101.

## Do the tests notice?

`experiments/planted/manifest.py` has 17 more faults, in spans, neighbours and tiles. The property test finds each within its 32 seeds. It first missed one, a phrase across three words that share a position,
since its records had too few such words. One history in four now begins with a real segment of a release.

Reading the code for its speed turned up an older fault: of two words with the same 40-bit key in one batch, the second got no keys for its prefixes.

A change of keys has a price at the upgrade. Members of 1a33730 and later ones rule each other out only by area and time: with 16 of each, a rare word asked 17 nodes, and none of 1,849 answers was wrong.
