# What a written record costs

**Status: a record** of the code of its time.

At 1a33730 one node passed 3 times a tuned OpenSearch node where the aim is 5, and a load took a fifth more CPU than a09e045 where a tenth is allowed.
With no writes a search took 389 µs of CPU, and with its five records about 1,050. So we profiled whole nodes, and followed the writes.
[opensearch.md](opensearch.md) has the rates that came of it, and [one-node.md](one-node.md) the work before.

## Measuring

The machine was a virtual AMD EPYC with 8 cores and no other work, six for the nodes and two for the driver. The corpus was 3 million `field` records of seed 5.

**Runs in turn could not be compared.** One build took 1,045 and 1,108 µs a search in two runs. The first load on a new machine gave 20,000 records a CPU second, and a slightly
better build later gave 30,700, probably since the host had by then backed the machine's memory. So two builds ran **at once on the same cores**, each at half the rate.
Two copies of one build then differed by 0.3% in a load. Paired figures are higher than those of a node alone, and only a pair's ratio means anything.

## Where it went

Shares of all CPU, at 1a33730 and near each cluster's limit.

| | one node | 30 nodes | a load of one node |
| --- | --: | --: | --: |
| The ask | 26 | 14 | |
| Reading a search, planning, checking and sending its page | 19 | 15 | |
| net/http, the scheduler, and reading datagrams | 12 | 14 | |
| Parsing records, the write order, the log and the buffer | 16 | 7 | 13 |
| Flushes and merges, less their summaries | 9 | 5 | 51 |
| Segments' summaries | 4 | 2 | 27 |
| Widening, folds, fresh tiers and keepers | 8 | 24 | 5 |
| Addenda | | 12 | |
| Garbage collection | 4 | 3 | 3 |

Garbage also cost 1% in assists and 2% in copying stacks, which each collection shrinks and the next request grows.

**The roofline.** One node ends at about 930 µs a search on 6 cores, where 5 times OpenSearch needs 650. The ask is 30%, the kernel and net/http 20%, and flushes with merges 12%,
and no other step is over 5%. So the aim needs the ask and nearly all else to fall by a third. Thirty nodes take 2,250 µs where 3 times needs 700. Their asks alone take about 400,
and HTTP, messages and addenda about 900, so that aim is beyond this design.

## What each change gains by itself

| change | measured on | before | after |
| --- | --- | --: | --: |
| **A stream of small writes is a load**, together with the next row | µs a search, one node, paired | 1,284 | 1,023 |
| **Garbage grows with the square of the cores**, up to half the memory target. Alone, as `GOGC=600` | the same | 1,095 | 1,012 |
| Huge pages for all that garbage, under `cluster up` | the same, two pairs | 1,024; 1,005 | 981; 975 |
| Twelve segments to a merge in a bulk load, in place of six | records a CPU second, paired | 18,146 | 19,605 |
| Radix sorts, a tournament for postings, no map for places' floors | the same in process, on one core | 26,811 | 28,447 |
| Summaries merged by blocks through a tournament, and the next records prefetched | the same | 29,409 | 30,916 |
| Prefetching a record's terms in the buffer | share of one node's CPU | 3.7% | 2.2% |
| Locators tested against the search's box first, as integers | µs an ask: `pan`; `area`; `subject` | 556; 340; 154 | 410; 322; 154 |

These were not measured alone: prefetching the filter pages of a write's keys (they were 5% of 30 nodes), prefetching a page's holds and writing coverage by hand (1.7% and 1.1% of one node),
keeping a term's runs together in the buffer, short cuts for plain geometries and lists of strings, looking up no key in a fold that is newer than every tier (2% of 30 nodes),
folding a fast load only every three minutes (3% of one node), and checking a layer that moves to a pack by its checksums (hashing it again was 7.5% of loading 80 nodes).

### A stream of small writes is a load

An owner folds when it has 2,048 new keys, gives keepers about 2.5 s to fetch the result, and gives its keys up at 8,192. A `field` record brings about two.
So from about 1,200 records a second the keys are lost before every fold is adopted. The owner then adopted at once, replayed its backlog, found a fold due, and began again.
That took 10 to 14% of one node, and every keeper fetched every fold. It kept the archive narrow for part of the time.

Bulk loads already wait for a pause. Now small writes count as a load while they bring 1,000 records a second, and a fold that they would outrun waits too.
**The price is that such an archive is asked for any word in its cells**, until it slows or a fold comes anyway, at least every three minutes.
An ask takes about 200 µs, so by estimate that is cheaper for the owner up to 1,500 needless asks a second. The largest archive of the target alliance takes 500 records a second.

Two earlier tries failed:

- **Fewer look-ups.** We skipped older tiers for words by place and cached common words, expecting a sixth of the look-ups. The share went from 4.7% to 4.3% or more. What was left was rare words, each three cache misses in every tier, and quicker folds probably came more often.
- **A longer rest after a fold that was lost at its adoption.** The share did not fall. A test with a steady stream then showed that the keys mostly survive the adoption, and are lost during the next fold.

### A false elimination, found on the way

A batch told its words apart by their 40-bit keys, and made prefix keys only for a word that was new. Of two words with one key, the second had none, and a prefix search could rule its archive out.
With 60,000 distinct words that is one batch in 600. No test had so many, and an oracle would have had to draw that one prefix. `essbmfgm` and `snuchiwu` are such a pair, and now a test.

## What gained nothing

| tried | result |
| --- | --- |
| Profile-guided optimisation, from profiles of all three workloads | 993 and 1,026 µs a search against 1,000 and 1,021 with it; a load 20,549 against 20,545. That is its third failure |
| Looking a body's phrases up in batches, with prefetching | 1,360 against 1,330 ms. The look-up is still 4% of a load, and waits for memory |
| Prefetching the inverter's slots | 520 against 580 ms |
| Appending to the log by direct I/O, or zeroing it in small pieces | 69 to 106 µs of CPU a sync, against 75 to 109. Logs are 7% of 30 nodes, so 1% at best |
| Reading a summary's entries without branches | 280 against 400 ms: worse |
| Twenty segments to a merge in a load | 2 to 3% better than twelve, but it needs twice the limit on waiting segments |
| Rough boxes of each doc, cached for leaves that span a gap (`experiments/engine/sprawls.patch`) | `pan` 256 against 211 µs, and no other kind moved. That is 2% of the mix's asks |
| Yielding before a commit and before a round with the witnesses, so that more writes share each (`experiments/engine/yield.patch`) | 2 to 3% on 30 nodes in two pairs. Dropped, since beside a merge on one core each yield would cost a lone writer 10 ms |

Pacing long merges was not built. One takes a whole core for some seconds, at the worst moment. But at a third of the speed it would leave five more segments
for that much longer, and by estimate those cost the asks as much.

## Why live records double an ask

In process, the mix's asks took 99 µs on the loaded records and 196 after 330,000 more were written as the mix writes them. Counting what an ask visits showed two causes.

- **Ties.** Tens of thousands of records share the newest second. A search for the latest offered 8,600 of them to its page, and read each one's id. Leaders rule out whole leaves, but a leaf that passes offers all 64.
- **Leaves that span a gap** in the curve. A `pan` opened 160 leaves and tested 10,000 docs, for a few hundred matches. Every segment has such leaves for each era and size, so each new segment adds its own.
