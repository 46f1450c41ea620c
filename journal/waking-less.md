# Fewer wake-ups and packets for an ask, and shelves with one copy

**Status: current.** It follows [wake-ups](wake-ups.md).

At the density of 60 billion records, on machines of two cores, an ask took 2.2 to 4 ms of CPU, and the index had about a third of that. Their network is a tunnel that takes about 35 µs for each packet at each end.
Searches failed at the one to three hottest machines, while the median one was half idle.

**Method.** `bench/rehearse.sh` with 12 servers of two cores each, on five real cores of a busy machine, and MTU 1,500. 24 archives had 10 or 6 million `field` records, and 22 shelves with one copy.
`experiments/ledger/ledger.py` counts for 6 s. Segments are a fiftieth of their real size, so the index costs little here. Trust the counts more than the times. Each figure is one run unless it says otherwise.

## The ledger

At 500 searches a second with no writes, a head got 105 asks a second and a shelf 55 calls, much as at full size. Heads and other nodes also plan, which their rows include. An ask of a head made 1.9 calls.

| | Wake-ups | System calls | Of which `futex`, `nanosleep` | Packets in, out | CPU, µs |
| --- | --: | --: | --- | --- | --: |
| **A call at a shelf:** the floor | 1 | 3 | 0, 0 | 1, 1 | |
| 23af28c3 | 6.6 | 15 | 3.3, 0.8 | 1.4, 1.8 | 270 |
| With one thread at rest | 3.1 | 11 | 0.1, 0.5 | 1.4, 1.9 | 200 |
| All of this entry, on the smaller corpus | 2.5 | 8.6 | 0.1, 0.3 | 1.4, 2.2 | 205 |
| **An ask at a head:** the floor | 3 | 9 | 0, 0 | 3, 3 | |
| 23af28c3 | 17 | 42 | 8.3, 4.0 | | 640 |
| With one thread at rest | 8.3 | 27 | 1.0, 2.6 | | 460 |
| All of this entry, on the smaller corpus | 8.4 | 28 | 1.1, 2.7 | | 520 |
| **An ask or a probe at another node,** which had one thread already | 6.3 to 7.5 | 29 | 1.6, 1.2 | | 640 to 760 |

- A call has 220 bytes, and its reply 1.5 to 2 KB, which is why over two packets go out. The 0.4 more that come in are bare acknowledgements, sent when no call follows within 40 ms.
- An ask has 180 bytes and its reply 2.6 KB, in datagrams with no acknowledgement. A probe has 100 bytes and its reply 2 KB here, and 14 KB among 50 large archives. We did not count a probe's wake-ups apart.
- A shelf's other wake-ups are for its reads from disk, and for Go's monitor.
- **Idle,** a shelf takes 0.8 ms of CPU, 20 wake-ups and 4 packets a second. A node takes 2.2 ms and 23, and a head 2.9 and 49. At full size that is about 4 cores in all, so we left it.

## Threads

**Heads and shelves never came to rest on a machine of two cores.** The rule held only for a process with fewer threads than cores, and they start with two. All earlier trials had four cores.
Also, a shelf kept its second thread for 5 s after any search of 10 ms, and any process ran six after a few page faults.

A tuned process now has enough threads for each to be under 70% busy, so the largest head also gets more than the four that it starts with. A shelf borrows one for 100 ms beyond a long search. The rule for faults is gone, since scans no longer take them.

**On the real machines this gained less than here.** With one thread in every process an ask took 2.0 to 2.1 ms, for 2.1 to 2.2. There the scheduler was 15% of the processes' CPU, and the tunnel added 28%.

## Packets

Calls of a wave of 12 shelves or more already waited for 6 ms after a write, and so did their replies. So a batch of calls was answered in two packets: the first reply at once, and the rest 6 ms later.

- A reply now waits only while other such calls are open.
- Calls go once in 12 ms, at the same moments on all connections, so that one wake-up sends them all. That bounds them at about 9,000 packets a second for 110 shelves.
- Any call that finds two others open is treated so too. A lone client never is. This is meant for a hot archive with few shelves, and was not measured apart.

`experiments/ledger/head.sh` has one head with 110 shelves and 4 million records. An ask made 19 to 20 calls, where [3 billion records](shelves-at-size.md) made 11.5. The head, its shelves, two planners and the driver shared five cores.

| Turns of 916b90f9 and of this code | Segments an ask, both ways | µs of the head | µs of its shelves | Good | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1,000 asks a second, before | 36.2, 36.9 | 707, 695 | 1,558, 1,514 | 100, 100% | 29, 31 |
| Now | 30.9, 30.6 | 634, 598 | 1,348, 1,233 | 100, 100% | **54, 48** |
| 2,000, before | 24.6, 23.9, 22.4 | 384, 385, 390 | 1,048, 1,066, 1,025 | 99.89, 98.93, 98.46% | 252, 282, 338 |
| Now | 21.7, 23.1, 21.8 | 380, 368, 377 | 923, 877, 927 | 99.87, 100, 99.96% | 255, 78, 190 |

The price is about 25 ms for a wide ask of a head that is busy but not full, since its calls wait in each wave.

Those cores were full at 2,000, which makes batches by itself. So we ran it again on a quiet machine of 32 cores, with eight for the head, at 2,200 asks a second. All answers of three turns each were good, and about 100 of each were checked.

| | Segments an ask | µs of the head | Its wake-ups | µs of its shelves | p50, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| 916b90f9 | 31.7 to 31.8 | 1,109 to 1,130 | 6.3 to 9.5 | 4,324 to 4,545 | 1.8 to 2.3, 25 to 27 |
| 02d955a4, which has other changes too | 23.7 to 23.9 | 540 to 570 | 3.6 | 1,237 to 1,313 | 2.3 to 2.4, **50** |

So the head uses 1.2 cores and 52,000 segments a second, and about 8,000 datagrams more (est.). No such run went through a tunnel, and the head's tiers and sketches were small.

## A slow machine

`experiments/ledger/steal.py` stops and continues processes, so that they lose half of their time.

| Case | Result |
| --- | --- |
| One of nine shelves with **two copies,** for a mean of 100 ms at a time; of 15 ms | The p99 of all searches was 6.5 and 15 ms, and 8.8 with no fault. Nothing had to change |
| A head and a shelf with one copy, with little to do, for 20 ms; for 100 | 100% and 99.9% were good. The few refusals were of searches that the stopped nodes planned |
| A node that needs three quarters of the half that it gets, for 160 ms | **83 asks were refused as `busy`, with a p99 of 309 ms.** Now 7, with a p99 of 347. Good answers rose from 97.4 to 99.2% |

- **The backlog of a stall has no price for its first second.** The waits after a stall stay long while the machine works them off, which looked like an overload. If a backlog outlasts that second, none is free until refusals have ceased for 3 s. Otherwise the price would empty the queue and so renew the grace.
- **A shelf has a price of its own,** by the search's bid. Before, its queue grew to half of the deadline, and then every call was slow. Its replies tell its lag, and a head counts the median of its shelves as its own disk's, which reaches the alliance's price. One slow shelf raises only its own. Both are tested, but their gain was not measured.
- **A wave does without a slow or failed shelf whose segments are outranked.** Later waves cannot outrank it, since every better segment was asked no later, so only the rest of its own wave is waited for. A shelf that was down gets a quarter of the time.
- The only copy got pings, and a timer every few ms for a hedge that could not be made. A wave woke its ask for each reply. Both have ended.
- **Retries went to the machine that could least bear them.** In a real overload a search sent 1.8 messages for retries, for 0.2 before it. Each planner's budget is a tenth of all its requests, and one slow member can get it all. Allowing a member that has been slow as long again, for 2 s, was [turned back](trial-of-nights.md): it upset the gauge of thin uplinks, whose tests in `simlink` we had not run. [Gaps in the numbers of datagrams](stalls-and-losses.md) now tell a stall from a loss.

## On the real machines

A second run at true density (2d9ebbb8) had the threads, the batches of wide calls and the shelves' price, with other changes and another seed. It lacked the grace for stalls, and the batches of narrow calls.
An ask took **2.0 ms, for 2.1 to 2.2, where the target is 1.** A call took 0.56 ms at its shelf, over half of it in the search. All of `link`'s sending had 5% of the processes' CPU, the calls' writes 3%, the scheduler 7% and Go's monitor 3%. The tunnel still added 27%.

## What failed

**Sketches with bands of time.** A search with no area visits nearly every segment, so we let a sketch say in which parts of a segment's time it has each word. `experiments/bands` models that on a live archive of 150 million, of the corpus of 60 billion, with 43 segments.

| Segments an ask visits | Keys a segment | `known` | `place` | `pair` | `place`, with a floor of the last month |
| --- | --: | --: | --: | --: | --: |
| Today | 0.8 million | 7.7 | 35.2 | 40.0 | 6.3 |
| 15 bands | 2.0 | 7.5 | 35.0 | 39.3 | 5.4 |
| 64 bands | 4.1 | 7.2 | 34.9 | 38.3 | 4.9 |

The asks that proofs leave are those for words with hundreds of uses, which are in every band. **A floor is worth far more:** it spares five segments in six.

**Asking a busy or failed member again, with the floor** (`experiments/waves/again.patch`). With one of nine shelves dead, 92.0% of the searches were good without it, and 92.3% with it. Most that need the shelf are counts, or never fill their page.

## What stands in the way

- **With one copy, a wide search depends on every shelf of every large archive.** No order of calls changes that for `known`, `pair`, `quote` or a count.
- **A write with a random id asks every shelf where that is.** By arithmetic, that may be half of such an archive's calls. The segments' filters of ids would take 1.8 bytes a record at the head, which is 6 GB for the largest.
- **A reply that says how far down it is exact** would let a head answer without a slow shelf, when the planner's floor turns out to be higher. The planner already handles replies that a floor has cut. It needs one field, and by the trial above would save few searches.
- Compressing a shelf's replies would save about 0.8 packets a call, for about a third of their cost in the tunnel (est.). On an ordinary network it would lose.
