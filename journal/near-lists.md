# Wide asks from memory: the section `postings`

**Status: current.** It goes on from [cold-rounds](cold-rounds.md) and [cold-start](cold-start.md). **An ask of `field` takes 2.2 reads and 0.5 rounds, for 3.5 and 1.3. A record takes 141 bytes, for 145, so the target of 130 is missed.**

## The problem

In a large alliance most asks of an archive are wide, and most of those find little. On real machines a wide search took as long as the slowest of 110 shelves needed for its dependent rounds, on disks near their cap.
Nearly a third of all reads were of blocks of terms. Those take 2.3 bytes a record, but each lay behind its 32 lists and their positions, so holding them took a page apiece. `pair` read 9.4 times in 7 segments, for 14 words sought.

**The floor** is no read where nothing matches, and one for each hit, in one round.

## Method

`experiments/reads -archives 1000 -archive 36 -model`: a whole archive of 26.5 million records in 7 segments, and a cache of 900 MiB, which is a quarter of the files. These are 20,000 asks after 30,000, or 6,000 after 10,000 for `survey`.
Digests of the answers agreed in every comparison. Counts repeat within 2%. CPU is from a busy machine, where only a difference of a fifth means anything.
**With 50 archives, as before, the mix misleads:** searches of areas reach each archive far more often, and counts of `pan` alone were a quarter of the reads.

A record's 145 bytes were: bodies 45.8, entries 10.1, footprints 6.2, ids 6.0, ticks and pins 6.0, the table and filter of ids 7.1, docs of postings 32.4, positions 24.3, terms 3.3, and 3.8 else.

## No new number of the format

Release 0.5.0 refuses a later format, and a mirror or a shelf is sent segments as they are. A format 6 would need a second writer, and a word between the machines on when to change.
So the records stay as they are, and the terms go in a section of another name. To 0.5.0 such a segment lacks its terms, which is no worse than having those of tokenizer 5. It searches the records, and rebuilds. An upgrade is still one rewrite.
The code of 0.5.0 gave the answers of a scan to 400 searches of such a segment, and again after its own rebuild. `.ci/upgrade paired` passes. No real shelf of 0.5.0 was run.

## What each change gains

Reads and rounds an ask. Each row adds to the one above.

| | `field` | `pair` | `place` | `known` | `quote` | `citation` |
| --- | --- | --- | --- | --- | --- | --- |
| 48367c3d | 3.5, 1.3 | 9.4, 2.2 | 6.7, 2.1 | 9.4, 4.4 | 21, 6.6 | 19, 9.8 |
| **Blocks of terms together, and the docs of lists of up to 4,096** (`dictionary.go`), all kept by the cache (`pagecache/frames.go`). **Fine ticks** (`fineticks.go`), which change only `known` | 2.7, 0.9 | 0.8, 0.3 | 5.2, 1.5 | 6.5, 1.8 | 25, 8.2 | 29, 20 |
| **Scouts that sift** by every word, in all segments together (`scout.go`). Pins are no longer kept | 2.4, 0.6 | 0.9, 0.3 | 4.2, 0.8 | 6.4, 1.8 | 20, 3.2 | 19, 4.8 |
| A page screens its leaves, and reads only once enough have passed | 2.4, 0.5 | | | 6.3, 1.3 | | 19, 4.4 |
| Lists of up to 16,384 docs are near | 2.2, 0.5 | 0.8, 0.3 | 3.2, 0.6 | 6.2, 1.2 | 21, 3.2 | 19, 4.2 |
| **Packed positions** (`positions.go`) | 2.1, 0.5 | 0.7, 0.2 | | | 19, 3.0 | 18, 3.9 |
| A larger filter of ids, and the two cures for real text below | **2.2, 0.5** | 0.7, 0.2 | 3.2, 0.6 | 6.2, 1.2 | 20, 3.1 | 19, 4.6 |
| The 99th percentile of rounds, first and last | | 8, 2 | 18, 3 | 76, 18 | 31, 20 | 106, 81 |
| CPU in µs, first and last | 114, 94 | 164, 75 | 220, 143 | 202, 174 | 706, 539 | 2,269, 1,188 |

`prefix` went from 1.8 reads to 0.2, and `survey` from 5.5 reads and 2.3 rounds to 5.4 and 1.4. What is left of `place` and `known` is mostly their hits.
With lists of up to 4,096 near, or 16,384, `field` took 3.7 or 3.6 reads in 600 MiB, for 4.5, and 1.6 in 1,300 MiB, for 2.2.

**Worse:** `subject` takes 0.6 reads for 0.3, and `synonyms` 2.4 for 1.5, since less of the cache is left for them. `place` with a floor takes 104 µs for 75, and `topic` 436 for 341. `quote` and `citation` read 30% more bytes.

- **Ids.** The filter passes one absent id in 700, for one in 200, at half a byte a record. A shelf also tests an id against a segment's bounds before it reads, which it had done only for 32 ids or more.
- **In memory** scouts halve the CPU of `citation`, so long phrases have them there too.

**On a quiet machine, in turns, three times each,** 3db40fe7 and b1afff1c took 11.2, 8.8, 8.2 and 8.5, 8.0, 8.9 µs to build a record. The peak of memory rose from 1,640 MiB to between 1,860 and 1,980, and we did not find why.
With all in memory, an ask of `field` took 69, 86, 70 and 70, 71, 74 µs, and a count of a common phrase 5.0, 5.3, 5.1 and 4.9, 4.8, 8.3 ms. The later commit has other changes too.

## From a cold start

One process had a third of a disk, as one shelf of three does: 1,000 reads and 43 MB a second, by a meter put into the cache's reads for this trial. It was offered 350 asks a second, once each way.

| In time, by ten seconds | 1st | 2nd | 3rd | 4th | 5th | 6th | 9th |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 48367c3d | 33% | 44 | 53 | 81 | 92 | 98.0 | 99.0 |
| The new layout | 30 | 52 | 73 | 98.7 | 99.7 | 99.7 | 99.9 |
| **And a miss of an expected page brings up to eight** | 41 | 84 | 98.7 | 99.9 | 99.8 | 99.7 | 99.9 |

The preload may now displace other pages. Doubling its pace changed nothing. No real machine has been restarted with this.

## Real text

Three segments of a million captions in four languages, and three of 250,000 incident reports, were drawn from 116,000 and 1,183 texts. The cache had about a third of the files. Words were drawn by their use, so most searches have only common ones, which is the worst case.

| Reads, rounds | Two words | A phrase of two | Of three to five | Bytes |
| --- | --- | --- | --- | --- |
| Captions, 48367c3d | 5.4, 2.7 | 16, 8.5 | 44, 29 | 82.7 |
| At first | 4.9, 2.2 | 21, 9.9 | 50, 31 | 80.5 |
| **Now** | 3.3, 1.3 | 17, 9.2 | 45, 29 | 80.5 |
| Incidents, 48367c3d | 2.9, 1.3 | 4.8, 2.7 | 14, 8.0 | 361.3 |
| At first | 4.7, 1.3 | 11, 4.3 | 29, 13 | 361.2 |
| **Now** | 3.5, 1.2 | **8.3, 3.9** | **23, 12** | 361.2 |

Counts of phrases take 0.9 to 1.2 times as long, cold or in memory. **Cold pages of phrases in the incidents are worse,** and the long ones take 2.4 times as long. Each text is there 600 times, so every phrase fills its page at once.

- **Wrong guess: that words have nothing to do with each other.** A scout sized its first outing by that, and read far too much of a real phrase. It now shortens one whose first two words go together.
- **Wrong guess: that rare words' lists are always worth their memory.** An expected page that nobody uses now goes, and comes back as an ordinary one.

## Not built

**Marks of neighbours.** An oracle stood in for them, in scouts, for words of up to 4,096 docs. It charged a read for the marks, and nothing for their room.

| | Bytes a record | `field`: reads, pages | `quote`: reads, rounds | `citation` |
| --- | --: | --- | --- | --- |
| None | | 2.1, 10.0 | 19, 3.1 | 18, 4.0 |
| 4 bits a side | 5 | 1.9, 7.2 | 15, 3.7 | 14, 3.9 |
| 7 bits | 9 | 1.7, 6.2 | 12, 3.3 | 14, 3.7 |

They save no round, and a match must still be checked in the commoner word's positions. Only exact marks for the commonest words would end that, with a table for each segment that merges must translate. `quote` is now a third of all reads, so this is the next thing to try.

- **130 bytes.** Packing positions saves 5.4, fine ticks cost 1.0 and the filter 0.5. Tighter footprints, ids and spans, a smaller table of ids and a larger book would save about 11 (est.), and all need a format 6. Without rare words' positions, a phrase would read a body for each candidate.
- **Packing of positions from 64 on** would save 0.4 to 2.7% of the incidents, by counting.
- Reading across gaps of 10 pages, for 6, saved 5% of the reads for 13% more bytes. A quota of 60% for expected pages gave 2.3 reads, and 85% the same as 75.
- **The builder** has a flat profile: terms 23%, bodies 21, the generator and parser 20, and rows 9. Writing the new section is 3% of it.

## At 25 billion: what to do next

Real shelves made 3.7 to 4.9 reads a call, and at 2,000 searches a second the disks were at their cap. The figures above are for all asks, and over half of those read nothing. A shelf gets mostly the wide ones.
With only those kinds, a new seed and a cache of 30%, the model has 3.1 reads an ask. **About two thirds are of hits,** each with its row, and a quarter are of `quote`'s lists. Counts are a tenth of the asks and make a fifth of the reads.

| Trial | Reads an ask | Pages |
| --- | --: | --: |
| As it is | 3.1 | 12.2 |
| Reading across gaps of 12, 16 or 24 pages | 3.0, 2.9, 2.9 | 14.1, 15.2, 16.9 |
| Wider margins around a hit's row | 3.2 | 12.8 |
| **Each ask is for at most three hits** | **2.0** | 8.0 |

Hundreds of archives each read up to a page of hits, of which the search keeps one page in all. So the third that is needed lies with the planner and the head: fewer hits in a wide ask, or a floor for it, also in a count.
The last row leaves out the second asks of archives that have more of the page, which cost a far trip. It was not built.

On the one machine that we worked out, the processes that read much had 0.5 to 0.7 reads a second for each MiB of cache, so its memory was divided about as meant.
