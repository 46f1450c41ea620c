# Wide searches: hints before proofs, and large archives first

**Status: current.** Every figure is from a model or a simulation, but for those [at 25 billion](#on-real-machines-at-25-billion).

## The problem

At [ten billion](full-size.md#ten-billion-with-mirrors-it-does-not-pass), `known`, `pair`, `quote` and `place` had medians of 640 to 704 ms, and 49 to 71% were good. Proofs were 177 of 251 KB a search.
We supposed that they asked far too many archives, in three far round trips. **Both guesses were wrong.**

## Method

Summarising 60 billion records takes 60 core-hours. So `experiments/waves/dense.patch` has `tidebench requests` *draw* each archive's entries and matches for the searched words, from the corpus's own rates, and takes them through the real tiers, keepers and planner.
That takes 25 s, and works only for searches with no area. It has no upper tiers, and adds the missing length of the paths to each proof. Other kinds come from 200 million real records, with 40 s of writes.

```sh
LAB_QUEUE=18 LAB_DRAWS=3 LAB_RUNS=0.3 tidebench requests --records 60000000000 --sites --mix place:5,known:2,pair:2,quote:2 --searches 330 --seed 9157 --writing 0s
```

There are 570 machines in three sites, and a shelf for each 30 million records. Nothing is lost, and load causes no delay. Lateness has two models:

| Model | |
| --- | --- |
| Halts | Machines lose 15% of their time, and one in fifty 55%, in halts of log-normal length. With a sigma of 1.2, ten billion gives 56 to 77% good and medians of 510 to 620 ms |
| Queues | Halts are short. A shelf takes a log-normal time with a median of 18 ms, so that the slowest of a hundred takes about 200 |

Real halts turned out to be short, with hardly any over 100 ms, while an archive of 3 billion took 200 ms over a wide ask. So the second is nearer the truth. **Its shares of good answers compare planners, and foretell nothing.**

## What a wide search needs at 60 billion

The rules were chosen on seed 7411, and this is seed 9157, with queues. One search in ten has a count. The limit is the archives that all proofs together leave above the final floor.

| Before, **now** | Eligible | With a match | The limit | Asks | Probes | KB of proofs | Far asks leave: median, last; ms | Good, % |
| --- | --: | --: | --: | --- | --- | --- | --- | --- |
| `known` | 803 | 503 | 603 | 615, **624** | 5, **5** | 240, **61** | 136, 222; **53, 110** | 64, **90** |
| `pair` | 1,000 | 227 | 522 | 673, **691** | 9, **23** | 733, **256** | 126, 191; **80, 168** | 69, **89** |
| `place` | 1,000 | 547 | 260 | 553, **585** | 9, **24** | 703, **199** | 112, 196; **68, 172** | 83, **93** |
| `quote` | 1,000 | 462 | 455 | 622, **629** | 9, **20** | 656, **174** | 118, 191; **80, 165** | 69, **84** |
| All four | 965 | 460 | 408 | 600, **621** | 8, **20** | 619, **182** | 120, 199; **70, 159** | 74, **90** |

- **There was one far round trip, and it left late.** With no lateness the median was 291 ms: a near round of proofs, and asks that left at 85 to 205 ms. The rest is the slowest of some hundred machines.
- **Asks cannot fall much.** Most archives that are asked have a match. Only `place` is far over its limit, which takes the final floor, and so a second far trip.
- **Keepers in the planner's site did serve.** But one group in 25 has no member in a given site, so one key in six or seven needs a far keeper.
- **A cold keeper was a collapse.** It was hedged after 50 ms to a far one that was as cold, and its targets waited for both. At 0.5 ms a claim, 9% were good. Now 72% are.

## The design

A **hint** is what a proof would show of one key, in about ten bytes: its latest time, and the time up to which its uses are not told apart. Nothing vouches for it, and it never enters a judgement.
Hints give a *forecast* of each bound. That orders the asks, and says which proofs will be needed. The probe's field is optional, so a keeper of 0.5.0 sends proofs, which do as well.

| Rule | Why |
| --- | --- |
| A forecast supposes that two words' records differ, wherever those are told apart | It left 412 where proofs leave 405, and missed under one. Each key by itself leaves 471, and for `pair` 757 of 505 |
| Only near keepers give hints | A far one has no time for two rounds |
| Hints are tested when the last wave has replied, and by 235 ms across three sites. With no area, that is by 85 ms | A false hint, or a withheld proof, then leaves time to ask |
| In an area only the best 96 by their manifests get hints | Otherwise keepers would read for 381 archives, of which the floor leaves 95 |

## What each change gains

Each is on top of the last, on seed 7411.

| With halts of sigma 1.0 | Asks | KB | Good, % |
| --- | --: | --: | --: |
| Before | 537 | 573 | 73.7 |
| Hints | 519 | 259 | 73.9 |
| Late hints hold up no ask that is likely to be needed | 529 | 257 | 76.6 |
| A word with an end date and no area has loose bounds | 529 | 257 | 77.1 |
| All are due together if the first floor spares under a tenth | 532 | 250 | 78.2 |

| With queues | Asks | Calls of shelves | Records sent | KB | Good, % |
| --- | --: | --: | --: | --: | --: |
| Before | 574 | 1,074 | 672 | 578 | 73.5 |
| All of the above | 579 | 1,109 | | 235 | 77.7 |
| A keeper gets 0.25 ms a claim before it is hedged | 579 | 1,108 | | 227 | 77.8 |
| Archives of over 32 million are asked within 70 ms | 598 | 1,233 | 580 | 212 | 83.0 |
| They send records by their size, which spares a second ask | 596 | 1,212 | 844 | 212 | 88.3 |

On seed 9157, hints for counts then took those from 531 KB to 97, and the mean from 224 to 182. Asking the vastest archives without their hints gains 4 points, when keepers take 0.5 ms a claim.

**The price** is 3% more asks, 12% more calls of shelves, a quarter more records, and 20 probes for 8.

The whole of `field` at 200 million records went from 97 KB of proofs to 71, from 4.0 probes to 5.2, and from 99.3% good to 99.7 with halts of sigma 0.8. Asks stayed at 25.
Among 300 simulated members with 6 million records, bytes did not change, and good answers moved by -0.3 to +0.5 points, partly through other changes. So hints pay only where archives are large.

## What a keeper reads

`go -C experiments run ./format/keptreads 830 500 210` replays the mix's claims on real tiers, from a cold cache with room for all. These are pages a second of one layer.

| Archive | Layer, MB | Minute 1 | 3 | 10 | Held by then, MB | Read ahead, MB | Minute 1 after that |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 3.7 million | 1.5 | 4.4 | 0.3 | 0.02 | 1.5 | 1.5 | 0 |
| 17 million | 3.2 | 7.9 | 0.9 | 0.09 | 3.1 | 3.2 | 0 |
| 61 million | 9.0 | 11.3 | 2.6 | 0.5 | 6.2 | 2.9 | 6.1 |

A keeper has 250 layers. By these, and a guess for the largest tenth, it reads 2,000 pages a second in its first minute and 120 in its tenth, and **wants 1 GB of cache.**
So the parts of a large layer that are under 2 MiB are now [read ahead](cold-start.md): about 600 MB, which should leave 700 pages a second in the first minute. That has not run under a limit on memory.

We had meant to store each path's nodes together, since a cold proof reads ten pages. But the nodes are an eighth of a layer, and soon stay in the cache.

## What failed

| Idea | Result |
| --- | --- |
| Asking all at once, with no proofs | 861 asks for 539, and 80% good for 72, with halts |
| A first wave of near members only | Its floor is poor. `place` asked 514 for 421, for 3 points |
| All of a loose search due at 85 ms | `place` asked 553 for 435, for 2 points |
| Large archives at once, and not after a near floor | 1,448 calls of shelves for 1,238 at 60 ms, and under a point |
| One word's hints after the other's | 6% fewer claims, but 81.5% good for 86.5 with slow keepers |
| A quicker second keeper | Not built. Keepers that never halt gain only 0.2 points of `field`. Having no machine that loses 55% gains 1.5 |

## On real machines at 25 billion

Build 3c84cc13, on 255 servers. At 500 searches a second the four kinds had medians of 357 to 391 ms, and 91 to 98% were good. They asked 434 to 586 archives, near what the model says. Proofs were 83 KB a search.
At 2,000 the disks were at their cap, and `subject` asked 40 for 26.

- **`rare` seemed to leave 115 eligible, for 6.** A search that is refused at its start counts all 1,000, and a busy planner refused nearly all for its shelves' backlog. Its asks rose only from 2.5 to 6.7.
- **`pan`, `sea` and `latest` seemed to ask 71 to 136.** One search in ten has a count, which asks every holder: by their eligible archives, that is up to 56, 87 and 95 of those.
- **Late keepers bring asks.** When their proofs were overdue, all their targets were asked at the last moment. While members are behind, over 32 such targets now go on waiting for the proofs.
  A test with keepers that take 500 ms then asks none for 199. That this caused the rise of `subject` is by reading, and **the gain in an overload is not measured.**

Next, and not built:

- One archive of 26 million was asked by 59% of all searches, and had no probes to serve. We did not find why. If it is a ship's, its coarse cells and its words that list no visits would give it a recent bound everywhere.
- A search that must be complete goes on asking after a needed archive has said `busy`. It could stop once no floor can outrank that one, which would mostly spare `known` its far asks.

## What stands in the way

- **A wide search needs nearly every machine,** and with one copy nothing stands in for a slow one. Only shorter queues at shelves can bring these kinds to 99%.
- **Proofs of the whole mix cannot fall by three times.** At 200 million the fewest are 162 a search, and 194 are bought. Half of those are for `rare` and `prefix`, which need one of each archive.
- To rule more out of `known` or `pair`, entries would need the time of every use of a word: about 20 bytes a record, where 4.6 fit.
- The planner's own work is about 1.4 ms a search, as before: a third checks proofs, and nearly a third judges manifests. The rest of a busy planner's 9 ms is its messages.
