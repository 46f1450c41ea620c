# Side by side with OpenSearch

**Status: a record** of the code of its time.

The aims are 5 times the rate of one tuned OpenSearch node, and on 30 nodes 3 times that of one tuned index of all their records.
**Both are missed: 89edb8a passes 3.5 times on one node, and 0.85 times on 30.** [cost-of-writes.md](cost-of-writes.md) and [one-node.md](one-node.md) say where the CPU goes.

We used to publish 23 times. That was against an untuned OpenSearch, on the kinder `standard` corpus, with trials shorter than a refresh, and
on 30 archives it mostly measured 30 JVMs sharing 8 cores. Those runs are kept [below](#untuned-at-da132c0).

## Results, at 89edb8a

3 million `field` records of seed 4211, which no tuning used. Each case had an 8-core virtual AMD EPYC to itself: 6 cores for the servers, and 2 for the driver.
The sides took turns, the JVM warmed for 150 s, and a trial was 40 s. Cells have the trials in order, with p99 in ms and the cores used. Bold ones failed. None of 9,093 checked answers was wrong.

| searches a second | turn 1 | turn 2 | turn 3 |
| --- | --- | --- | --- |
| One archive, OpenSearch 3.5 | **1,850** (789, 5.7), 1,681 (652, 5.6) | **1,681** (920, 5.6), 1,528 (184, 4.8) | 1,528 (278, 5.0), 1,680 (468, 5.2), **1,848** (889, 5.6) |
| One archive, Tidewater | 5,800 (132, 5.3), **6,380** (3,053, 5.7) | 5,800 (149, 5.5), **6,380** (1,571, 5.7) | 5,800 (89, 5.4), **6,380** (2,921, 5.5) |
| 30 archives, one OpenSearch index | 2,200 (475, 5.3), 2,420 (373, 5.5), 2,662 (321, 5.7), **2,928** (527, 5.8) | 2,662 (325, 5.4), **2,928** (447, 5.9) | **2,662** (492, 5.8), 2,420 (437, 5.5) |
| 30 archives, Tidewater | **2,500** (559, 5.1), **2,272** (477, 5.2), **2,065** (321, 5.0), 1,877 (45, 4.5) | 1,877 (35, 4.3), 2,064 (219, 5.0), 2,270 (206, 5.1), **2,497** (350, 5.3) | 2,270 (186, 5.1), **2,497** (335, 5.3) |

By medians the ratios are 3.5 and 0.85. By turn they are 3.5, 3.8 and 3.5, and 0.71, 0.85 and 0.94.

- **The ratio for 30 nodes is below the 1.1 to 1.3 of 0427f57.** For each core we pass about the same, 378 a second against 320 to 385. OpenSearch passes 444 against 300. Then it was warmed for only 34 s, on another seed.
- **Against 1a33730**, in single trials afterwards on the first machine: its one node failed 4,790 (98.2% of the writes acknowledged) and 5,270, so we pass at least a fifth more.
  On 30 nodes **both failed 2,270**, which we had passed twice on the other machine: 1a33730 with 5.7 cores and 90% of the writes, and 89edb8a with 5.3 cores and 87%. So no gain in rate is shown there.
- **Thirty nodes fail by refusing writes**, with 5.0 to 5.3 of their 6 cores busy. At 2,497 about 99% of the searches were good, and 89 to 91% of the writes were acknowledged.
  On seed 5, in 30 s and before the last change to admission, they passed 2,600 with 5.5 cores. We did not tell those three differences apart.
- **A trial adds five records for each search**, so ours ends with 1.1 million more and OpenSearch's with 0.3. One node passed 6,500 for 30 s on seed 5, and failed 6,400 for 40 s.
- **Just past its limit one node's replies are late** as the driver sees them, by seconds. Part of that is the driver, which sent up to 2 s late on its two cores in a like trial.
  It was far worse before: with no cap on its connections to one address, it sent 30 s late. We put that down to Linux's search for a free port, and it ended when we capped them.

## Results, at 0427f57

3 million `field` records of seed 23, which no tuning used, with five records written for each search. Bold trials failed.
Each cell has a turn's two trials, with the cores used. None of 10,986 checked answers was wrong.

| searches a second | turn 1 | turn 2 | turn 3 |
| --- | --- | --- | --- |
| One archive, OpenSearch 3.5 | 1,650 (5.1), 1,815 (5.0) | 1,996 (6.2), 2,195 (5.7) | **2,414** (7.0), 2,194 (5.6) |
| One archive, a09e045 | 4,000 (5.0), 4,400 (5.1) | 4,840 (5.9), 5,324 (5.9) | 5,856 (6.8), 6,441 (7.0) |
| One archive, 0427f57 | 6,600 (6.3), 7,260 (6.9) | **7,986** (7.5), 7,260 (7.1) | **7,260** (7.1), 6,600 (6.6) |
| 30 archives, one OpenSearch index | 1,800 (5.0), 1,980 (4.8) | 2,178 (6.0), 2,395 (6.0) | **2,634** (7.0), 2,394 (5.6) |
| 30 archives, a09e045 | **3,300** (7.2), **3,000** (6.7) | **2,727** (6.8), 2,479 (5.7) | 2,479 (6.2), 2,726 (6.5) |
| 30 archives, 0427f57 | 2,800 (7.5), 3,080 (7.5) | **3,388** (7.7), **3,080** (7.7) | **2,800** (7.5), 2,545 (7.2) |

- One node is 3.3 times OpenSearch by each side's best, and 3.0 by our worst turn. Thirty are 1.3 and 1.06 times.
- **a09e045 never failed on one node**, since its ladder began too low. So the new code passes at most 13% more than it does. In CPU for a search with its writes
  it takes 950 to 1,000 µs against 1,090 to 1,250, though the older code ran at lower rates, where fewer writes share a commit.
- On 30 nodes the two versions are level within the noise. The new one asks fewer nodes, but has each write witnessed, and uses more CPU at a like rate.
- OpenSearch's p99 was 27 to 489 ms in its passing trials, and ours 31 to 298. It shows a write after up to 20 s, and our one node at once.

| one load each | OpenSearch | a09e045 | 0427f57 |
| --- | --: | --: | --: |
| One archive: records a CPU second | 9,741 | 20,416 | 17,391 |
| 30 archives | 9,485 | 17,869 | 14,320 |
| One archive: bytes a record | 323 | 219 | 266 |
| 30 archives | 359 | 314 | **550** |

**Loading and disk have got worse**, and 30 small nodes now take more disk than one index. Each segment now has a summary and parity, and each
node keeps the others' words by place. We did not measure their shares.

### How it was run

The script has the tuning: the query cache for all segments and from a third use, ParallelGC, huge pages, no task tracking, four write threads,
two segments a tier, and a refresh every 20 s. A trial is 40 s. Before each, OpenSearch clones the loaded index and Tidewater starts from a copy of its
loaded folder, and both get some seconds of light load.

```sh
SEED=23 bench/opensearch.sh load one 1 3000000 && TRIALS=2 bench/opensearch.sh run one 1 3
SEED=23 bench/opensearch.sh load all 30 3000000 && TRIALS=2 bench/opensearch.sh run all 30 3
```

To fit the time that we had, these runs differ from those commands. A longer run should replace them.

- Three sides ran at once, each on 8 cores of its own of a 32-core virtual AMD EPYC, and so shared its caches and disk. All six loads ran at once on all cores.
- The JVM started anew for each turn, and warmed for 34 s in place of 150. Its second trial was always the cheaper, so it was not fully warm. That flatters us.
- Cross-cluster search was not measured again. Tuned and on the old mix, a study gave it 133 to 230 a second.

## Untuned, at da132c0

The [method](#method) and the notation are those of 4f9468b, below. The seed was 37463, and the JVMs warmed for 220 s on 30 archives and 240 s on one node.
The 30 JVMs were loaded with `SETUP_CPUS=0-15`, and the one node with its servers on cores 16-23. None of 28,640 checked answers was wrong.

| searches a second | round 1 | round 2 | round 3 | median |
| --- | --: | --: | --: | --: |
| One node, OpenSearch 3.5 | 390 (415) | 264 (351)* | 315 (333) | 315 |
| One node, Tidewater | 6,958 (7,324) | 7,827 (8,317) | 7,485 (7,925) | 7,485 |
| 30 archives, OpenSearch 3.5 | 250 (266) | 169 (225)* | 202 (214) | 202 |
| 30 archives, Tidewater | 4,687 (4,980) | 5,272 (5,602) | 4,744 (5,041) | 4,744 |

| | ratio of medians | our worst over their best | p99 at the highest rate, ours | theirs |
| --- | --: | --: | --: | --: |
| One node | 23.8 | 17.8 | 22 to 41 ms | 417 to 523 ms |
| 30 archives | 23.5 | 18.7 | 33 to 151 ms | 392 to 574 ms |

| one load each | OpenSearch 3.5 | Tidewater | ratio |
| --- | --: | --: | --: |
| One node, records per CPU second, merges included | 6,340 | 25,786 | 4.1 |
| One node, bytes a record | 550 (400 after a forced merge) | 221 | |
| 30 archives, records per CPU second | 3,577 | 31,446 | 8.8 |
| 30 archives, bytes a record | 334 (328) | 316 | |

- OpenSearch's medians are 11% and 6% lower than before, and its ingest 17% and 11%, so this machine was probably slower. The host kept the CPUs waiting for 71 s in all during the 737 s of warm-up and turns.
- OpenSearch's one node took 398 (324) bytes a record before. We did not look into the rise, so the earlier figure is the safer one to compare with.
- In the last five trials of the warm-up, a search across the 30 JVMs cost 29 to 38 ms of CPU, against 23 to 29 before. They may have been less warm.
- Tidewater's one node still fails when the driver's connections run out, at 6.7 to 7.1 cores. On 30 archives, searches time out at 7.5 to 7.8 cores.

### The lower rate on 30 archives

The median fell by 24%, from 6,226, which is more than OpenSearch's did. So 87f09f0 and da132c0 took turns on another idle machine, without OpenSearch.
Corpus, cores and trials were as above, with a fresh copy of the loaded folder for each turn, the newer driver, and a fixed ladder.
A cell has the share of good answers, p99 and cores. Bold ones failed. None of 9,361 checked answers was wrong.

| commit | rate | run 1 | run 2 | run 3 |
| --- | --: | --- | --- | --- |
| 87f09f0 | 4,200 | 100%, 28 ms, 5.9 | 100%, 34 ms, 5.5 | 100%, 25 ms, 5.5 |
| | 4,650 | 100%, 83 ms, 7.0 | 100%, 39 ms, 6.4 | 100%, 40 ms, 6.8 |
| | 5,150 | **95.55%, 740 ms, 7.3** | 99.94%, 308 ms, 7.1 | **98.58%, 728 ms, 7.4** |
| | 5,700 | | **97.28%, 734 ms, 7.4** | |
| da132c0 | 4,200 | 100%, 37 ms, 5.9 | 100%, 27 ms, 5.7 | 100%, 32 ms, 6.3 |
| | 4,650 | 100%, 52 ms, 6.8 | 100%, 39 ms, 6.7 | 100%, 46 ms, 6.7 |
| | 5,150 | **96.94%, 723 ms, 7.3** | **96.30%, 731 ms, 7.5** | **98.47%, 664 ms, 7.3** |

Both medians are 4,650, so the commits since 87f09f0 do not explain the fall, though steps of 11% could hide a small loss.
That leaves the machine, the seed, and the commits between 4f9468b and 87f09f0. We have not told these apart.

## Untuned, at 4f9468b

Each cell has the highest rate that passed, and in brackets the lowest that failed. A rate passes if 99% of the answers are complete
within 750 ms, 99% of the writes are acknowledged, and none is wrong. None of 29,387 checked answers was wrong.

| searches a second | round 1 | round 2 | round 3 | median |
| --- | --: | --: | --: | --: |
| One node, OpenSearch 3.5 | 488 (519) | 330 (439)* | 353 (371) | 353 |
| One node, Tidewater | 6,958 (7,324) | 7,827 (8,317) | 8,805 (9,356) | 7,827 |
| 30 archives, OpenSearch 3.5 | 266 (281) | 180 (239)* | 215 (228) | 215 |
| 30 archives, Tidewater | 6,226 (6,592) | 6,303 (6,653) | 5,672 (6,027) | 6,226 |

A star marks a turn whose first trial failed. The script then bisects only twice below it, so the figure is coarse and may be low.
The ratio to OpenSearch's best turn does not depend on those.

| | ratio of medians | our worst over their best | p99 at the highest rate, ours | theirs |
| --- | --: | --: | --: | --: |
| One node | 22.2 | 14.3 | 16 to 32 ms | 221 to 358 ms |
| 30 archives | 29.0 | 21.3 | 48 to 99 ms | 260 to 734 ms |

| one load each | OpenSearch 3.5 | Tidewater | ratio |
| --- | --: | --: | --: |
| One node, records per CPU second, merges included | 7,667 | 28,187 | 3.7 |
| One node, bytes a record | 398 (324 after a forced merge) | 220 | |
| 30 archives, records per CPU second | 4,010 | 33,549 | 8.4 |
| 30 archives, bytes a record | 338 (334) | **353** | |

In so small an alliance each node keeps the others' filters, which are about a third of Tidewater's 353 bytes.

## What stops each side

- **OpenSearch** runs out of CPU: every failing trial used 7.9 or 8 of the 8 cores. Across 30 archives it asks them all, although about two hold a match.
  It did best in round 1 in both cases. It keeps its earlier turns' writes and is paused between turns; we have not told these causes apart.
- **Tidewater on one node** is stopped by writes, at 6.6 to 7.2 cores. At 9,356 searches a second, with about 44,000 records a second upserted,
  an upsert took 0.9 s at the median and a delete 1.6 s. The waiting writes took all of the driver's connections, and
  that is the only way in which searches failed: their p99 was under 60 ms in every failing trial. We have not profiled what the writes wait for.
- **Tidewater on 30** runs out of CPU, at 7.6 to 7.8 cores, and again writes fail first.

## Method

This is how the untuned runs were made, with the script of that time.

3 million records of seed 83117, the standard mix with its writes, 8 cores for the servers and 8 for the driver. The machine was a
32-core virtual AMD EPYC with nothing else of ours on it. The two cases ran at once, on disjoint cores but for the JVMs' start, merge and warm-up,
and the one node's driver during the load. The order was OpenSearch, Tidewater, three times.

```sh
export OPENSEARCH=$PWD/os SEED=83117
SERVER_CPUS=0-7 DRIVER_CPUS=8-15 SETUP_CPUS=0-23 BASE_PORT=12600 bench/opensearch.sh load ccs 30 3000000
SERVER_CPUS=0-7 DRIVER_CPUS=8-15 SETUP_CPUS=0-31 BASE_PORT=12600 WARM_SECONDS=230 bench/opensearch.sh run ccs 30 3
SERVER_CPUS=24-31 DRIVER_CPUS=16-23 BASE_PORT=12900 bench/opensearch.sh load one 1 3000000
SERVER_CPUS=16-23 DRIVER_CPUS=24-31 BASE_PORT=12900 WARM_SECONDS=250 bench/opensearch.sh run one 1 3
```

A turn has 12 s of light load, and then trials of 8 s, so a rate here is a peak, not one shown to be sustained. Writes go at five records
a search, so Tidewater's corpus grows far more within a turn. It starts each turn anew from a copy of its loaded folder.
At the end of the warm-up a search across the 30 JVMs cost 23 to 29 ms of CPU, with no trend over the last nine trials.

OpenSearch has one shard an archive, sorted in page order; filter context only; `track_total_hits` only with a count;
no norms, and no index or doc values that the mix does not use; an fsync for each request, as Tidewater has; no refresh
during the load; and `ccs_minimize_roundtrips`. The heap is 16 GiB on one node and 800 MiB on each of 30. Three things
favour it: a forced merge before the searches that is not charged to ingest, a refresh only every 5 s, and an oracle that
lets it show a deleted record for 30 s. Against it, its ingest figure includes the JVM's compiling, which dominates
with 30 small JVMs; read the one-node row. We did not try other collectors or several shards on the one node.

## Earlier runs

| commit | how | one node, theirs | ours | 30 archives, theirs | ours |
| --- | --- | --: | --: | --: | --: |
| 68b581c | One run each | 330 | 4,727 | 256 | **2,026** |
| | The same without writes | 700 | 11,200 | 300 | 7,200 |
| 7f7e497 | Ours only, once, on a shared machine | | 5,851 | | 4,001 |
| | The same without writes | | 20,800 | | 12,800 |
| 3a4c1e2 | In turns, without the light load first | 439, 395, 267 | 4,687, **3,164**, 4,448 | 297, 201, 281 | **2,250, 1,519, 1,026** |
| 275d98d | Ours only, with it; a third turn ran out of time | | | | 5,566, 4,687 |

Against the best that OpenSearch did with writes in any run, 488 and 297, our worst turns at 4f9468b are 14 and 19 times.

## What went wrong on the way

- **The first comparison missed the 30-archive aim**, with 5.4 of 8 cores in use. A worker yielded after each ask ([overload.md](overload.md)).
- **The first run in turns measured a start, not a rate.** A node holds deletes for 10.1 s after a start, and Tidewater's trials began the moment
  it was ready. Each held delete took one of the driver's connections until none was left. Each round starts from the one before,
  so the figure fell each time. Hence the 12 s of light load, for both sides.
- **Cold JVMs would have flattered us tenfold.** We planned three minutes of warm-up for the 30 JVMs. On 8 cores they
  began at 14 to 30 searches a second and 350 ms of CPU each, and compiler threads still had about half of the CPU after
  seven minutes. After 18 minutes they had 9%, and a search cost 23 ms. So the script lends the JVMs more cores
  until they are warm. At that best cost, 8 cores would give OpenSearch about 350 a second, and our median would be 18 times that.
- **A shared machine gave nonsense.** With other work on its cores, OpenSearch passed 219 a second on 30 archives, and
  got only 2 to 4 of its 8 cores on one node. We dropped those runs.
- **One load of the 30 JVMs failed early**, and its log was lost. They shared a config folder, where each writes a keystore as it starts.
  That is only our guess at the cause, but each now has its own.
