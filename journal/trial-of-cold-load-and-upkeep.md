# A trial of periods, cold reads, shelves' folds and the order of overload

**Status: a record** of the code of its time. The tester wrote none of it. All runs had real processes on four cores of a busy machine.

**No answer was wrong.** One regression was found, in the order of overload.

## The regression

24 nodes had 400,000 `field` records, and got `heavy:1,field:2` with five written records a search, for 7 s. The programs took turns, with the same seeds.

| Searches a second | Program | Good searches | Upserts acknowledged |
| --: | --- | --- | --- |
| 2,500 | 0.5.0 | 94%, 91% | 39%, 28% |
| 2,500 | This | 42%, 46% | 42%, 49% |
| 6,000 | 0.5.0 | 36%, 33% | 2%, 2% |
| 6,000 | This | 21%, 25% | 2%, 5% |

Small writes now outbid dear searches (f2f97923). Here they came at 1,350 requests a second, so half of the searches bought few of them.
That commit is the cause. With only its changes to `admission` taken out, two more turns at 2,500 gave 93% and 91% good searches, and 49% and 32% of the upserts. With them they gave 46% twice, and 49% and 45%.
With the steeper shedding of 7e68fae4, two runs gave 62% and 53% good searches, and 68% and 45% of the upserts. So most of the loss remains.
A cap on the share of CPU that such writes may take is the next thing to try. Before that change, in one run at 9,000 a second, 31% of the searches got no reply within 5 s.

## What held

A client with a model of every record checked pages, later pages and counts. Its records and searches lay at the edges of periods, around 1970, and in the years 1 and 9999.
It had open ends, long spans, a `datetime` outside its span, ties and hidden records, and it replaced and deleted records between rounds. A planted fault that moved a record's first period by one second gave 30 wrong pages in 5 s.

| Scene | Pages checked |
| --- | --: |
| Four shelves with one copy, paused and killed in turn, and a purge. The build had a cache of 2 MiB that was cold seven eighths of the time | 6,185 |
| An upgrade from 0.5.0 of nodes, mirrors and shelves, one at a time, with a take-over | 30,537 |
| Purges, killed shelves and take-overs, in that build, whose shelves also made tiers from 1,000 records on | 12,515 |
| 34 nodes with `kept_mib = 0`, a third of them on 0.5.0 | 13,346 |

`tidebench run` checked these:

| Scene | Outcome |
| --- | --- |
| A head of this release over shelves of 0.5.0 | They refuse to give entries, so no tier lacks its periods |
| A fold of 4 million shelved records beside writes, with four kills of shelves | It ended within 30 s |
| The same, with 3 MB free on each shelf | The head made the tiers itself after about 50 s, since each of three tries first derives entries |
| A node that was killed twice with a segment in `offered` | It took the segment |
| An offer to an archive with records, tiers and a reader of `/changes` | It waited until other writes had ended, as the manual says. Searches and the reader then had its records |
| 69 damaged pages, a node in 200 MiB, 2 reads a second for 5 s, and 1 write a second for 4 s | 90% good. The slowest reply took 728 ms, and the damage that was met was repaired |

## The benchmark is the same

- A program that was built in both trees hashed 300,000 records, and 3,000 searches and writes of seven mixes, for three corpora and three seeds. All 72 hashes equal those of 916b90f9.
- 24 pieces of 30,000 records, from all three corpora, are the same byte for byte whether or not their points are parsed.

## Not tried

- A loss of power. The cheaper small write changes no sync: it reuses memory, remembers keys and makes the signing key early.
- Remembered keys in a base of over 4 million records, and several cold processes that divide one small memory.
- A full disk during an offer, and hosts that pass pieces on.
