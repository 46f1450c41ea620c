# One builder for flushes and loads

**Status: current.**

**A generated record now takes 12.1 µs to build and summarise, for 16.8 at 916b90f9. The target was 7, and was missed. Real records take 0.5 to 0.7 of what they did. Segments are the same, byte for byte.**
[Later changes](loading-in-time.md#the-builder) took about another sixth off a generated record.

## The problem

At 21 µs a record on small machines, loading 60 billion uses up the hour in which they are to be measured.
A profile of a direct load showed no single cause. Of 16.8 µs, parsing took 4.0, deriving entries from the finished segment 3.0, coding bodies 2.9, postings about 2, the generator about 1.7, and rows 0.9.
The segment was read three more times after it was written: twice for neighbours, and once for the sketch. A real record's further properties were read twice more, by a library that decodes every value that it passes.

**The roofline.** A `field` record has 390 bytes, 25 words and 24.5 postings. The barest loops for those take 0.54 µs, and a prototype that took only plain records took 9. Both were measured before this work.

## The design

- **One builder.** `Write` and `Build` feed the same `recordBuilder`, and a merge that derives terms anew uses its inverter. Tables are sized by the input, so five records close no chunk and take a table of 16 terms or so.
- **Common terms are sorted a chunk at a time** (`uses.go`), and then take 3 bytes a use. No runs are written and merged. A use is 64 bits with its two neighbours, so far positions need no special case.
- **Entries are counted chunk by chunk** (`entry.Tally`), while the chunk's docs are near. The sketch is made as the postings are written.
- **A load leaves both beside the segment.** They are a cache with a checksum, and no format to carry: any doubt, and the shelf reads the segment as before. The entries go when a fold has read them.
- **One parser.** It no longer goes through gjson, but for geometries, boxes and flaws. A `Batch` reuses its memory. ASCII is folded 16 bytes at a time on amd64.
  Other scripts go by a table of each character's role, which is found by trying Unicode's rules on it.
- **Columns and the census share one reading** of the further properties. That is a second walk over the body, and not the parser's own.

**A word is still cut twice:** once in the folded text for postings, and once in the JSON for the coder. The prototype cut it once, but only where the two texts are alike, with a second parser and a second coder for those records. No real file that we have is such.
Keeping one general path is the likeliest reason for its 9 µs against our 12.

## Measurements

`experiments/loadcost/run.sh`, on an otherwise idle machine of 32 cores, with all rows at once. Old and new took turns, three times each. Figures are µs of CPU a record: the median, and the range.

| | 916b90f9 | Now | Target |
| --- | --- | --- | --- |
| One piece of 4 million, from the generator to its tier | 16.8 (16.8 to 19.8) | **12.1** (12.0 to 14.1) | 7 |
| `tidebench load` of 16 million on two shelves, all processes | 20.5 (19.7 to 22.2) | **14.8** (14.4 to 15.7) | 7 |
| Of that, the head and the shelves | 5.8 | 0.9 | |
| `import --bulk` of a million `field` records, until the node is idle | 93 (89 to 95) | 91 (90 to 99) | 12 |
| Of that, the client; the node | 49; 44 | 52; 39 | |
| The same for the NOAA incidents as CSV, 400,000 rows | 167 (159 to 169) | 136 (135 to 147) | 40 |
| Of that, the client; the node | 54; 113 | 59; 78 | |

Real files, repeated with new ids, were parsed, written in batches of 40,000 and scanned for entries, as a node does. These are medians.

| | 100,000: before, now | A million: before, now | Of that, parsing | Writing | Entries |
| --- | --- | --- | --- | --- | --- |
| Incidents | 59, 30 | 52, 32 | 15.2, 8.5 | 29.6, 17.1 | 7.8, 6.4 |
| Storms | 132, 50 | 93, 48 | 28.0, 12.1 | 57.4, 28.4 | 8.7, 7.1 |
| Sargassum | 52, 27 | 46, 29 | 13.0, 7.9 | 28.8, 18.3 | 4.5, 3.0 |
| NAIP | 89, 54 | 74, 51 | 39.2, 33.2 | 33.8, 17.3 | 1.0, 0.9 |

They take 1.0 to 3.0 KB a record, for `field`'s 0.4. Other scripts were checked, but not timed.

### What each change gains

These are from the profiles of the first row, so each is the change in its own phase, and none was timed alone.

| Phase | Before | Now |
| --- | --: | --: |
| Parsing | 4.1 | 2.7 |
| Postings: look-ups, sorting, runs and writing | 2.0, the merge of runs est. | 2.2 |
| Entries | 3.1 | 1.1 |
| The sketch | 0.5 (est.) | under 0.2 |
| Coding bodies | 2.9 | 2.6 |
| Rows | 0.9 | 0.8, with the survey for the sketch |

So the entries and the parser are the gain. The new inverter gains nothing by itself, like the prototype's, but the entries need it.

## What failed, and wrong guesses

The machine on which this was written was shared and saturated: 916b90f9 took 45 to 50 µs there, and a cache miss 500 to 1,100 ns. Rivals ran at the same time, once each.

| Trial | Result |
| --- | --- |
| Looking up a thousand words or phrases in short loops, in place of one record's | 35.8 to 34.3. Kept. The profile promised more: it charged the look-ups with waits that then moved elsewhere |
| Queues of 32 or 48 KiB of records, for 512 | 5 to 10% worse. One of 4 MiB was 4% better, which is within the noise |
| Chunks of 128,000 uses, for 512,000 | No gain |
| Huge pages for the heap | 34.3 to 31.6, in one run. Not kept: it needs a hint for the whole heap |
| Counting instructions under Valgrind | It had not ended after 13 minutes |

We took the saturated machine's profile for the truth, and worked on cache misses. The quiet one's is flat, and says instructions: the parser takes 1.4 µs at best in a hot loop, and 2.7 in a load.

## How it was checked

- The digests of the segment, the entries and the sketch of 4 million records equal those of 916b90f9. So do the segments of three real files.
- The parser, the tokenizer, the reading of properties and the census were fuzzed against copies of those of 916b90f9: only 430,000 records and 75,000 texts, with no difference in what is made. The copies were not kept. One message differs: a time that is a number is quoted as it was written.
- Tests compare postings with a plain twin wherever chunks end, byproducts with what the segment gives, and every character's role with Unicode's rules.

## What stands in the way

[A bulk import](bulk-import.md) has since taken up the last two of these.

- **Of the 12 µs,** parsing has 2.7, coding 2.6, the generator 1.7, look-ups and chunks 2.5, rows 0.8 and the terms 0.7. Seven needs the parser to hand the coder its cuts and facts, or the generator to skip JSON.
- **An import spends over half in its client.** In the node, a bulk's entries are still derived from its segment, each record is written again by a merge, and its body is coded again once the archive packs bodies.
  `Output.Byproducts` serves `Write` too, but the store has nowhere to keep them across merges.
- STAC Items spend most of their parsing on links and assets, which are walked several times.
