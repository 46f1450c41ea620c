# What limits one node

**Status: a record** of the code of its time.

The aim was 5 times the rate of a [tuned OpenSearch](opensearch.md) on 8 cores, on the `field` mix with its five written records a search.
That is 11,000 searches a second, or about 660 µs of CPU for each with its writes. **We reached 6,600 to 7,260, at about 960 µs.**
Outranking, summaries, property columns and the check of each page all came in meanwhile, so this is only a little better than a09e045.

[Later work](cost-of-writes.md) followed the writes. Most figures below are from a shared machine with a load average of 25 to 250. So two builds ran at the same time on one core, once, and
we give their CPU time. Shares of a profile are from real nodes with 3 million records.

## The roofline

From two profiles at 0427f57, at 6,600 and 7,260 a second. The limits are estimates, from the cheapest case that we measured of each step.

| µs of CPU for a search | now | limit | what the limit assumes |
| --- | --: | --: | --- |
| The ask | 280 | 100 | A rare word, which only visits every part, takes 30. Bodies take 25. The rest is waiting for memory in the tree, entries and rows |
| Flushes and merges of five records | 190 | 100 | Each word is looked up once. Today the buffer, the inverter, the summary and the phrase book each do it |
| Their requests: parsing, the log, the buffer | 115 | 70 | |
| Reading the search, planning, checking the page | 110 | 70 | Checking is 42, and is parsing |
| Making and sending the reply | 50 | 35 | The kernel's write |
| net/http, for 1.6 requests | 85 | 85 | |
| Garbage collection, folds, the scheduler, the owner's queue | 130 | 60 | |
| total | 960 | 520 | |

So the aim is within the roofline, but no one change reaches it. Outside the ask no step is over a fifth.

## Three limits that were not the CPU

After the first changes a node failed every rate from 6,145 a second up, with 4.4 to 6.7 of its 8 cores busy, and writes waited for seconds. We found the causes in turn.
We did not measure the rate after each. With all three mended, failing trials use 7.1 to 7.5 cores.

| cause | how we knew | change |
| --- | --- | --- |
| Each write was compared with every waiting one, under one lock | 12 to 30% of the CPU in a backlog, which so fed itself | Writes are found by id. It is now about 1% |
| A write waited for the end of any earlier one to its ids. Writers replace what they have just written, so requests formed chains, at one commit a link | Reasoned from the mix: half of its replacements are of the last 64 inserts | One that reads nothing waits only until the earlier is in the store's queue |
| The committing writer took the buffer's lock for each record. Each time it waited for the readers that it had just let in to be scheduled | Stack dumps: 3,700 writers behind the leader, and dozens of readers at that lock | Readers take no lock |

- **The first mend of the order failed.** It showed quickly that a write shared no id, and otherwise compared as before. In a backlog most requests do share one.
  The second forgot writes after 3 s, and a backlog is longer than that.
- **A profile of CPU cannot show the third.** We should have taken stack dumps first.
- A flush on one core takes 50,000 records a second, which would have been the next limit. Its derived sections, over a third of the work, now run on other cores.

## What each change gains by itself

| change | measured on | before | after |
| --- | --- | --: | --: |
| Each envelope names its first doc, which settles a tie for all | µs an ask, mean / p99, in an archive of dates without times | 751 / 18,002 | 300 / 2,392 |
| | the same in another archive | 322 / 4,551 | 258 / 2,050 |
| The buffer grows with the archive, from 1 MiB to 8 | µs a live record, in those two | 60, 64 | 47, 44 |
| | µs an ask | 258, 175 | **300, 258** |
| The start of the leader's id in the envelope | µs an ask, 3 million records and 150,000 live | 294 | 280 |
| One pass to validate JSON and find its members, and quicker decimals | µs to parse a new record | 10.4 | 6.3 |
| | µs to check one on a page | 7.4 | 4.9 |
| Skipping strings and times in the check for flaws | µs to serve one | 1.6 | 1.0 |
| Summaries: a hash table for the map, a tighter heap, varints without branches | s for 40 flushes of 6,000 records | 4.2 | 3.9 |
| | s for 40 merges of six of those | 5.5 | 4.9 |
| A fold that writes have outrun rests for seven times its length, and looks each key up once | share of the CPU at 3,000 a second, in two runs that differ in other changes too | 17% | 8% |
| Profile-guided optimisation: **dropped**, as it also makes the build far slower | µs a live record; an ask | 38.2; 343 | 37.7; 346 |

The first four rows are `go -C experiments run ./engine -records 1000000 -tidy=false -live 200000 -kinds field`, with seeds 101 and 107.
**The larger buffer may be no gain in CPU:** five records save 65 to 100 µs, and an ask loses 40 to 80. That loss is uncertain, since it depends on where the last
merge fell, and the slower build had its core to itself by then. We kept it for its eighth of the flushes, each of which takes eight syncs.

These were not measured alone: searching the buffer by leaves and rough boxes (its share of a node's CPU went from 7 or 8% to 3 or 4%), ordering segments by a
median time in place of the mean, folding ASCII without branches, and letting more garbage gather (collection went from 6% or more to 3%, but the first figure is from a backlog).

**Ties were the surprise.** Live records are dated now, to the second or the day, so on a busy node the end of a page ties with thousands of records, and
each one's id was read. Before the change the newest ten of an archive took 6 to 20 ms, and ties were half of all the time in its asks. A rank for each doc would
have cost 4 bytes a record and a sort in each merge. Naming the first doc of each node of the tree takes bytes that were spare. Older segments gain it when they are next merged.

## Thirty nodes

They pass 2,545 to 3,080 a second, where 3 times one index would be 7,200. In one profile, taken before writes were witnessed, the index, the store and parsing were about 30% of the CPU.
The rest was messages, summaries, witnesses and HTTP. So nothing in the engine could close that gap.

## What we would try next

- Flush from the buffer's own dictionary, and make the summary's keys from the inverter's.
- Visit a segment's newest era best first when a search has no words. The floor now rises by chance, as the walk goes by place.
- Check a page's records without making their text and tags, where the search does not need them.
- We did not touch checksums or searches of two words with no area (70 to 220 µs here), and did not isolate the slower import that came before the summary.
