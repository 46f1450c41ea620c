# Hidden records

**Status: current.**

Any record could be read with no token through any public member, so an office with nesting sites could not join. [The manual](../docs/hidden.md) has what was built.
This is why it has that shape, and where it departs from [segment-format](segment-format.md#who-may-see-a-record) and [manifest-format](manifest-format.md). Only the chosen options were built.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How does a search leave a record out? | It is deleted, for that reader. A segment keeps the last four unions of its deletions with each reader's hidden docs, and extends them, so cached counts are corrected as before | A condition added to the query: weights of words would still count it, and every new path would need it |
| Shelves | **Hidden records never leave the head.** A hand-over names the clock by which its records are public | The specification had shelves judge. That needs a reader and a clock in each request, three outlines, entries by audience, lapsed records, counts by audience and the audience of each replaced record: six changes to a protocol, each able to leak. The price is that all hidden records must fit on one machine |
| Records for members | One more outline in the manifest, with no keys. A judgement of it is a floor under whatever keepers prove of the public records | A second stack of tiers, as specified, doubles the publisher, the keepers' state and the probes. Without it, a search with a token for words alone needs every archive that has such records, unless it is outranked. **That was not measured in a large alliance**, and is the thing to build if many use `members` |
| Widening for an embargo's end | **Afterwards.** `until` already makes a manifest safe until it covers the record, so the publisher reads lapsed records in the background, as if they were written | Before, as for a write. That must be ordered against every write in flight, at both machines, and would read up to a million records inside a write |
| `until` | An optional part, with a time for each audience | A required one. A member of 0.3.0 reads no pledge from a manifest with an unknown required part. So its planner can miss a record whose embargo ends while its archive is down |
| The clock | The time that the leader's neighbours confirm, in each entry that writes a restricted record and in an empty one when an embargo ends. **It may go back**, if they confirm that it is ahead | A clock that only rises: one write under a date of 2099 would end all later embargoes for good. A kind of entry of its own: a record with a past embargo would need two entries. Each machine's own clock needs no entry, but gives `/changes` no sequence |
| Narrowing after a hiding | Each segment with an earlier version is marked, in the catalogue too, [outlined in memory](bugs/outline-tells-of-a-record-just-hidden.md), and written anew as in a purge. [Shelves rewrite all that have deletions](bugs/a-hidden-record-stayed-in-extents.md). Then the outline and the tiers are rebuilt, with a rest of seven times their cost | Deriving the outline in memory before the acknowledgement. Merges hand a census on, so the names of properties would come back, and each start would parse the segment |
| A source's setting | Two properties of each of its records, [apart from the record's own values](bugs/one-field-held-two-visibilities.md) | A table in the store needs its own entries, and a file beside the importer is lost with its machine |

[`/changes`](changes.md) needed no list of lapses after all. The lists of the gone now have true audiences.

## Cost

`experiments/hidden/cost.py 1000000 PORT before:0 after:0 after:0.5`: three lone nodes of a million records on two cores of a busy shared machine, which take each request in turn. The figures are µs of the node's CPU, for a reader with no token.

| | Before | No record hidden | Half hidden |
| --- | --: | --: | --: |
| Load, for each record, with its merges | 26.6 | 27.2 | 37.7 |
| Page, in three turns | 1,558, 1,750, 1,396 | 1,492, 1,743, 1,364 | 1,521, 1,668, 1,308 |
| Count | 1,662, 1,929, 1,497 | 1,547, 1,950, 1,414 | 1,572, 1,907, 1,443 |
| Relevance | 3,148, 3,060, 2,539 | 3,096, 2,903, 2,433 | 3,281, 3,214, 2,671 |
| One write | 3,408, 3,273, 3,303 | 3,455, 3,273, 3,203 | 3,426, 3,200, 3,306 |

Most of each request here is waking a process with cold caches, so a few µs would not show.
**A first attempt ran one node after another, and had pages a third dearer** with no record hidden: 1,089, 1,068 and 1,138 µs, against 709, 801 and 854. Counts were alike, and loads 26.0, 25.1 and 24.7 against 23.3, 25.2 and 24.1.
Those 300 µs are gone when the nodes take turns. We put them down to the machine, and did not find their cause.

| With 1.1 to 1.2 million records, three runs | |
| --- | --- |
| From a hiding until the record's area is ruled out | 3.0, 5.6 and 5.7 s |
| Until its words are | 8.6, 11.0 and 11.2 s |
| From the end of 500,000 embargoes until their area is eligible | 0.1 s at most |
| Until words rule the archive out again | 8.8 s, in the one run after the fold was mended |

## What we got wrong on the way

- An import that is repeated after a 503 finds its records unchanged, and writes nothing. It would have been acknowledged while a search still held the public ones. It now waits for those ids too.
- A fold from the store, after a restart or the end of thousands of embargoes, passed over lapsed records as already covered, since their sequences were old. Searches then ruled the archive out wrongly.
  No test had a tier in a file, which takes over 16,000 records. A planted fault that was missed showed that.
- An id that is derived from a row took in its visibility, so hiding a row would have left its public twin.
- The part for members first had the limits of the public outline, and a manifest could then have been too large to sign. It has 256 cells, and drops a census of over 12 KiB.
- Reads with no token are a second client, so the history checker met its first 429s. It accepts those only in such a history.
