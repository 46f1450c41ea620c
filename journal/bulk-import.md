# A bulk import

**Status: current.**

**`import --bulk` takes 39 µs of CPU for a `field` record, for 85 at 916b90f9, and 65 for an incident in CSV, for 145. The targets were 12 and 40, and were missed. A record is compressed once, but still written twice.**

## The problem

[The one builder](one-builder.md) had gained an import almost nothing. Profiles of a million `field` records showed work that was done several times.

- **The command converted every row twice,** once to compare the file with its source, even an empty one. Each time, two libraries and the node's whole parser read the row.
- **The node coded most bodies three times.** Runs had a small archive's phrase book. The merge that was to found a large one could start twice at once, with two books, and the last merge coded all again.
- **The fold began before the merge.** Scanning 150 runs and joining their entries took 9.8 µs a record, where merged segments take 4.0.
- A batch was outlined for the summary, and again for its segment. Its words were all hashed, only to see that it fitted in memory. Over 8 MiB, it went through a file.

## The design

Runs stay. Each batch is still an ordinary write, so no rule on sources, ids, hidden records or acknowledgements has a second form.

| Change | µs a record, before and after, in its own phase |
| --- | --- |
| A first import puts the comparison off until a row has no id of its own, or the archive proves to have hidden records | `field`: 19 to 9.5 in the command |
| One scanner notes where members lie, for the parser and the importer. The importer's check cuts no words | `field`: 20 to 9.5 for one pass. A STAC Item's parse: 36 to 11 |
| The second batch of 6 MiB founds a large archive's book, and those beside it wait for that. A run never trains another | Merges of `field`: 15.7 to 3.3. Of incidents: 31 to 6.7 |
| The fold waits while Tidy has runs to merge, for 5 s and 20 µs a record at most | 8.9 to 5.1 at a million, and 9.8 to 4.0 at six |
| A large write widens the summary by its segment's outline, as a paired one did | `field`: 0.8 to nothing. Incidents: 4.5 |
| A sixteenth of a batch shows that it fits | `field`: 1.0 to under 0.2. Incidents: 3.8 |
| An upload of up to 16 MiB stays in memory, in pieces that are not copied | 390 bytes less are written |
| A repeated import looks only for traits that are new | The whole command: 36 to 23 |
| Passes that choose columns cut rows on a second core, and show their progress | Not timed |

These come from profiles on a busy machine, one run each.

## Measurements

Four cores of a shared and busy machine, for the command and one node. Figures are µs of CPU a record, the command's and then the node's until it is idle. `experiments/loadcost/run.sh imports` measures the same.
The two commits took turns, three times each: the median, and the range. `field` had seed 7301, and the profiles 412.

| | 916b90f9 | Now | Target |
| --- | --- | --- | --- |
| A million of `field`, as NDJSON | 41 + 44 = 85 (78 to 99) | 10 + 29 = **39** (36 to 40) | 12 |
| 400,000 incidents, as CSV | 40 + 105 = 145 (139 to 145) | 19 + 47 = **65** (65 to 66) | 40 |
| Seconds until the command ends: `field`; incidents | 19.1; 12.2 | 8.7; 5.9 | |
| Bytes that the node wrote for each kept | 6.1; 6.2 | **3.6; 3.6** (3.3 to 3.8) | About 1 |

The rest are one run each, and "before" is ad440740, which has the one builder. `repeat.py` made the files. Their rows repeat, so their vocabulary is small and they compress too well.

| | 250,000, before | 250,000 | A million |
| --- | --- | --- | --- |
| Incidents | 53 + 79 | 19 + 49 | 19 + 49 |
| Storms, 39 columns | 144 + 127 | 67 + 76 | 65 + 76 |
| Sargassum | 47 + 61 | 18 + 43 | 16 + 40 |
| NAIP, STAC Items | 201 + 115 | 44 + 50 | 41 + 49 |
| Ports, one FeatureCollection | 28 + 20 | 12 + 17 | 13 + 17 |
| `field` in Greek, Cyrillic and Chinese letters | 49 + 45 | 13 + 38 | 11 + 35 |
| The same, as escapes | 110 + 91 | 23 + 59 | 22 + 53 |

| A million of `field` | Before | Now |
| --- | --- | --- |
| With a mirror, both machines | 39 + 60 | 10 + 39 |
| With two shelves, and a head of 100,000 | Not run | 11 + 58 |
| Six million by `tidebench load`, through the node, which alone is counted | 34 | 21 |
| 50 searches a second beside it, on the same four cores: median, slowest 1%, failed | 3.3 ms, 49 ms, none | 2.1 ms, **84 ms**, none |
| The same beside 400,000 without `--bulk` | 2.0 ms, 27 ms, none | 2.0 ms, **45 ms**, none |

The slowest searches are slower, for half as long. We suppose that the node now has all its cores busy, but did not look.

## How it was checked

- The parser was fuzzed against a copy of the former, for 490,000 inputs, before the last change to its escapes. Records and messages were the same.
- The importer was compared with the former on 1,400 files of its own tests, in one program. The two commands were compared on the sample files and the repository's, and on 145,000 rows, most of them damaged at random: output, messages and exit codes.
  There was no difference. Only the samples and the damaged rows were compared again after the last change.
- With `GOMEMLIMIT=256MiB` on the node, the command was killed at 30%, and the node in the second run. The archive then had each record once, and a word's count was that of the file.

## What failed, and wrong guesses

- **The parser seemed twice as slow in the command as in the node.** We blamed the CPU's cache of instructions, and split conversion from checking, which gained nothing. A dry run took half the time: the file was being read twice.
- **STAC Items trained a book for each run, at 35 µs a record.** A batch of 3,966 chose 31 passages, which were exactly the 31 bodies of its trial. So its book seemed six times as good as it was, and suited nothing else.
- A mask of quotes for each 64 bytes, and a quick reading of times, took `field`'s parse only from 3.4 to 2.9 µs. Its profile is flat.

## What it costs

- An archive whose node has taken two batches of 6 MiB packs its bodies, though it may have far fewer than 131,072 records. [A rare word is then slower](segment-5.md) with cold caches.
- After a load, an archive matches any word for Tidy's pause of 3 s, the merge and the fold. Before, the fold ran beside the merge.
- A first import of a file whose later rows lack ids has written the earlier ones before it compares. It refuses nothing there that it would not have refused before.

## What stands in the way

- **Of the node's 26 to 29 µs,** a run takes 9.5, the parse 4.5, the fold 5, the merge 3.3, and receiving, ids and the collector the rest. One run and its parse are already over the target.
- **Writing once needs a write as large as a segment,** since what is acknowledged must be searchable. That is 1.6 GB of JSON, all or nothing, parsed for the rules and again for the build, and a mirror takes a staged segment through memory.
  By the phases above it would take 17 µs (est.). A segment that the command builds is no way out: the node would have to trust its index, and could apply no rule to its records.
- Entries as byproducts of each run would still have to be joined, which was 3.6 of the fold's 9.8 µs. Not tried.
- **A hand-over to shelves codes each body again,** on purpose: the head's book may have the words of hidden records.
- The command still scans a row of JSON twice, at 0.9 µs each. Storms spend 26 µs in three passes that choose ids, codes and decimal marks, on two cores.
- The command sends six batches at once, and one core merges and one folds each segment, however many the node has.
