# Fewer reads and rounds for a cold ask

**Status: current,** but for its scouts, which [near-lists](near-lists.md) replaced. It goes on from [page-cache](page-cache.md), with the same tool, shelf and seeds. Digests of the answers agreed in every comparison.

## The problem

On [real machines](true-density.md) a few disks stood at their cap, where a round takes 10 to 15 ms. A search asks a hundred shelves, so it fails by the slowest one in a hundred. `quote` had 15 rounds at the mean and 104 there.
And a third of all reads were of entries, mostly of candidates that did not make the page.

**The floor** is one read for each hit, and one for each word in each segment that is not held, in three or four rounds.

## What each change gains

Counts of `-model` in 1,100 MiB, once warm. Each is against the state just before it, on the same asks. All apply only while the cache is cold.

| Change | Before | After |
| --- | --- | --- |
| **Promises** (`promise.go`). A doc that surely matches is ranked by its ticks, which raises the floor. Only those that still reach it are read, each with its row in one request | `field` 7.0 reads, 3.0 rounds; `place` 7.8, 2.6; `known` 36, 15; `place` with a floor 1.4 reads | 6.2, 2.5; 5.8, 1.8; 24, 7; 0.9 |
| A count gathers 64 leaves that need the disk before it reads any, and a batch keeps what it had no room for | Rounds of a count of `pan` 23, of `area` 720 | 8, 266 |
| **Scouts** (`scout.go`). Cursors of their own take up to 256 docs of the rarest word through skips, blocks and positions together, and the first docs of all segments at once. Dense lists are read 256 KiB at a time | `quote` 23.6 reads, 14.8 rounds, p99 104; its count 40 rounds, p99 331 | 19.4, 7.7, 66; 16, 89 |
| The rarest word's docs are tested by their ticks before any seek in the other list, and a count's scout goes at once | The above; a count of `place` 3.4 rounds, p99 42 | `quote` 18.5, 6.1, 32; 2.2, 17 |
| Groups go by ticks even for one doc, and want 128 leaves at a time | `facets` 8.2 reads, 7.0 rounds | 1.7, 1.4 |
| Relevance gathers leaves as a count does | `ranked` 111 rounds | 67 |

**Real processes, on a seed of searches that nothing had been tuned to** (8867), ran at the same time on a busy machine, each in 1,250 MiB, in which the cache took a fifth of the files. These are three blocks of 10,000 asks, after 22,000.

| | 23af28c3 | With all of the above, and [the preload](cold-start.md) |
| --- | --- | --- |
| Reads an ask; the target is 6 | 8.6, 8.7, 7.1 | 7.5, 7.6, 6.1 |
| Rounds | 3.6, 3.6, 3.1 | 2.0, 2.0, 1.8 |
| Pages, which are **worse** | 22, 21, 17 | 25, 25, 20 |
| CPU | 441, 458, 416 µs | 452, 402, 352 |
| All in memory, in two runs of three and five blocks: the mean CPU | 176, 211 µs | 187, 215 |

So asks in memory may be 2 to 6% dearer. With 1,100 MiB of cache that seed takes 6.2 reads.
We then had every dense phrase read far ahead, also under a floor. That took such a `quote` from 6.6 rounds and a p99 of 59 to 4.4 and 25. Calling more lists dense gained little, and fewer lost.

**A cost.** `ranked` went from 254 reads to 468 with the change to groups. We suppose that `facets` had kept the same bay's entries in the cache. So `survey` as a whole went from 12.0 reads to 12.6, and from 6.9 rounds to 5.4.

## Dear asks give way

While cheap readings wait 20 ms, one that has made over 24 reads pauses before each batch, the longer the more it has read (`pagecache/strain.go`). A limit on dear reads in flight cannot work on a disk that meters by tokens: two in flight can take all of a period's.

| One node, 12 million records, 700 MiB, 1,500 reads a second; one run each | 300 a second: good, p50 | 500: good, `place` | 800: good, `place` |
| --- | --- | --- | --- |
| In order of arrival | 97.9%, 18 ms | 85.7, 74% | 62.8, 41% |
| **With pauses** | 97.9%, 4 ms | 88.4, 79% | 63.3, 47% |
| From 12 reads, and up to six times as long | | 89.3, 77% | 65.0, 43% |

**We had expected far more.** Without admission it gained nothing at all, since a dear ask's many rounds already slow it on a congested disk. Past capacity, most failures are admission's refusals.

## What failed

- Promises for docs whose entries were held made `latest` 2.4 times as dear. Those now go the old way.
- Batches of 512 pages changed nothing. Reading across gaps of 11 pages saved 3% of reads, for 10% more bytes.
- [An earlier try](page-cache.md#what-failed-and-wrong-guesses) at all segments together had gained little. The rounds were in the asks with hundreds of candidates, and in positions, which it did not foresee.

## What needs a new format

With a floor, a segment that is too old costs no read. One that is not costs about one read for `place`, 3 for `pair` and 6 for `quote`.

| Want | Why |
| --- | --- |
| Marks of neighbours with a rare word's positions | `quote` reads a block and its positions for each candidate. `citation` keeps 14 rounds, p99 178, since its third and later words are sought one candidate at a time |
| One dictionary for a shelf, or segments past 4 million records | `pair` and `prefix` read a block of terms for each word in each segment |
| Entries together, and lengths beside the ticks | Counts of areas make a quarter of `field`'s reads, for leaves on the boundary. `ranked` reads entries only for their lengths |
| Footprints apart from bodies | A third of such a count's reads |
| Exact tags, or a mark on those whose spelling is not the commonest | A count of `sensor` reads every match's body, since a tag is folded and the filter is not |
