# Who yields in an overload, and the rate of 1,000 nodes

**Status: current,** but for [the cap](busy-planners.md#small-writes) that replaced the steeper shedding. It changes the rule for writes in [swing](swing.md#every-rule-and-threshold-as-built).

The aim was twice the rate of 0.5.0 on `holdout`. **It is missed: 1.19 times.** So are the aims for the first trial, a small write's CPU, and searches beside loads.

## The rate

2382f08a against 916b90f9, in turns, by [the earlier method](holdout-after-upkeep.md#method) with the corpus's seed 8353, and about 200 checked answers a trial. None was wrong.
Steps were 13%, halved until within 8%, and a turn began at the last one's passing rate. 2382f08a also has the changes to the planner, the cache and the tiers of the same days, so the gain is not all from this page.

| By turn | 2382f08a | 0.5.0 |
| --- | --- | --- |
| Highest passing rate | **1,810, 1,692, 1,911** | 1,525, 1,525, 1,425 |
| Cores in use there, of 29 | 25.6, 26.1, 26.9 | 25.0, 25.8, 24.7 |
| The lowest failing rate, and good there | 1,921: 96.9%; 1,810: 93.6%; 2,035: 91.0% | 1,624: 98.5%; 1,624: 95.1%; 1,525: 98.0% |
| Idle cores at that rate | 1.5, 1.4, 1.1 | 2.9, 2.4, 2.9 |
| Good in the first trial, at 1,000 a second | 100, 93.7, 91.2% | 65.9, 46.4, 30.5% |
| Seconds in `cluster up`; until a trial had passed | 52, 54, 52; 65, 81, 78 | 77, 55, 26; 104, 83, 72 |
| MiB a node at the end | 69, 72, 75 | 65, 64, 64 |

## Why trials failed beside idle cores

It was not the driver, which used under 1.3 cores. With `field` and busy planners, 2,200 a second failed with 5 cores idle in the mean, and passed two trials later.
By the half second it had 2, 1, 2, 5, 5, 6 and 4 idle. So the machine was full for under two seconds, and the price refused 153 searches at once, while p99 was 225 ms.
Sixty more counted as timeouts, probably since any price makes searches end early by up to 400 ms. Writes have no deadline, and can wait for such a burst to pass.

## What was built

| Rule | It replaces |
| --- | --- |
| The first two units of the alliance's price only hold writes. Reports leave them out, so 0.5.0 reads the same price | Searches paid from the first unit |
| A small write that can be held no longer bids like a cheap search | It was refused, at once if the lasting price was not fleeting |
| It is still refused if it has waited four times its patience, or for witnesses that are further behind than the price explains | Without the first, `small crowd` had 12 late replies. Without the second, `few slow 3` starved its broad searches. Both runs also had the rule that was dropped, below |
| A load is held for up to 10 s | 2 s |
| 64 held writes wait in their turn | 4. The others were overtaken by later writes of their records |
| From 40 members, the RSA key is made at the start | It was made at a node's first writes: 7 to 16% of all CPU for 20 s, and as much again for Ed25519 among 260 |
| `cluster up` waits for a crowd's links | It returned with a third of them cold, about 20 s before the last. **That moves the wait, and saves nothing** |
| An owner remembers up to 512K keys that its base passes, through folds too, and reuses a look-up's memory | 4,096, forgotten at each fold. Look-ups were 11.6% of the largest head. **The gain was not measured** |

On 36 machines at 1,000 searches a second, 13 of 161,768 writes were then refused as overtaken, for 244 of 129,736.

## Each setting, among 1,000 nodes

One running alliance, `field` with busy planners, seed 4177. The settings were switched in random order at each rate, and all have the new rule for writes. Cells are good answers in percent, from one trial of 8 s.

| A second, in order | 2,300 | 2,576 | 2,885 | 2,654 | 2,786 | 2,563 | 2,563 | Passed |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Searches pay from the first unit | 99.9 | 100 | 87.1 | 96.9 | 94.2 | 98.5 | 95.0 | 2 |
| **From the third** | 100 | 100 | 98.2 | 99.3 | 95.6 | 94.9 | 99.8 | 4 |
| And twice the targets, with 60 ms as starving | 100 | 99.8 | 94.1 | 100 | 86.6 | 99.9 | 99.8 | 5 |
| And the busiest 40 with `SCHED_NORMAL` and slices of 0.5 ms | 100 | 100 | 89.1 | 97.0 | 86.0 | 97.0 | 98.7 | 2 |

So the two units are worth a few percent of the rate at most. Higher targets tie, and are worse past the limit. Letting the busiest preempt costs about one core more.
**Wrong guess: that admission hid a third of the rate.** Once a start has settled, trials fail with one or two cores idle.

## The order of yielding

120 nodes with 1.5 million records shared five cores of a busy machine with the driver. Each cell is one run, with good searches and acknowledged writes in percent. The writes are always those of 550 searches a second.

| | 0.5.0 | Now |
| --- | --- | --- |
| 1,650 searches a second | 99.7; 98.8 | 100; 100 |
| 2,750 | 90.0; 44.8 | 74.7; 86.6 |
| 550, beside loads into all archives | 46; 18, on nine cores at 1,000 a second | 66; 81 |
| The 12 s after those loads | 48; 32, likewise | 66; 65 |

**The price is goodput:** the writes that are kept take the CPU of cheap searches. In the simulation's `small crowd` at twice the passing rate, 702 a second are good for 1,006, with 49% of the writes for 27%.
With the funds of the cheapest search for a write, goodput fell below the test's bound.

So it did in `TestOverload/1000`, with 4,362 good in the first 3 s at four times the rate, where about 4,660 are needed. So past its funds a write's chance now falls twice as steeply.
In `crowd` that took the same figure from 1,220 to 1,338, and the goodput afterwards from 1,452 to 1,846. **All other figures on this page are from before that change.**
**`TestOverload/1000` still fails** at a8554fee, with 4,419 good in those first 3 s, and 6,676 after them. None was late, and twice the rate passes. It is only in `.ci/deep/run`, and we did not find which commit it last passed at. `1000 storm` and `1000 few slow` were not run. It [has since passed](deep-run.md#the-overloads).

Also before it, 24 nodes that got too many writes as well as searches had 42 to 46% good searches, where 0.5.0 had 91 to 94%, and acknowledged only 42 to 49% of the writes for 28 to 39%.
`lastFunds` sets that trade. A better rule would protect only a node's usual rate of writes.

Loads still spoil searches. Our reading is that they come back together when the price falls, and that the merges and folds after them have no price at all.

Also tried: a node's own price by the lesser of its mean waits over 0.1 and 1.5 s. It was dropped for the simpler rule in `admission/stall.go`, which has the same aim.

## Where the CPU goes

1,000 nodes, `survey` with busy planners at 1,300 a second, on 18.2 cores, before these changes. Shares are from `perf`.

| Percent | For |
| --: | --- |
| 35 | Asks: the index 7, the rest of answering 14, sending and merging 8, reading datagrams 6 |
| 14 | Proofs, probes and judging manifests |
| 15 | Writes: syncs 5, witnesses and rounds 5, the owner's keys 2, parsing, the log and merges 3 |
| 12 | Versions, layers and their streams |
| 13 | Go's poller, scheduler and monitor |
| 4; 4 | Garbage; HTTP |

With `field`, 1,500 searches a second alone took 11.8 cores, and their 7,500 records alone 8.3. With `TIDEWATER_TUNING=off`, 1,100 passed, and 1,600 had 81% good.

Among 120 nodes, 2,750 records a second took 2.0 cores, for 2.3 at 0.5.0. That is 6.2 ms a request for 7.1, and both had keys being made. A member sent 17 KB/s of layers for 55, which is **0.75 KB a record for 2.4**.
That gain is from [fewer keepers](fewer-keepers.md) and [versions](fewer-versions.md), and was measured over 20 s, which has few folds.

## What stands in the way

- The profile is flat. Twice the rate needs two fifths less CPU for everything, and no step has over 9%.
- A write has six witnesses sync, and a quorum is four. By the profile, sparing two would save an eighth of a write. It was not built, since a silent node's witnesses would then always have to merge first.
- After a start or a pause every archive is quiet, so its first write is signed and spread at once. A member then takes in 80 versions a second for 34. That probably fails the first trial. Gossip would notice it only after most had signed.
- Just past the limit, some trials had a p99 of 5 s. We suspect the busiest planner, with one thread and 76 MiB, and did not look.
