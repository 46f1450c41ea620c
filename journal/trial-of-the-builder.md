# A trial of the one builder, its parser and its byproducts

**Status: a record** of the code of its time.

[That work](one-builder.md) was compared with 916b90f9 by someone who wrote none of it. The machine was shared and saturated, so nothing was timed.
Odd records were generated: some 30 scripts mixed within a word, with marks, apostrophes, escapes, spaces between tokens, tracks of up to 1,500 points, misspelt names and hidden records. The five real files were mixed in.

## In one program with the former packages

| What | Cases | Differences |
| --- | --: | --- |
| Words and tags | 24 million texts | One, [now fixed](bugs/marks-after-a-nukta-letter.md) |
| The five ways to parse, their messages, the properties and the census | 700,000 records | That same fault once. Messages about times were not compared |
| Segments and sketches, of 2 to 80,000 records | 13, of 526,000 records | None, byte for byte |
| Entries, as byproducts and as scanned, against their records: times, badges, neighbours, and up to six squares of each | 40 million checks | None hides a record |

**Entries are not always the former bytes,** as they are for the generated corpus. Of 4.4 million, 2,392 had other visits and 592 other spans.
The four spans that were looked at differ in the badge of the last, which means nothing. Visits are now coarsened on the way, which is the likely cause of the rest.

## On real processes

| What | Result |
| --- | --- |
| The same 2,531 requests to write 55,000 records, to three members of each release, one with shelves | Five messages quote a time that is a number as it was written. All else is alike |
| 4,000 searches and three exports, with and without tokens. Again after an upgrade of the old folders, and after a purge | The exports are alike. Five searches differ each time, all with a star after several words, such as `a_b*` or `1½*`, which now stays in its phrase |
| A load of 2 million onto nine shelves, killed in a draft, and twice with all processes. Then byproducts were flipped, cut, swapped or zeroed, and the load repeated | No draft or entries left. 761 answers checked, none wrong |
| A backup, the loss of every segment of that archive, and a restore | No byproduct in the backup, or left on its shelves. 859 answers checked, none wrong |
| A delete, a hiding and a purge, with sketches and false entries on disk | None of the 52 earlier files is left, and the hidden record needs its token |
| `.ci/deep/releases` | All seven releases open whole: 35 checks |
| The six planted faults of this work | All caught |
| Builds for darwin/arm64 and linux/arm64 | Both compile. Neither was run |

Reading the code found that [byproducts could outlive a lost segment](bugs/byproducts-outlived-a-lost-segment.md).
It also shows that a killed load's `.tmp` stays on a shelf, even through a purge, until that piece is built there again. Only `tidebench load` makes those.

| Peak memory in MiB, one run each | 916b90f9 | Now |
| --- | --: | --: |
| `tidebench load` of 4 million in nine pieces, with five builders | 1,330 | 1,813 |
| Its two shelves | 865, 739 | 552, 470 |
| Its head | 444 | 441 |
| A node that takes 40 records of 3.5 MB of words | 749 | 727 |
