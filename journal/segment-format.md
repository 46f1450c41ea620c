# Segment 5, the catalogue and the log's bodies (a design)

**Status: current.** The segment, the sorted build, the log, shelves and backups are built. [segment-5](segment-5.md) says where the first two depart from this, and has their figures. [store-log](store-log.md) does so for the log and the catalogue, [hidden](hidden.md) for who may see a record, and [shelves](shelves.md) for the rest. The figures here are a prototype's.
That had the order, the codings, the summary from postings, the sorted build and the merges. Nothing of the catalogue, the log or shelves was built, and figures marked *est.* were not measured.

One format must serve an archive of 3 billion records on shelves, a mirror that takes over, hidden records and `/changes`. Each change of format rewrites every archive, so they come together.

## In short

1. **The format has no order of docs, and no table of regions.** A merge works the order out from the docs that it keeps, and sorts the postings again. Regions only say which segment a doc goes to.
2. **A summary's keys are not stored.** They are derived from the postings, exactly, for any set of docs.
3. **Bodies, ids and entries are packed in bits.** Postings stay as they are, with their positions moved apart.
4. **A hidden record is a deleted one, to a reader who may not see it.** An embargo lapses by an entry of the log.
5. **The log says what each change kills,** so no replay seeks an id that is new, and none needs a shelf.

| Target | 0.3.0 | Prototype | |
| --- | --: | --: | --- |
| A word in the busiest bay, at full density, at a tenth of the CPU | 8.2 ms | 0.40 ms | Met |
| A word in a quiet bay, at 50 million | 201 µs | 153 µs | |
| Small archives get no slower | 1 | 0.84 to 1.03 | Met, within the noise |
| Counts at half the cost | 1 | 0.95 at 50 million, 0.75 at full density | **Missed.** Only a word in a busy bay is about half |
| 150 bytes a record on `field` | 200 | 143, and up to 3.5 for sequences | Met from a million records. Ids that look random add 4 (est.) |
| No real file grows | | 6 to 56% smaller | Met |
| A load at a quarter of the CPU, which is 16.6 µs here | 66 µs | 13 to 16 in order, 17 from a file | Met in order, and just missed from a file |

## Method

CPU time, in process, with everything in memory, on four cores of a virtual AMD EPYC whose other 28 were busy. Layouts take the same asks in turn, for three rounds of new asks after one that is not timed.
Brackets have the least and the greatest ratio of a round. Differences under a tenth mean little. Every answer, with its bodies and count, was compared between the layouts, and samples of them with a scan of the records.
The corpus is `field`. Seed 412 was used for tuning, and 514 and 517 only for results. Format 4 was mostly read by the prototype, which does so about 4% more slowly than 0.3.0.
*Dense* is the busiest bay of an archive of 3 billion, and *a month* is its 3.6 million records of the last 30 days of a full era.

## The order

### Within a segment

Docs are sorted as before: by era of 13 months, size and place. A **patch** is the docs of one era and size in one tile of 2.8 by 1.4 degrees.
A patch with 32,768 docs or more is cut by time into equal **slices** of at least 16,384, and at least 32 times the square root of its docs. Each is sorted by place. An era has the slices of all its patches first, by their newest docs, and then its other docs.

So a segment with no such patch has exactly today's order, and needs no setting. A busy bay gets slices of hours, and a quiet one beside it keeps its eras.

| A month, dense; µs | A word in the bay | The same until some day | A map's window | A count, any kind |
| --- | --: | --: | --: | --: |
| Today's order, in a segment that has only that month | 2,597 | 9,138 | 284 | 2,675 |
| Eras of 3 days everywhere | 683 | 1,569 | 195 | 2,430 |
| Slices of 262,144, patch by patch | 1,314 | 3,441 | 210 | 2,755 |
| Of 32,768 | 521 | 1,077 | 206 | 2,923 |
| Of 8,192 | 334 | 639 | 292 | 3,242 |
| Of 4,096, in patches of 0.7 degrees | 397 | 807 | 215 | 3,149 |
| Of 16,384, all patches as one (another run, in which 32,768 gave 570, 974, 222 and 2,283) | 155 | 310 | 398 | 2,996 |

Two lessons. Dividing segments by time is not enough. And cursors only go forwards, so the newest slice of *every* patch must come before the second of any.

| The same month, with all of format 5; µs | A word in the bay | The same until some day | A count in a box | A count, any kind |
| --- | --: | --: | --: | --: |
| Format 4 | 2,956 | 7,390 | 1,207 | 2,174 |
| Slices of 16,384 | 360 | 529 | 2,288 | 976 |
| **And at least 32 times the root of the patch** | **459** | **683** | **1,715** | **882** |
| 64 times | 659 | 960 | 1,382 | 855 |
| 128 times | 859 | 1,709 | 1,168 | 905 |

An archive with dates and no times (seed 514, 6 million in 20 days) went from 2,938 µs to 507 for a word in the bay. Docs that tie stay in order of place, so a day is sliced by that.

| 16 million records in 4 segments; ratio to today's | Pages | A word in a quiet bay | Pages until some day | Counts |
| --- | --: | --: | --: | --: |
| No slices | 0.99 | 1.03 | 0.98 | 0.86 |
| **Slices of 16,384** | **0.94** | **1.05** | **0.63** | **0.95** |
| Of 4,096 | 1.02 | 1.31 | 0.50 | 1.30 |
| No eras: zones of 1 million docs, slices of 65,536 (this row and the next two are divided by time, with no pins and positions in place) | 1.08 | 1.43 | 0.68 | 1.14 |
| Zones of 262,144, slices of 32,768 | 1.11 | 1.27 | 0.71 | 1.21 |
| Zones of 65,536, slices of 32,768 | 1.09 | 1.03 | 0.90 | 1.06 |

### Why there is no table

The plan was a table of regions, each with its own length of era, kept in the catalogue and named in each footer, so that merges could go on streaming. We did not build it.
It would be chosen before the data is known, and would differ between a node and its mirror. Each change of it would outdate every segment of a region, and a merge of segments under two tables would have to sort anyway.

So we measured sorting. A merge that takes its inputs in **any** order costs 2.5 to 3 µs a record, all told. A cut of 0.3.0 took 12, most of it for the summary.
It reads the places of the kept docs, arranges them, copies rows in batches of 16 MiB, and sorts each term's postings by two passes of a radix sort.
It needs about 60 bytes a doc while it arranges, where today's needs 17, and holds the positions of one term. The order can now change in any release, with no migration.

### Among segments

A cut deals docs out by **region, and then by time** into equal pieces. A region is a run of tiles along the curve, with at least two full segments' worth of docs and 1/128 of the archive.
Regions are worked out for each cut from the marks that the catalogue has of every segment. A run is halved at the roundest number of tiles that leaves enough on both sides, so boundaries seldom move as the archive grows.
If one does move, no file becomes wrong. Cuts go by depth as today, with each mark's key now its region and then its time.

| 16 million records in 23 to 26 small segments; µs | Pages | A word in a quiet bay | Counts | A count in a quiet bay |
| --- | --: | --: | --: | --: |
| By era and place, as today | 212 | 134 | 683 | 251 |
| By time alone | 223 | 158 | 684 | 274 |
| **By regions of two segments or more, and time** | **187** | **98** | **600** | **185** |
| Of four or more | 196 | 113 | 668 | 222 |

### All of it together

| Seed 517; µs in format 4, and in 5 | 50 million | Dense, a full era of 44 million |
| --- | --: | --: |
| Any page | 350, 260 (0.69 to 0.77) | 6,207, 419 (0.05 to 0.08) |
| A word in the busiest bay | 417, 381 (0.80 to 0.99) | 8,246, 402 (0.04 to 0.05) |
| The same until some day | 2,453, 768 (0.30 to 0.32) | 44,504, 1,039 (0.02 to 0.03) |
| A word in another bay | 201, 153 (0.69 to 0.81) | |
| A map's window | 197, 236 (**1.10 to 1.28**) | 413, 527 (**0.76 to 1.95**) |
| A rare word, in 12 segments and in 14 | 55, 67 (**1.12 to 1.26**) | |
| Any count | 1,322, 1,262 (0.94 to 0.98) | 18,658, 14,048 (0.68 to 0.83) |
| Of a word in the busiest bay | 3,304, 1,948 (0.55 to 0.63) | 19,731, 9,527 (0.46 to 0.50) |
| Of a map's window | 2,284, 3,046 (**1.33 to 1.34**) | 11,063, 24,716 (**2.10 to 2.35**) |
| Of an area with a time or a tag | 3,633, 3,980 (0.96 to 1.22) | 23,099, 33,639 (**1.23 to 1.56**) |

The dense figures are of that era alone, and of the asks that touch the bay. They were compared between the formats, and not with a scan. A quiet bay was measured only up to 50 million.
With seed 412 and slices that did not grow, a word there took 11,077 µs and 410, and counting a window three times as long as before.
From an empty page cache, 4,000 asks of 16 million records read 480 MB, against 620. That is one run, and nothing was measured in less memory than its data.

| One small archive, the whole mix, against the released code | 2,000 | 20,000 | 200,000 | 1 million |
| --- | --: | --: | --: | --: |
| Bytes a record, format 4 and 5 | 669, 296 | 409, 182 | 268, 152 | 224, 146 |
| CPU: the median ratio of 7 or 9 turns | 0.99 | 1.03 | 0.99 | 0.84 |
| Its range | 0.68 to 1.51 | 0.71 to 1.41 | 0.91 to 1.05 | 0.78 to 1.02 |

### Counts

A count's profile is flat, and each change gains little. At 16 million with no slices, narrow entries and the codings gave 0.94, pins 0.94 with them (0.68 for a box, from 0.93), and positions apart 0.86. Slices took that back to 0.95.

The larger gain needs no format. On a region's third count in a segment, the search tests all its docs once, and keeps **the set of those inside**. Later counts read only postings and that set.
For a word in the busiest bay that gave 0.49 at 16 million and 0.42 on the dense month, by itself. It does nothing for a box, or for an outline that is seen once.

At 50 million what is left is boxes (25%), two words with no area (19%) and areas with no word (18%). We would next try deciding a box's leaves from the sieves, and intersecting two lists a block at a time.
Neither needs a format. Blocks that are bitmaps would, and were not tried: we guess a quarter off two words. If they are wanted, add them before step 6, as a block whose width is 255.

## A segment of format 5

The envelope is that of format 4: sections, page checksums, parity, the spare section and the footers. The format's number is 5, which 0.3.0 refuses as newer. Fixed numbers are little-endian, and bits fill a byte from its least significant.

```
+-----------------------+ -+
| phrase book           |  |
| groups of rows        |  |
| heads of the groups   |  section "records", version 2, required
| tree                  |  |
| ticks and pins        |  |
| id table              | -+
| section "id filter"   |  as in format 4
| section "terms"       |  the format's number says where positions lie
| section "audience"    |  derived from the records
| section "written"     |  carried from merge to merge; it may be missing
| section "bounds"      |
| section "outline"     |  in place of "summary"
| section "columns"     |  as in format 4
| section "spare"       |
+-----------------------+
| checksums, parity, footers
```

The heads of `records` and `terms` in the directory are unchanged. The section `bounds` has **Bounds**. A segment's **digest** is the SHA-256 of the whole file, taken as it is written.

| Bounds | |
| --- | --- |
| 1 `#` docs, 2 `#` words | |
| 3 `[]*` envelope | The children of the tree's root, up to eight, as the tree has them |
| 4 `[]` marks | 32 of `tile u16, sort time i64`: evenly spaced docs in the order of tile and time |
| 5 `[]` least id, 6 `[]` greatest id | By length and then by bytes. A serial id that is new lies beyond every segment's |
| 7 `#` greatest sequence | In `written` |
| 8 `#` hidden docs, 9 `#` earliest embargo | As of the outline's clock |

Tagged fields are written as in [register.md](register.md#formats): `#` is a number, `[]` a blob, `*` may repeat and `!` is required.

### Rows and entries

```
group: | row ... | entry ... | 0 u64 | head |                       256 docs
row:   | id | length, footprint | before, after | words | body |    as in format 4, but for the id and the body
entry: | back | sort | exact | reach | length | x | y | 0 to a whole byte |
head:  | offset of the entries u64 | base of sort i64 | unit of sort u64 | bases of x, y for boxes u32 × 2 |
       | for points i32 × 2 | unit of points u32 | widths of the seven fields u8 × 7 | 0 | docs u16 | group u16 | 0 u32 | CRC-32C u32 |
```

A field's value is its base, plus its unit times the bits stored. Units are the greatest common divisors in the group, so whole seconds, dates and six decimals cost nothing for their zeros.
X and y are the halves of today's locator. A box's half is first turned left by 8 bits, so that its size is lowest. If `sort` needs over 57 bits, `back` takes 32.
An entry of format 4 is one case of this, with no bases, so **one reader serves all formats**.

The table of heads repeats each group's, from a multiple of 64 bytes. A head says where it lies and has a checksum, so salvage finds groups by searching for them, and guesses nothing.

### Ticks and pins

```
ticks: | start u8 × 64 | end u8 × 64 |                                   of each leaf, from a multiple of 256
pins:  | west u8 × 64 | east u8 × 64 | south u8 × 64 | north u8 × 64 |   likewise, after all ticks
```

**Pins** are to places what ticks are to times: `min(floor((v - low) × (256 / (high - low))), 255)` in float64, within the leaf's stored box, and 0 if that has no width.
They mean nothing in a leaf where some doc has no footprint.

### The book, ids and bodies

```
book:        | slot × phrases | text of long phrases | spelling of ids | codes | passages |
first slot:  | 1 if bodies are packed, + 2 u8 | 0 × 3 | offset of the spelling u32 | 0 × 8 |
spelling:    | length, stem | length, alphabet |
id:          | characters after the stem u8 | the number of each in the alphabet, in as few bits as that allows |
             | 255 | length, id |                                    any other id
codes:       | tables u8 | table ... |                               only if bodies are packed
table:       | the class before u8 | length of the escape u8 | count uvarint | (class u8, length u8) ... |
```

A packed body is a run of symbols. Each is a canonical prefix code of up to 10 bits for its **class**, and then its operand. The code comes from the table of the class before, or from the first table if that has none.
Codes are assigned by length, then by class, with the escape last. A class that a table lacks is the escape and 8 bits. There are at most 64 tables.

| Class | Means | Operand |
| --- | --- | --- |
| 0 to 110 | Two digits, one digit, the id, as today | |
| 111 | Raw bytes | A number, one less than their count; 8 bits each |
| 112 to 123 | A space and 1 to 12 small letters | 5 bits each |
| 124 | A copy | Two numbers: its length less 8, and its distance |
| 125 to 195 | The first 71 phrases, of which four are the facts | |
| 196 to 251 | The other phrases, in order | `(class - 196) / 4` bits |
| 252, 253, 254 | The next word has no space, a capital, or both | |
| 255 | The end. It also stands before the first symbol | |

A number n is 5 bits for the width of n + 1 less one, and then n + 1 without its top bit.
Reading an id needs only the first slot and the spelling, and must not load the whole book, as the prototype does.
A book packs bodies only if it is trained for 131,072 docs or more, and that saves a quarter. Otherwise they stay bytes, as in format 4.

### Postings

```
up to 64 docs:  | gap uvarint ... | positions |                      as in format 4
more:           | positions | block ... | (last doc u32, end of block u32) ... | blocks u32 |
block:          | docs u8 | width u8 | start of its positions uvarint | their length uvarint | gaps |
```

Ends of blocks count from the first block, and starts of positions from the list's.

### What each change gains

| Bytes a record, dense, seed 412 | Format 4 | Format 5 |
| --- | --: | --: |
| Bodies | 75.2 | 45.8 |
| Postings and positions | 56.0 | 57.2 |
| Entries | 22.0 | 11.4 |
| Ids | 17.0 | 6.0 |
| Summary | 8.7 | 0.01 |
| Ticks and pins | 2.0 | 4.0 |
| The rest | 19.4 | 19.1 |
| **All** | **200.3** | **143.5** |

At 50 million it is 199.8 and 143.2, with entries of 12.2 and ids of 5.0. At 200,000 the stored summary was 74 bytes a record, so most archives gain most from losing that.

| Real files, as `import` reads them; bytes a record | Format 4 | Format 5 | What gained most | Bodies packed too: bytes saved, and the time to read one |
| --- | --: | --: | --- | --- |
| NAIP STAC Items | 419 | 378 | Ids | 45, 1.24 |
| Spill reports: diesel, oil | 2,081, 2,168 | 910, 972 | No keys | 104, 1.16 |
| Storm events | 2,234 | 1,512 | No keys | 85, within the noise |
| Sargassum: events, occurrences | 261, 284 | 239, 216 | No keys, ids | 11 and 72, 1.2 |
| Bays, coastline, ports | 1,597, 730, 266 | 1,503, 661, 194 | No keys | 322, 129 and 30, 1.2 |

None has 8,192 records, so their bodies stay bytes, and reading one took as long as before, within the noise, but for the occurrences (1.2). No large real file was at hand.

### The outline, and keys from postings

```
outline: | clock uvarint | (audience u8, length, outline as in format 4's first block, with no visits) ... |
```

There is an outline for each audience that has docs: 0 public, 1 members, 2 own. A doc whose embargo is after the clock counts as own. Cells and steps come from the rows as they are written, and tags from the terms.
Only the census of properties needs records. A merge joins those of its inputs, and reads the records only in a purge, for an input that has lost docs, or for docs whose embargo has lapsed since.

`Source.Load` derives the keys. It reads the rows, and the postings twice. The first pass puts a byte for each word back in its place, so the second has each term's exact neighbours.
On the same records, all four kinds of key came out **identical** to today's stored ones, once a visit's weight was counted in words in both. It leaves out any set of docs, so deleted and hidden records are in no key.
It takes 2.3 µs a record in a full segment, against about 7 to make them from records at each cut. That holds about 60 bytes a doc, and the keys. It took 5.8 µs in segments of 80,000, which have more keys for each record.

A merge or a cut now parses nothing. A summary is read only after a staged write, a lost checkpoint or a purge, since the publisher's checkpoint says up to which sequence it covers, and no longer names segments.
Until that publisher is built, a merge's outputs take on "covered" if all its inputs had it. A summary that `summary.Write` has stored can still be a `Source`, which the abridged corpus needs.

### Who may see a record

```
audience: | run ... |                                                 empty if every doc is public, with no embargo
run:      | visibility u8 | embargo, or 0 | count | gap ... |   uvarints,     by embargo, and then visibility
```

The archive has a **clock**, which only an entry of the kind *lapse* moves. A doc is own while its embargo is after the clock. So both machines and every shelf agree, at each sequence, and a lapse widens the manifest before it is shown, like any write.
The leader appends one within seconds of the earliest embargo, and before any write whose embargo has passed but is after the clock. An archive that cannot write keeps such records hidden.

A part has three bitmaps, one for each kind of reader: its deleted docs, and those with the docs hidden from that reader. They are one and the same if the section is empty, so that costs nothing.
The search is given one as `Part.Deleted`. Counts, groups, listings and the weights of words already leave out deleted docs exactly (`livestats.go`), and need no change. With a tenth of the docs hidden, pages cost 1.06 times as much and counts 1.16. These need a change:

- Tallies are keyed by the kind of reader too. Memos and sets of a region's docs say nothing of who is live, and are shared.
- Extents and names of properties come from the reader's outlines. A stored one still covers a record that has since been hidden. So a write that hides one has that segment's outline derived again in memory, from its rows and columns without the reader's bitmap, before it is acknowledged.
- `ErrTooBroad` must count only the docs that the reader may see.

0.3.0 stored these two properties like any other. So the first start after the upgrade looks for their names in each segment's columns, or in the bodies of formats 2 and 3, before it serves. An unknown value there counts as own.
If the section is damaged, all docs count as own until it has been derived again. The time that a search takes can still depend on hidden records.

Separate segments for each audience would need no section. But a lapse would then rewrite records, a million of them within the minute, and each flush would make three files. Not built.

### When a record was written

```
written: | group's bits ... | head of each group ... | default u64 |      a group here is 1,024 docs
head:    | offset of its bits u64 | least sequence u64 | greatest u64 |      all 0 if no doc has one
bits:    | which docs have a sequence u64 × 16 | for each of those, its sequence less the least, in as many bits as the greatest needs |
```

A doc with no sequence has that of the segment's **default** in the catalogue. A staged segment is made before its sequence is known, so it has no section, and its default is its entry's.
A merge drops the sequences at or below the **horizon**, which is the oldest that `/changes` answers for, and its output's default is the horizon. So records older than 30 days cost nothing, and nor do those of earlier formats.
A segment takes 0.2 bytes a record if 1% were replaced lately, 1.4 after 1,000 bulks, and 3.5 if all of it was written this month at 50 writes a second.

A doc has changed at its sequence or, if that is later, at the first lapse that passed its embargo. `/changes` takes sequences in order, and passes over segments and groups by their greatest.
Within one sequence, which may have millions of records, it pages newest first as a search does. So a place in its cursor is a sequence and, for the one archive that a page ends in, a rank and an id. No merge changes those.
(It was [built otherwise](changes.md), with fixed windows.)
The publisher can rebuild its tiers below the horizon only all together.
The section cannot be derived. If it is lost beyond the parity, the horizon rises to the segment's greatest sequence, and older cursors get their 410.

Sorting and sums by a property need no room: a block of `columns` has each property's values in order, with their docs. Distance has the tree and the pins.

## The log

Frames, entries and marks are [the register's](register.md#a-machines-log), and the log's format becomes 2. A log of format 1 is replayed and flushed, and never appended to. These are the bodies, which are the same bytes at both machines.

| Kind | Body |
| --- | --- |
| 1 write | 1 `#` the leader's time, in seconds. 2 `[]*!` Change |
| 2 staged | 1 `#` time. 3 `[]*!` Segment. 2 `[]*!` Change, for each record that they replace, or 4 `[]!` the digest and size of a staged file of those |
| 7 shelving | One step: set-up, fence, hand-over, merge, move, forget, the two ends of a purge, adoption or loss. See `layout.Change` |
| 12 lapse | 13 `#!` the clock |

| Part | Fields |
| --- | --- |
| Change | 1 `[]!` the JSON to write, or 2 `[]!` an id. 3 `#!` what had the id: 0 nothing, or 1 + its audience at that moment. If that is shelved, 4 `[]!` the first 8 bytes of its segment's digest and 5 `#!` its doc. Otherwise 6 `#` its sort time |
| Segment | 1 `[]!` digest. 2 `#!` size. 3 `[]` Bounds. 4 `[]*!` shelves. 5 `#!` default sequence, or 0 for this entry's. 6 `#` the purge that it follows. 7 `[]` the digest and size of a staged copy of its outline section |

A change that found nothing needs no search at a replay or at the other machine, and that is 93% of `field`'s. Any other is sought only in the segments whose envelopes hold its sort time.
The leader decides each change against the log before it, pending entries included. So it appends a hand-over or a merge only when it can name every doc after it, and refuses a digest whose first 8 bytes it already has.

**A hand-over names no id.** Each machine deletes from its own segments the live records that were written before a fence, and whose sort times are up to a limit. The count must agree.
It takes no region, since that would make the tiles part of the format: the pieces are by region, and all go at once. The old segments then go by ordinary merges.

## The catalogue

It is a state file of format 2, of tagged fields. An archive with no shelves and no hidden records has only fields 1 to 7, and the register's.

| Field | |
| --- | --- |
| 1 `#!` flushed, 2 `#!` sequence, 3 `#` removed, 4 `#*!` logs | As today. Only shown entries are flushed, and a log stays while it has an entry above the floor |
| 5 `[]*!` a segment of its own | 1 `#!` file. 2 `[]!` Segment, with no digest for an earlier format. 3 `#!` newest. 4 `#!` its ".del" file. 5 `[]!` its other deletions. 6 `#` the publisher covers it |
| 6 `#!` horizon, 7 `[]*` day | A day is a sequence and its time. One is added with the first write of each date. The horizon rises to the last day that has 31 after it, and is 31 days old |
| 8 `#*!` lists of the gone | Files, oldest first |
| 9 `#!` clock, 10 `[]*!` lapse | The clock and the sequence of each lapse above the horizon |
| 11 `#!` the file of shelved segments | |
| 12 `[]*!` recent deletions of a shelved segment | 1 `[]!` digest's start. 2 `[]!` docs, in the order of the log |
| 13 `#` the last purge begun, 14 `#` ended | Their sequences |
| 16 `[]!` mark, 17 `[]!` chain, 18 `[]*!` setups, 19 `[]*!` runs | The register's |
| 20 `#*` id runs | A cache: see the table below |

| File | Holds |
| --- | --- |
| `N.shelved` | The shelves. For each shelved segment: its description, its copies and its deleted docs, in the order of the log. Then the union of their outlines. Only an entry of kind 7, or a spill, replaces it |
| `N.del` | As today |
| `N.gone` | `sequence, less the one before uvarint | audience u8 | length, id`, for each record that was deleted or replaced, in blocks that each start with their whole sequence. A flush writes one, small ones are joined, and one that is all below the horizon goes |
| `DIGEST.seg`, `DIGEST.staged` | A segment on a shelf or in a backup, and any file that waits for its entry |

**Versions of deletions.** A segment's deletions only grow, in the order of the log. So a version is **their count**, with the sum of a 64-bit hash of each doc as a check, and it is the same at both machines.
A request to a shelf names each segment's digest and version, and the clock, and carries the docs that the shelf has not confirmed. The shelf searches exactly that version, or refuses.
A sum that differs, as after `accept-loss`, has the head send the whole list. The head keeps no bitmap of a shelved segment.

A replay leaves shelved segments alone up to the catalogue's sequence, so nothing is counted twice.

**The gone** give `/changes` its deletes: the ids after the cursor that the reader could see, less those that match now. A purge deletes those files, and if any had an id, raises the horizon to its own sequence. So does a loss with gaps. The runs tell a cursor of a history that was given up.

**Backups** are a folder or bucket of files that are named by their content, and a list for each backup, which is written last. A segment that is there is not copied again.
A file is removed only when no list names it. The head's own segments differ between the two machines, so only shelved ones are shared between their backups.

## The sorted build

`index.Build` writes a final segment from records that come in order, in one pass. `tidebench load` can locate and sort its records first, and call that.

A file comes in any order. Its records are parsed once, into **runs** of 250,000, which are ordinary segments. `index.Deal` then merges many runs into many final segments at once, and reads each posting once.
So there is no format for spilled records, and the load needs the archive's disk twice. Spilling the JSON by region would parse it twice, and take 390 bytes a record. That was not built.

| µs a record, on this machine | |
| --- | --: |
| 0.3.0: a real node takes 13 million over HTTP | 38.0 |
| And each cut, of which 150 million needs 2.3 | 12.4 |
| **So, until the segment is final** | **66** |
| One pass, over the builder of 0.3.0 | 17.2 to 22.0 |
| `Build`, with no stored keys, and in batches that keep each table in the cache | 12.9 to 15.2 |
| Of those two, making the record, which 0.3.0's figure leaves out | 1.8 |
| Keys for the publisher, once | 2.3 |
| **In order** | **13 to 16** |
| From a file, 16 million: 64 runs, without making the records | 11.1 |
| Dealing them to 4 segments | 3.5 |
| **With keys** | **17.1** |

Only 0.3.0's figure has the publisher's folds, HTTP and the search for ids, so the real margin is less than this. Each is one run, but for the ranges.
Parsing, coding bodies and inverting are now about 3 µs each, and wait mostly for memory.

The runs belong to the import, in a folder of its own with a state file that says how far the input is read. A restart goes on from the last whole run.
Each run also leaves its ids' hashes, sorted. One merge of those finds the ids that repeat, and the earlier docs are given to `Deal` as deleted.
A deal holds 8 bytes for each doc of its inputs, so more than about 130 million take two rounds, the first by region alone. The final segments enter by staged entries, a few at a time, and on shelves if there are any.

## What grows with the archive

These are the 17 places that a study of 0.3.0 found. **F** marks those for which the format changes.

| Place | | Cure |
| --- | --- | --- |
| Eras have one length | | Slices. The format only stops promising an order |
| Each ask opens and sorts every part | F | The head rules shelved segments out by Bounds, and a shelf has about 24 |
| Relevance reads each word in each part | | One wave to the shelves. Bounds has the docs and words |
| Each id is sought in each segment | F | Bounds rules out new serial ids. For others, see below |
| A replay seeks those ids too | F | Change says what it kills |
| Favouring, and the cache of checksums | | Bounded by one shelf. Entries are 45% smaller |
| Heap for each segment | F | The head has versions in place of bitmaps. The rest is on the shelves |
| One cut at a time, of six | | Each shelf cuts for itself, and parses nothing |
| A fold reads all keys twice, on the heap | F | No stored keys. The publisher keeps its own sorted runs |
| Five prefixes for each word | F | They are no longer stored. What is published is the manifest's matter |
| The backlog during a long fold | | The manifest's matter |
| A cut's outputs have new names | F | The checkpoint goes by sequence, and the catalogue has the runs |
| Keepers' limits on layers | | The manifest's matter |
| Limits of cells, places, spans and ids | | The manifest's matter. Keys are derived, so they can change with no rewrite |
| Any write empties the cache of replies | F | A shelf can key its own by digests and versions |
| Full copies, and no shared file | F | Digests |
| A purge rewrites all; the scrub | F | A purge must still rewrite every segment that has a deletion or shares a book with one. Field 6 of Segment lets it resume, and shelves work side by side |

**Ids that look random** are the one cost that the format does not end. Each group of writes asks one copy of every shelf, at about 40 ns an id and segment there.
The cure is a cache at the head: Bloom filters of all shelved ids, in a few tiers on its disk, at 10 bits an id and one page read for each tier. They say only that an id may exist, so no merge changes them. Then only replaces and deletes go to the shelves.
It is derived from the segments, so it needs only field 20. Build it if the messages show in a profile.

## Earlier formats

Segments 2, 3 and 4 open as they are, and are searched by the same code. They are `Outdated`, so idle cores rewrite them, smallest first, as for any section. That must code each body again: 9.5 to 13 µs a record, which is up to 2,000 core-seconds for 150 million.
A cut does the same on its way, so due cuts go first. The catalogue of format 1 is read, and its horizon is its sequence. The first catalogue of format 2 is written only once the other machine has announced this format, since segments are shipped as they are.
Until then the node writes format 4, so that writer stays for one release.
The salvage of a file with no spare section derives its summary, so that code stays as long as such files open. With the prototype, the folders of every release opened whole. No rewrite is needed for any answer, or for a hand-over, which writes new segments anyway.

## What failed, and what it costs

- **Slices make a box dearer,** since its sides cross every slice. A window that is nearly empty must enter them all. That is the price of the gain on words, and of pages that end on some day.
- **Wrong guess: eras are what makes counts dear.** Zones with no eras were no better, and put quiet bays in the slices of busy ones.
- **Wrong guess: segments by time would do most of it.** They took a word from 11 ms to 2.6. The order within a segment gave the rest.
- **Wrong guess: neighbours must be stored.** Deriving keys first took 6.2 µs a record, half of it cache misses in putting words back. Prefetching each block's docs made it 2.3.
- **Choosing passages by the packed size failed.** The codes had not been trained on copies, so no book took passages, and the STAC Items grew and read three times as slowly. Passages are now chosen first, as before.
- **A packed body takes 15 to 25% longer to read** than bytes, on real files that fit in the cache. Two tries at the decoder's loop did not end that. On `field` a whole page is no slower, with dates and degrees spelt faster. A large archive of real text may lose a few µs a page.
- **A page of entries leads to twice the records,** so a page that is damaged beyond the parity costs more: 457 in one test, whose limit is 300. That test fails with the prototype.
  So does one of `salvage`, which zeroes six pages at a fixed place, and in 13 runs of 20 kept a little under the half of the records that it wants.
  In the first, just the records with a byte on that page are lost. We accept this: a file has fewer such pages, so one bad sector in a million costs an archive no more.
  Before step 6, have both tests work out which records lie on the damage, and want exactly those.
- **Segments stay at 4 million docs.** Larger ones were not tried: a shelf has only about 24, and they are the unit that moves.

## Steps

Each lands alone. No release may fall between steps 3 and 6, so that there is one migration.

1. Merges take any order, and `Deal` replaces `Cut`, which relies on one. Then slices, and cuts by region and time. This needs no new format, and gives the gain on pages. `tidebench run --mix full-era` shows it.
2. Sets of a region's docs for counts, and keys from postings. Neither needs a new format.
3. The reader of format 5, and its writer for tests only: entries, heads and their salvage, ids, bodies, pins, positions, the outline and Bounds. Fuzz the tables of codes and the heads.
4. The catalogue and the log of format 2, with digests, Change and the register's marks. `written` and the gone.
5. `audience`, the clock and the three bitmaps.
6. Write format 5 once the mirror announces it. Add a folder of it to the released ones that the tests open.
7. The sorted build: `tidebench load`, and then `import --bulk`.
8. Backups by digest.
9. Entries 7 to 10, `N.shelved` and shelves.
10. `/changes`, and visibility in the API.
