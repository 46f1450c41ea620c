# Reading fewer hits that miss the page

**Status: current.** It goes on from [near-lists](near-lists.md). **A head with 30 shelves takes 2.5 reads an ask, for 4.3, and archives list a third fewer hits.** Both figures are of scaled models. No real alliance has run this.

## The problem

At [full size](full-size.md) the disks are the limit. Each hit costs its owner a read, hundreds of archives and shelves each list up to a page, and the search keeps one page in all.
Wide searches have no time for another far trip. No protocol or format could change.

## Where the hits are

The real planner ran against 1,000 archives in three sites, with 60 million records. Each counted as a thousand times its size, and took 5 to 200 ms by that size. The subject words were made commoner, to have about as many matches as at full size.
Its bounds are tighter than at full size, where `place` asks 330 to 500 archives. Each search ran with a count and without.

| A search, before | Asks | With a floor | Hits listed | With a count: asks | Hits listed |
| --- | --: | --: | --: | --: | --: |
| `field` | 16 | 5 | 105 | 100 | 790 |
| `subject` | 7 | 1 | 74 | 54 | 289 |
| `place` | 147 | 57 | 687 | 423 | 1,561 |
| `latest` | 12 | 9 | 163 | 979 | 16,840 |

So the tenth of the searches that count list nearly half of the hits. Those of `latest` are mostly in memory. At an archive, `place` takes 3.2 reads with no floor and 0.9 with a good one, but large archives are asked before there is one.

## What each change gains

Each figure is one run.

### The head asks each shelf for its share (`shelf/shares.go`)

In a wave of four or more calls, only that with the best segment asks for a page. The others share three pages, and get at least two hits each. One whose reply ends before the page does is asked again, for a whole page and no count.
Both asks are of one table of immutable segments and their deletions, so writes and hedges need no special case. The second reply lists the first one's hits again, and replaces them. Nothing is shared with under 250 ms left, or in an order other than by time.

The real client ran over about 110 small segments, with a cache of 900 MiB and subject words 32 and 16 times as common. Digests of hits, bodies, counts and `More` agreed.

| Without it, and with it | 30 shelves, 14 million records worldwide | 14 shelves, 26 million in one region |
| --- | --- | --- |
| Reads an ask of `field` | 4.2, **2.5** | 11.9, **10.7** |
| Of `place` with no floor | 33, 17 | 43, 36 |
| Of its count | 67, 17 | 78, 52 |
| Calls | 7.49, 7.49 | 7.14, 7.02 |
| Rounds of calls | 1.30, 1.31 | 1.64, 1.63 |

Rounds hardly rise, since short replies can bring their bodies, and so spare the round for those. The second archive's files are larger, and most of its reads are of lists. An archive with under four shelves gains nothing. The three pages and two hits were not tuned.

### The planner asks for one hit more than it wants records for (`fewerHits` in `planner/waves.go`)

An archive with more winners than records was always asked again, and that reply replaces the first, count and all. So hits beyond the first without a record save no trip. Archives of over 2 million records no longer list them.
Distant ones that are asked for a whole page of records still list a whole page. Members of 0.5.0 see an ordinary ask with a lower limit.

| Before, after; a new seed, 2,500 searches | Hits listed | Asks | Second asks | p50, p99 ms, both times |
| --- | --- | --- | --- | --- |
| `field` with no count | 105, 100 | 16.3, 16.4 | 0.03, 0.03 | 218, 470 |
| With a count | 790, **279** | 100, 100 | 0.43, 0.54 | 244, 480 |
| `place` | 687, 600 | 147, 149 | 0.26, 0.31 | 316, 536 |
| `place` with a count | 1,561, **855** | 423, 423 | 0.84, 1.07 | 413, 543 or 541 |

With one count in ten that is 118 hits for 173, or 109 for 134 without `latest`. No page differed from a scan's. The added second asks are of archives that only seemed to have winners, and nobody waits for them. But one that fails such an ask too early is missing.

- **Wrong guess: that pages would gain most.** With every ask short, the archive that has the page no longer sets the floor. `place` then asked 187 archives for 134, and listed more hits than before.
  On a second seed it asked 187, 174 and 163, for 170, if the best 0, 16 and 48 still listed a whole page. So 48 do, unless the search counts. Shortening only the asks that have a floor saved 7% of its hits, for 15.
- **Short asks of distant archives too** saved almost no hits, and took the p99 of counts from 480 ms to 527. Dropped.
- **At least two or three hits** cut the second asks of counts from 0.94 to 0.84 and 0.80, for 10 and 20% more hits. Dropped.

### A search reads no match beyond its page (`index/collect.go`)

It kept one more, only to show that more exist. Now it notes that, and its floor is the page's own last rank. These are reads in an archive of 26.5 million at its true density.

| Before, after | `field` | `place` | Its count | A count of `subject` |
| --- | --- | --- | --- | --- |
| Whole pages | 2.0, 2.0 | 3.2, 3.1 | 5.8, 5.6 | 6.0, 5.8 |
| At most three hits | 1.3, 1.2 | 1.3, 1.1 | 2.3, 2.0 | 2.6, 1.7 |
| One | 1.1, 1.0 | 0.9, 0.6 | 1.6, 1.2 | 2.5, 1.2 |

So it matters only together with the other two.

## What is left

- **The pages of `place`** list 600 hits to keep 18. Cutting those needs a good floor before the large archives are asked, or a far trip.
- **`known` with a floor takes 9.7 reads whatever the limit.** We take it that its matches are intervals around one instant, whose ticks bound the span and not the sort time, so that each must be read. That needs a new format.
- Positions of `quote` are a quarter of an archive's reads.
- The gains were not measured together, and are unlikely to add up: a short ask leaves the head less to share.

## Checks

Seeded tests compare the planner and the head with a scan, with ties, pieces, deletes, hedges and members that stop. Seven planted faults were tried, and two needed a further test.
The simulation's archives are too small for short asks. A build that made them nearly always passed 40 seeds each of five kinds. No real member or shelf of 0.5.0 was run.

```sh
git apply experiments/reads/listed.patch   # for the first command alone
tidebench requests --records 60000000 --seed 9419 --sites --abridge --searches 2500 --writing 20s
archive="-dir C -archives 1000 -archive 55 -denser 32 -seed 9533"
reads $archive -piece 125000 build && reads $archive -asks 14000 plan
GOMAXPROCS=1 reads $archive -shelves 30 -model -frames 900 -workers 1 -warm 8000 -asks 6000 run
```
