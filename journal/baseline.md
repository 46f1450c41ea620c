# The baseline, and what has been gained on it

**Status: a record** of the code of its time.

The tag `baseline` is 334bf12, the first commit that ran as a network. It has the same engine and links as its
successors, with each archive's summary reduced to one box and one 32 KiB Bloom filter. The full manifest's code is
present, but switched off. Later commits also change scheduling, admission and the engine, so the gain below is not the manifest's alone.

With 1,000 processes on one machine, the medians are **8.0 times the baseline's**, against an aim of 5, and **1.5 times those of the released version**, b082417.
These runs had **30 million records and 10 s a rate**. They show peaks, not rates sustained for ten minutes on 100 million.
A [later pair](#87f09f0-against-e984b19), 87f09f0 and e984b19, showed no further gain: both medians were 3,460.

| took turns | highest passing rate, each run | median | ratio of medians | worst over the other's best | nodes asked | ready | largest node |
| --- | --- | --: | --: | --: | --- | --- | --: |
| `baseline` | 430, 480, 480 | 480 | | | 233 to 248 | 24 to 30 s | 102 MiB |
| f430845 | 4,260, 3,840, 3,460 | 3,840 | **8.0** | 7.2 | 31 to 34 | 20 to 24 s | 70 MiB |
| | | | | | | | |
| b082417 | 2,280, 2,810, 2,530 | 2,530 | | | 34 to 37 | 15 to 16 s | 70 MiB |
| 2d4437b | 4,260, 3,120, 3,840 | 3,840 | **1.52** | 1.11 | 34 to 37 | 21 to 22 s | 77 MiB |

Nodes asked and anonymous memory are at passing rates. The oracle checked about 200 answers at every rate, and none was wrong.

## What the runs show

- The gain on the baseline comes with asking a seventh as many nodes. The gain on b082417 comes with asking the same number:
  at 2,050 a second, 18 to 20 cores do what took 27 to 28, and p99 falls from between 143 and 241 ms to between 37 and 43.
- Every side fails when its cores run out: each failing rate used over 28 of the 30.
- **The newer commits cost more with each run.** At 2,530 a second f430845 used 21.8, 22.5 and 23.8 cores, and 2d4437b 21.3, 22.7 and 23.5.
  Each run leaves about a million more upserts in the folder, which is our guess at the cause; we have not profiled it.
  The baseline writes a tenth as much and shows no such drift.
- 2d4437b's second run failed 3,460 with a median latency of only 16 ms, which suggests a short stall. We did not find it.
- **Two things got worse since b082417.** The network takes 6 s longer to be ready, though its links are warm as soon, at 37 to 42 s.
  And at failing rates, which are now higher, the largest node reached 81 and 83 MiB, over the aim of 80.

## Method

Each pair had a 32-core AMD EPYC virtual machine that ran nothing else. The nodes had 30 cores. The baseline puts each node in a session
of its own, which lets Linux's autogroups starve the driver, so two cores were kept free on all sides. The driver sent at most 8 ms late at p99.
The host kept the CPUs waiting for 35 s in all during the baseline's first run, its worst, and for under 4 s in every other run.

The two commits took turns, the older first, both under the newer one's driver. Each loaded its own folder. The seed was 59407 against the baseline and
46229 against b082417, and the mix was `standard` with its writes. Each run started the network anew, with the page cache left as it was, waited for warm
links, sent 15 s of untimed load at half its first rate, and climbed in steps of about 11% until a rate failed. Each side kept the writes of its earlier runs.

```sh
go build -o bin/ ./cmd/...
export SEED=59407 NODE_CPUS=0-29 WARM_SECONDS=15    # for the older commit, also TIDEWATER=its/bin/tidewater
env -u NODE_CPUS bench/one-box.sh load net 1000 30000000
bench/one-box.sh run net 2530 2810 3120 3460 3840 4260 4730    # for the others, the rates below
```

## Every rate of every run

A cell has the share of good answers, p99, and the cores that the nodes used. Bold ones failed. At passing rates every upsert was acknowledged,
and at failing ones at least 98%.

| commit | rate | run 1 | run 2 | run 3 |
| --- | --: | --- | --- | --- |
| `baseline` | 315 | 100%, 152 ms, 22.7 | 100%, 133 ms, 22.5 | 100%, 142 ms, 22.5 |
| | 350 | 100%, 159 ms, 23.5 | 100%, 139 ms, 22.7 | 100%, 154 ms, 23.3 |
| | 390 | 100%, 548 ms, 24.5 | 100%, 205 ms, 25.4 | 100%, 167 ms, 24.0 |
| | 430 | 99.98%, 436 ms, 26.7 | 100%, 307 ms, 26.1 | 99.95%, 190 ms, 25.8 |
| | 480 | **83.69%, 765 ms, 28.2** | 99.81%, 556 ms, 27.3 | 99.98%, 573 ms, 27.7 |
| | 530 | | **94.00%, 744 ms, 28.2** | **85.75%, 825 ms, 29.4** |
| f430845 | 2,530 | 99.94%, 58 ms, 21.8 | 99.92%, 57 ms, 22.5 | 99.97%, 66 ms, 23.8 |
| | 2,810 | 99.93%, 59 ms, 22.0 | 99.95%, 67 ms, 23.9 | 99.93%, 74 ms, 25.0 |
| | 3,120 | 99.93%, 64 ms, 23.5 | 99.93%, 76 ms, 25.4 | 99.89%, 112 ms, 26.8 |
| | 3,460 | 99.92%, 80 ms, 26.0 | 99.90%, 107 ms, 27.5 | 99.57%, 405 ms, 28.8 |
| | 3,840 | 99.88%, 138 ms, 27.5 | 99.27%, 538 ms, 29.0 | **93.84%, 735 ms, 29.3** |
| | 4,260 | 99.38%, 381 ms, 29.2 | **88.54%, 734 ms, 28.9** | |
| | 4,730 | **90.77%, 733 ms, 29.3** | | |
| b082417 | 1,500 | 99.89%, 180 ms, 23.6 | 99.99%, 93 ms, 24.4 | 100%, 83 ms, 23.6 |
| | 1,670 | 99.98%, 101 ms, 25.3 | 99.77%, 236 ms, 25.7 | 99.98%, 118 ms, 26.1 |
| | 1,850 | 99.99%, 117 ms, 25.6 | 99.97%, 118 ms, 26.1 | 99.95%, 155 ms, 27.0 |
| | 2,050 | 99.95%, 145 ms, 26.5 | 99.97%, 143 ms, 27.0 | 99.87%, 241 ms, 27.8 |
| | 2,280 | 99.93%, 215 ms, 28.2 | 99.95%, 172 ms, 27.4 | 99.71%, 304 ms, 29.0 |
| | 2,530 | **98.86%, 532 ms, 29.6** | 99.75%, 326 ms, 29.2 | 99.11%, 550 ms, 29.4 |
| | 2,810 | | 99.34%, 454 ms, 29.5 | **95.76%, 756 ms, 29.7** |
| | 3,120 | | **95.11%, 758 ms, 29.5** | |
| 2d4437b | 2,050 | 100%, 37 ms, 18.4 | 99.97%, 43 ms, 20.4 | 99.99%, 43 ms, 20.0 |
| | 2,280 | 99.97%, 45 ms, 20.0 | 99.96%, 47 ms, 21.2 | 99.98%, 53 ms, 21.7 |
| | 2,530 | 99.94%, 48 ms, 21.3 | 99.96%, 57 ms, 22.7 | 99.96%, 60 ms, 23.5 |
| | 2,810 | 99.95%, 58 ms, 23.5 | 99.90%, 67 ms, 24.5 | 99.93%, 87 ms, 24.8 |
| | 3,120 | 99.92%, 67 ms, 24.8 | 99.92%, 76 ms, 25.9 | 99.93%, 75 ms, 26.3 |
| | 3,460 | 99.93%, 70 ms, 26.2 | **95.72%, 692 ms, 28.2** | 99.83%, 121 ms, 27.9 |
| | 3,840 | 99.66%, 205 ms, 28.8 | | 99.53%, 276 ms, 29.0 |
| | 4,260 | 99.68%, 228 ms, 29.1 | | **96.46%, 702 ms, 29.5** |
| | 4,730 | **93.48%, 711 ms, 29.1** | | |

## 87f09f0 against e984b19

**The highest passing rate did not move.** The method was the one above, with seed 64151 and a ladder from 2,530, on a machine of the same kind.
None of 6,236 checked answers was wrong.

| | 87f09f0 | e984b19 |
| --- | --- | --- |
| Highest passing rate, each run | 3,120, 3,460, 3,840 | 3,460, 3,840, 3,460 |
| Median | 3,460 | 3,460 |
| Ready | 21, 22, 23 s | **31, 23, 25 s** |
| Links warm, from the start | 44, 43, 40 s | 48, 44, 46 s |
| Largest node at a passing rate | 64, 68, 71 MiB | 65, 69, 70 MiB |
| Largest node at the failing rate | 74, 76, 79 MiB | 70, 70, 70 MiB |
| Nodes asked at passing rates | 33 to 35 | 33 to 34 |
| The load, once each | 133 s | 117 s |
| Its records for each CPU second of the nodes | 8,224 | 8,983 |
| The loaded folder | 14,896 MiB | 13,745 MiB |

- **The network was ready later in all three pairs.** A starting node now needs more members to confirm its roster, which is our guess at the cause.
- At 2,530 a second e984b19 used 23.1 cores by the median, against 22.8. That is within the spread of the runs.
- Memory is anonymous memory as read once for each rate, so a peak between two readings is not seen.
- The host kept the CPUs waiting for 19 and 17 s in all during the first pair, and for under 3 s in each other run.
- Two failures may be partly the driver's. It sent 27 ms late at p99 in 87f09f0's first, and 52 ms in e984b19's second. At passing rates it was at most 4 ms late.

The cells are as above. At passing rates every upsert was acknowledged, and at failing ones at least 98.9%.

| commit | rate | run 1 | run 2 | run 3 |
| --- | --: | --- | --- | --- |
| 87f09f0 | 2,530 | 99.96%, 53 ms, 21.9 | 99.95%, 60 ms, 22.9 | 99.96%, 54 ms, 22.8 |
| | 2,810 | 99.94%, 90 ms, 24.3 | 99.93%, 68 ms, 24.1 | 99.92%, 63 ms, 23.7 |
| | 3,120 | 99.89%, 105 ms, 26.0 | 99.91%, 90 ms, 25.9 | 99.88%, 73 ms, 25.5 |
| | 3,460 | **97.84%, 578 ms, 26.4** | 99.82%, 155 ms, 28.2 | 99.86%, 124 ms, 27.9 |
| | 3,840 | | **98.68%, 551 ms, 29.2** | 99.72%, 227 ms, 29.1 |
| | 4,260 | | | **87.75%, 736 ms, 28.6** |
| e984b19 | 2,530 | 99.93%, 65 ms, 23.1 | 99.96%, 50 ms, 22.5 | 99.94%, 58 ms, 23.9 |
| | 2,810 | 99.94%, 84 ms, 24.7 | 99.94%, 63 ms, 24.3 | 99.92%, 67 ms, 24.7 |
| | 3,120 | 99.89%, 99 ms, 25.3 | 99.94%, 84 ms, 26.0 | 99.87%, 105 ms, 27.2 |
| | 3,460 | 99.75%, 186 ms, 27.4 | 99.86%, 131 ms, 28.1 | 99.77%, 177 ms, 28.4 |
| | 3,840 | **98.53%, 489 ms, 29.2** | 99.47%, 294 ms, 29.5 | **98.16%, 566 ms, 29.1** |
| | 4,260 | | **91.27%, 632 ms, 29.3** | |

## Earlier runs

These had the same method and size, with coarser steps. No checked answer was wrong.

| commit | highest passing rate, each run | the baseline, in turns with it | seed |
| --- | --- | --- | --- |
| f101a44 | None: 1,500 failed three times, and nothing lower was timed | 350, 350, 350 | 7041 |
| 73f4b0d | 2,000, 1,500 | Not run | 7041 |
| 6cce6ec | 2,400, 2,400, 1,500 | 420, 500, none (350 failed) | 91573 |

f101a44 failed with cores to spare. It ran all nodes in one session, which 730cf53 changed, among other changes to
pacing and admission. At 73f4b0d's failing rates, it was the broad searches that failed (`everywhere`, `sea` and `prefix`), in bursts.

6cce6ec's steps of up to a third gave 5.7 times by medians and 4.8 by the best runs, too coarse to judge an aim of 5.
The baseline's 500 there was the top of its ladder, and is the most that it has ever passed. f430845's worst run is 6.9 times that.
