# Every target, and the last timings against 0.5.0

**Status: a record** of f41c0c67, 3fad1d82 and 777aa9cc. Nothing was tuned for these runs. **Nearly every target is missed.**

## The targets

Bold figures miss. Three figures are three turns, but for the four languages: English, German, French and Czech. A cause that links nowhere and is not shown below is our reading.

| Target | Aim | Last measure | Commit | What stands in the way |
| --- | --- | --- | --- | --- |
| **Cold** | | | | |
| An ask of `field`: CPU, reads | 1 ms, 6 | **2.0 ms**, 5.9 | 2d9ebbb8 | Waking and system calls: [true-density](true-density.md) |
| Of `survey` | 2 ms, 20 | **3.8 ms**, 9.8 | 2d9ebbb8 | The same |
| Of `quote` | 3 ms, 30 | 0.5 ms, 20, only in a model of one archive | b1afff1c | Not measured on machines: [near-lists](near-lists.md) |
| Highest passing rate of 50 archives | 2,000 | **1,000** with no cap on the disks | 23af28c3 | With one copy, the slowest machine |
| Good at 1,000, on capped disks | 99.9% | **98.3%** | 2d9ebbb8 | The same |
| Late replies | None | **3** of 240,436 there; **2,475** at sixty billion | 2d9ebbb8, 09016a56 | Stolen time and lost packets are suspected |
| Four times the memory, against OpenSearch | 5 times | 800, 1,406, 1,406; OpenSearch passed no rate | 777aa9cc | No fair ratio: it was not tuned for this |
| All in memory | No slower | **2,042**, 2,042, 1,838, for 2,827, 2,036, 1,832. CPU is level | 3fad1d82 | Searches are refused with a core idle |
| Ten times the memory: searches; writes | 99% | **37, 93%; 48**, 99% | [cold-tiers](cold-tiers.md) | Folds scan mappings, and do not yield |
| **Load** | | | | |
| A direct build | 7 µs | **9.9**; **13.0** at sixty billion | 2d9ebbb8, 09016a56 | A flat profile: [loading-in-time](loading-in-time.md) |
| NDJSON by `import --bulk` | 12 µs | **31, 35, 30** | 3fad1d82 | Each record is written 3.6 times: [bulk-import](bulk-import.md) |
| CSV | 40 µs | **67, 63, 60** | 3fad1d82 | The same |
| The load of 3 billion | 450 s | **599** | 2d9ebbb8 | Evenly dealt it is 472 |
| Bytes of a record | 130 | **141** in segments; 146 with all files | b1afff1c, 777aa9cc | The rest needs a new format |
| **Upkeep** | | | | |
| The rate on `holdout` | 2 times | **1.39** | f41c0c67 | The cores are full, and the profile is flat: [writes-last](writes-last.md) |
| The same with no tuning | A figure | **None** | f41c0c67 | The restart did not end |
| Ten minutes at 100 million | 3,000 | **Not run again;** no rate passed | Before 0.5.0 | Memory then: [hundred-million](hundred-million.md). And 10 million pass only about 2,600 |
| The first trial after a start | 99% | **91, 90, 93%** | f41c0c67 | Probably every quiet archive signs at once |
| Requests for a page by relevance | 60 | 44, 47, 44 at 10 million; **74** by a count at 100 | f41c0c67; [weights-from-keepers](weights-from-keepers.md) | 43 archives have a match there |
| Thirty nodes against OpenSearch | 1.5 times | **0.68** | 3fad1d82 | They refuse writes with 5.5 of 6 cores busy |
| 120 nodes: writes at three times the searches | 99% | 99.8, **97.4**, 100% | 3fad1d82 | That rate is about their limit |
| Writes beside loads | 99% | **80, 70, 83%** | 3fad1d82 | Probably the merges and folds, which have no price |
| Searches beside loads | 99% | **87, 76, 87%** | 3fad1d82 | The same |
| **Find** | | | | |
| An English noun's captions, in each language | 80% | 100, **75**, 84, **78** | [finding](finding.md) | Compounds, probably |
| Stems: recall against Lucene; precision | Within 5; 90% | Within 1; 93, 96, **65, 89** | [finding](finding.md) | Folded accents join French words |
| A thesaurus of 100,000 terms | 1 s | 0.1 to 0.5 | [finding](finding.md) | |
| The right word among three suggestions | 90% | 94% among 8 archives; **81 to 84%** among 150 | [suggestions](suggestions.md) | Its archive is not asked |
| A suggestion's time | 100 ms | p99 39 to 42 in 25 million | 3fad1d82 | |
| 10,000 photographs | 300 s on 4 cores | 269 on 3, with no reads of a disk | [photographs](photographs.md) | Large progressive files are slower |
| Each item's time | A figure | Medians of 1 to 15 ms in 25 million, pictures aside. **Not run** among 1,000 | 3fad1d82 | |
| **Full size** | | | | |
| Ten billion with mirrors, at 2,000 | 99% | **57%** | ec556df5 | [full-size](full-size.md) |
| Sixty billion at 2,000: `field`; `holdout` | 99% | **14.7%; 2.2%** | 09016a56 | Reads, and the slowest machine |
| A billion with a fifth cut off | Within 3 points | **Not run** | | |
| Internet links with mirrors: 2%; 6% down | 99% | **96.6%; 0%,** on one seed of three | 777aa9cc | Archives that are down and not ruled out |
| Without mirrors | No collapse | **Five runs of six collapse** | 83fbbad6 | [The trial](trial-of-stalls-and-losses.md) |

## Method

Each of the next three groups had a virtual AMD EPYC with 32 cores and 128 GiB, on a host with other tenants. 0.5.0 (916b90f9) went first in each turn, and each commit used its own driver. All seeds were new.
To save time, measures shared a machine on separate cores, and so shared its disk and caches. A turn begins at the last one's passing rate.

## 1,000 nodes

As [before](holdout-after-upkeep.md#method), with corpus seed 9271 and steps of 13%, halved until within 8%. Cells are rates, with the percent of good answers. None of 6,542 checked answers was wrong.

| Turn | Code | `cluster up`, s | Trials of `holdout`, with the highest passing one in bold | `ranked` at 40 a second: asks, probes |
| --- | --- | --: | --- | --- |
| 1 | 0.5.0 | 88 | 1,000 (59.5), 1,000 (99.7), 1,500 (95.8), 1,327 (95.5), 1,174 (99.7), **1,250** (99.0) | 26, 913 |
| 1 | f41c0c67 | 99 | 1,000 (91.3), 1,000 (100), 1,500 (100), **1,695** (100), 1,915 (97.3), 1,805 (98.8) | 25, 19 |
| 2 | 0.5.0 | 76 | 1,000 (52.2), 1,000 (99.8), 1,250 (98.6), 1,125 (100), **1,187** (99.8) | 28, 873 |
| 2 | f41c0c67 | 102 | 1,000 (90.1), 1,000 (100), **1,695** (99.9), 1,915 (82.1), 1,805 (91.1) | 27, 19 |
| 3 | 0.5.0 | | Lost: a node of the turn before still had a port | |
| 3 | f41c0c67 | 95 | 1,000 (92.5), 1,000 (100), 1,695 (98.8), 1,500 (100), **1,597** (100) | 24, 19 |

- The new code fails with 27.4 to 28 of its 29 cores in use, and 0.5.0 with 24 to 27. At 1,000 a second they use 17.6 to 18.7, and 22.6 to 23.4.
- **The ratio of 1.39 may flatter.** The cores waited for the host for 54 and 88 s in the turns of 0.5.0, and under 6 in the others. Both rates are below those of [the run that gave 1.19](writes-last.md#the-rate), and 0.5.0's by more.
- **With `TIDEWATER_TUNING=off` no trial ran.** After each of its turns the new code was to stop, and start again untuned. That had not ended when the turn's ten minutes did, at least six minutes later, three times of three.
  We have no log of it. `cluster up --wait` gives up only once no node becomes ready, and untuned nodes share their launcher's session, so a starved launcher is our guess. 0.5.0 was not tried so.
  At least one of those nodes outlived turn 2, so the new code may have had untuned nodes in turn 3.

## Small alliances, imports, and one node in memory

These ran side by side, with corpus seed 6602. None of 14,376 checked answers was wrong.

**120 nodes** with 3 million records shared nine cores with their drivers, and began each turn from the loaded folders. Trials took 8 to 15 s, and always had the writes of 1,000 searches a second.
In the loads, a client for each archive sent 2,000 records a request without a pause. Cells are good searches and acknowledged writes, in percent. At 1,000 a second alone, both were always 100.

| | 3fad1d82 | 0.5.0 |
| --- | --- | --- |
| 3,000 a second | 98.5, 95.0, 100; 99.8, 97.4, 100 | 98.2, 93.5, 98.7; 98.5, 74.0, 98.3 |
| 6,000 | **59, 54, 59;** 64, 60, 64 | 69, 77, 73; 7, 10, 11 |
| 1,000, beside loads | 87, 76, 87; 80, 70, 83 | 49, 67, 61; 16, 30, 21 |
| The 12 s after them | 86, 80, 81; 86, 78, 79 | 53, 45, 49; 30, 33, 19 |
| Thousands of records loaded a second | **82, 62, 64** | 84, 116, 99 |

The bold cells are the price of the new order of yielding.

**Thirty nodes** with 3 million records took turns with OpenSearch 3.5 by `bench/opensearch.sh`, on six cores and two for the driver. Trials took 20 s, and each turn's JVM warmed for 100.
They passed 1,982 each time. At 2,180 they had 97 to 99% good answers, and acknowledged 82 to 96% of the writes. OpenSearch passed 2,181, 2,901 and 2,900, and never failed in its second turn.
So the ratio is 0.68 by the medians, and 0.91 at best. It was [0.85](opensearch.md) at 89edb8a, with trials of 40 s.

**Imports** had four cores. Cells are µs a record, the command's and the node's.

| | 3fad1d82 | 0.5.0 |
| --- | --- | --- |
| A million of `field`, as NDJSON | 8.2 + 22.7, 9.9 + 25.1, 7.9 + 22.3 | 32.5 + 33.1, 34.7 + 32.8, 37.1 + 33.6 |
| 400,000 incidents, as CSV | 20.4 + 46.5, 20.7 + 41.8, 18.9 + 40.9 | 35.7 + 82.5, 38.0 + 86.8, 36.8 + 80.5 |

**One node** with 25 million records had the same four cores afterwards, and trials of 10 s. It kept each turn's writes, and both programs slowed from turn to turn.

| Turn | 3fad1d82: passed; the lowest failing rate, good, cores | 0.5.0: the same |
| --- | --- | --- |
| 1 | 2,042; 2,308, **91%**, 2.6 | 2,827; 3,000, 99.4%, 3.3 |
| 2 | 2,042; 2,297, **89%**, 2.6 | 2,036; 2,262, 99.8%, 3.2 |
| 3 | 1,838; 2,042, **64%**, 3.0 | 1,832; 2,036, 99.6%, 3.5 |

**Just past its limit the new code is worse for searches.** It loses 9 to 36% of them, with a p99 under 50 ms and a core or more unused, and keeps every write. 0.5.0 drops 1 to 4% of the writes instead. We take it for the new order of yielding, and did not look.

The [times of each kind of search](../docs/performance.md#one-node) are from that node, one request at a time, with words and places drawn from its records. A letter was dropped, doubled or swapped for `/suggest`, whose first three had the word for 197 or 198 of 200.
Those are generated words, and mostly common ones, so that is no measure of accuracy. These replies were checked only for being complete.

## One node with four times its memory

44 million records of seed 7741, on four cores, in a cgroup of 1,536 MiB that began each turn with no cached file. Writes stayed from turn to turn. The disk had no cap, and its host may have cached it.
The turns of 777aa9cc began beside the simulations below, which had other cores. Those of 0.5.0 had the machine to themselves. None of 2,848 checked answers was wrong.

| | MiB of files | Highest passing rate | The lowest failing rate, and good there | GB read in a turn |
| --- | --: | --- | --- | --- |
| 777aa9cc | 6,111 | **800**, 1,406, 1,406 | 900: 90%; 1,562: 78%; 1,581: 51% | 20 to 25 |
| 0.5.0 | 6,511 | 1,200, 1,200, 1,200 | 1,300: 93%; 1,350: 98%; 1,350: 98% | 14 to 21 |
| OpenSearch 3.5 | 12,699 | None | 3: 58%; 2: 61 to 96%; 2: 71 to 93% | 144 to 440 |

- The gain on 0.5.0 is 1.17 times by the medians. In the turn of 800 the cores waited for the host for 79 s, and in the others for under 5.
- **OpenSearch's figure says little about OpenSearch.** It had [our tuning for memory](opensearch.md#how-it-was-run), a heap of 640 MiB, 18 segments and under 600 MiB of page cache.
  It read hundreds of MB for a search, which we take for the kernel's reading ahead in mapped files, and at such rates its JVM stays cold. A fair run needs `niofs` or less reading ahead, and there was no time for one.

## Internet links

```sh
tidebench abridge c --records 100000000 --seed 8817
tidebench simulate c --links profile --mirrors --duration 3s --world 9302 --down 2    # and 6
```

| World 9302 | Good | Writes | Requests | The commonest causes, of about 6,050 searches |
| --- | --: | --: | --: | --- |
| All up | 96.0% | 99.9% | 52 | |
| 2% down | 96.6% | 99.8% | 47 | A timeout at a university 58, on a geostationary line 38, of a node that is down 21. A slow or stalling planner 38 |
| 6% down | **0%** | 99.2% | 50 | **The first missing archive was down and `unreachable` in 5,319** |

No answer was wrong. At 2% the misses are those of poor lines and machines, as with all up.
At 6% about four archives should lose both machines by chance. That not one search was good suggests that one of them could not be ruled out for any, as in [the trial without mirrors](trial-of-stalls-and-losses.md#internet-links-with-members-down). We kept no trace, so that is not shown. **Mirrors do not prevent the collapse.**

**Worlds 9301 and 9303 gave no result.** Their two simulations ran at once, as did those of 9302, which took 375 s. After 660 s at least one had not ended, and it outlasted SIGTERM by a minute.
Those turns used less CPU in all than that of 9302, so a simulation seems to have stopped advancing. Our script printed nothing until both had ended, so we do not know where, nor whether the simulator or the product's code is at fault.

## Not run

Ten minutes at 100 million records. Find among 1,000 archives, and pictures in a large one. Internet links without mirrors on this code.
Only the node with four times its memory and the simulations ran with [fewer hits](fewer-hits.md).
