# A budget for the memory of requests

**Status: current.**

## The problem

Every client below stayed within the documented limits. `bench/greedy.py` reproduces each on four real nodes, beside 100 cheap searches a second.
The nodes and both clients share 4 cores, and each node has two threads. Other work kept the machine's load between 20 and 110, so times are
single runs and rough; with no greedy client the p99 was 11 to 14 ms. Memory is the peak of anonymous memory at the planner, and at any owner.

| before (babde9d) | good | p99, ms | MiB | ten times: good | p99, ms | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `fields` | 86% | 709 | 768, 814 | 40% | 1,198 | 2,089, 1,875 |
| `slow_readers` | 5% | 743 | 1,139, 2,190 | not run | | |
| `largest_replies` | 51% | 741 | 554, 2,061 | 2% | 774 | 496, 2,315 |
| `bulks` | 100% | 51 | 326 | 100% | 86 | 2,607 |
| `largest_bulk` | 100% | 39 | 1,240 | | | |
| `stalled_heads` | not run | | | 100% | 62 | 2,243 |

Beside stalled uploads no other bulk got through, and beside stalled searches no large search. A delete beside an export waited 9.9 s, and an export by relevance
was unfinished after 60. [Performance](figures-of-0.3.0.md#greedy-clients) has the figures now.

The old bound was two semaphores that charged a request for its declared length before it had sent a byte. So three requests that sent nothing could
hold either. Neither saw what really took the memory: members' replies, which were copied four times at the owner and three at the planner.

## What was built, and what each part gains

**One budget, charged as bytes arrive** (`internal/base/memory`). Heads, bodies and members' replies all pay into the account of their request.
It has two rules: hold no more than you leave free, and a client that has kept its request waiting for a second gives way when room is needed.
The first is Choudhury and Hahne's dynamic threshold for switch buffers. It replaces a reserve for "small" requests, which needs a size to be chosen and is wrong for the next one up.
Nothing waits while it holds memory, so there is no deadlock to reason about.

**Pieces.** A budget alone cannot help the owner, which built 56 MiB replies on every worker, nor a cheap reply that waits behind one on its link.
Now a first reply has at most 512 KiB of records, and the rest come a MiB at a time.

**Turns.** With the budget and pieces alone (5ad18b2) memory was cured and latency was not:

| ten times | before | budget and pieces | and turns |
| --- | --- | --- | --- |
| `fields`: good, p99 | 40%, 1,198 ms | 26%, 522 ms | 100%, 63 ms |
| `fields`: pages that the greedy got | 0 | 9 | 48 |
| `fields`: MiB at the planner and an owner | 2,089 and 1,875 | 378 and 57 | 200 and 42 |
| `largest_replies`: good, p99 | 2%, 774 ms | 93%, 716 ms | 100%, 177 ms |

That first design estimated a page's size from its first piece, reserved it, and refused at once if there was no room. I expected quick refusals to be cheap.
They were not: each cost a first piece from every owner, and a refused client comes straight back. Making large searches wait for a turn, least work first, turns
the same clients into a queue. It also made the reservation needless, so that was deleted, with its bias: two large records at the top of a page of small ones would have had it refused.

Two guesses about turns were wrong. A turn that lapsed after 50 ms let ever more searches in once a piece of 4 MiB took longer than that, and all 80 missed their deadlines;
now only a distant member's lapses so soon. And a search that had seen no record yet was taken to owe little, so every newcomer went to the front; now it is taken to owe the most.

**Uploads wait on disk.** Charging a bulk five times its bytes as they arrive would have let two slow uploads cut each other off for ever, or deadlock half read.
So an upload is received whole first, and then takes all its memory in one step, in order. The price is that parsing no longer overlaps receiving:
a 66 MB bulk took 4.5 CPU seconds against 4.0 (one run, with other changes between). Ten bulks of 64 MiB now run one after another, which
costs their parallelism (38 s against 30); `--memory-mib` buys it back. Pages are never put on disk, since no member may store another's records.

**Pacing what is read.** Ten times the stalled heads is a gigabyte sent at once. With the new overload controller that alone had 11% of cheap searches refused (p99 280 ms), and
ten times the stalled bodies gave a p99 of 163. Reading anything past a request's allowance at 64 MiB a second for each core gave 100% and 13 ms, and for bodies 92 and 38 ms in two runs.
The first of those had 5 bad searches in 1,787, whose cause I did not find.

**A default target for the collector.** Live bytes within a budget still double as garbage. `headroom.Keep`, which only large test clusters used, now always runs.

## Considered and not built

- *Applying `fields` at the owner.* The planner checks each record against the search, and needs it whole.
- *Pieces by index into a repeated list of keys.* One new record between two pieces shifts the list, so a busy archive's page would never end. A piece is instead the next page after the last record in hand.
- *A lane of its own for large replies.* With 1 MiB pieces and turns, the link was no longer where cheap searches waited.
- *Keeping a bulk's records in a mapped file.* That would bring the largest bulk under the target. But the pledge, the summary and the store all get pointers into them, and one kept past the request would crash the node.

## The misses, a second time

These runs are on 4 cores of a VM whose other 4 ran other cases, except the peaks of single bulks, which are from the busy machine.

**A bulk is indexed in runs** (`store/runs.go`). We had taken that for a change to the whole write path, but the records can stay one list: only the inverter, at about 25 bytes a word, needs splitting.
It also showed that five times a bulk's size was no bound.

| peak, MiB | before | runs of 2 million words | 1 million, and no copy of the ops |
| --- | --: | --: | --: |
| 256 MiB of reports | 1,212 | 913 | 823 |
| 64 MiB of one-letter words | 845 | | 376 |
| 256 MiB of the smallest records | | | 1,258 |

CPU for the first row was 19, 21 and 26 s, on a machine too busy to tell them apart. What is left is the parsed records, 2.1 times their JSON. That still passes the target.
Beside it 0, 19 and 52 of about 1,600 cheap searches failed in three runs (p99 54, 144 and 643 ms), and 2 in one run of the earlier build. We suspect the collector, which then runs almost without pause,
and did not confirm it. With the admission of 1cdc779 none failed in three runs, and the 2 of 1,523 that had failed beside ten `fields` clients were gone too.

**Stalled search bodies** lay in buffers that doubled, up to 32 MiB. Kept in steps of 64 KiB, ten times the clients went from a p99 of 205 ms, 20 failures and 533 MiB to 11 to 15 ms, none and 246 MiB.

**Searches of 1,000 words by relevance** were treated as a matter of admission, but none of seven was ever answered: each match looked at all 1,000 cursors, and finding the distinct words was quadratic (9% of the CPU).

| seven that stay, on 2 million records | CPU, s | answered | cheap p99, ms |
| --- | --: | --: | --: |
| before | 39, cut off at the deadline | 0 | 81 |
| a match is scored by its own words; distinct words by a map | 27 to 28 | 6 | 104 to 109 |
| that, with one place for long asks in place of five (not kept: a busy single node needs its cores) | 21 | 5 | 17 |
| that, with five places, and an OR's seek ends at its first word in the leaf | 18 | 7 | 29 |

Beside 70, 19 to 27 of 550 cheap searches were still refused. In the two runs that we traced, all were at the greedy clients' planner in the first 1.2 s, while its price lingered. With 1cdc779 it was 0 and 4.

**Records of 4 MiB, and ten exports by relevance,** met the target on the quieter machine with no change. The exports take 125 s, and two thirds or more of one export's CPU is in the command.

## The other three

**A delete beside an export** waited because holds were 16,384 slots by hash, which an export fills in a fifth of a second. They are now exact up to a million records, and by shard past that.
The export also tries a deadline of four times its last page, so that the delete of a record which it does hold waits about a second and not ten.

**An export by relevance** scored all 844,000 matches for each of 844 pages. It now takes the weights from the first page's cursor, fetches newest first, and ranks the records itself:
30 s against 27 for newest first, with 7.2 CPU seconds at the owner against 7.5. Other clients that page deep by relevance still pay the quadratic cost. A cache of ranks at the owner would
help them too, but every write would void it.

**A member that publishes without pause.** A version over its owner's rate was discarded on arrival, and the next notice had it pulled again. Now one that was pulled is taken on credit,
and the next pull waits until that is paid. Waiting for room for the largest version would also have worked, but would hold up honest members' small ones. A delay set by the discarded version could be forged by a relay.
It needs a modified member, so it is measured in gossip's simulated network (`TestAnOriginThatPublishesWithoutPauseCostsOnlyItsBudget`): at 30 versions of 19 KB a second a neighbour pulled
6.7 MB/s, and now 0.09, first burst included; at 300, 4.3 and 0.09. What it pushes unasked has [a budget of its own](bugs/unasked-pushes.md).

## Compression

A page of 1,000 records goes from 791 to 95 KB, for 2.1 ms more at the node (8.2 to 10.3 ms of CPU). Replies under 14 KiB fit TCP's first flight and never reach the compressor.
The first version gathered 256 KiB of compressed bytes before its first write, so a page that compressed well could expire unsent. A test under the race detector showed it.
On loopback it only costs: `export` took 40% more CPU, so the command does not ask for it there.

## Under a container's limit

Loading 5 million records peaked at 469 MiB under a limit of 512, and at 574 under 768.
Under 256 a node stays within its limit for single writes, but its merges passed it in a load of 1.4 million.
