# The rate of 1,000 nodes on `field`

**Status: a record** of the code of its time.

The aim was 2,000 searches a second for ten minutes at 100 million records, and then three times a09e045. **Both are missed.**
At 100 million, 3e203ea passes 1,350 a second for ten seconds and fails it over ten minutes, so no rate is shown to last that long. At 50 million, a459b3a passes 2,200, which is 1.8 times a09e045.

Halving the requests a second time gained no rate, and at 100 million the figure fell: 700f4ae had held 1,600 for five minutes, on another seed and host.
The larger filters no longer fit in this machine's memory beside the segments, which we suspect but did not prove to be a cause.
An overload on `field` no longer collapses. A storm on one coast still loses half of its goodput.

But for those [on six machines](#requests-and-20-draws-on-six-machines), every run had a 32-core virtual AMD EPYC with 128 GiB to itself, a new one for each section, with 1,000 nodes with default settings, `field` with its writes, and a new search seed for each trial.
The nodes had cores 0-29. Unless stated, the driver was not pinned: it sends on 3 or more threads with two cores left free, and checks on all.
Rates go in steps of about a tenth, and rows are in the order run. Memory is anonymous, read at a trial's end. A reply is late after 850 ms.

    taskset -c 0-29 tidewater cluster up --dir net --nodes 1000
    tidebench load --dir net --records N --seed S
    tidebench run --dir net --rate R --warmup 0s --duration 8s --sample 0       # warm-up, once links are up and the machine is quiet
    tidebench run --dir net --rate R --warmup 2s --duration 10s --sample 600    # a trial

## With spans and the second controller: corpus seed 3319

### 100 million records, 3e203ea

The load took 343 s (11,273 records a CPU second), and the trials waited until the nodes were idle. 0 wrong of 8,315 checked.

| rate, 10 s each | | good % | p50 / p99 / max ms | writes % | cores | MiB mean/max | major faults a second |
|---|---|--:|---|--:|--:|---|--:|
| 1,200, the warm-up | fail | 89.72 | 10/339/606 | 99.24 | 24.2 | 63/84 | 2,124 |
| 1,800 | fail | 85.49 | 37/590/782 | 98.07 | 28.6 | 66/89 | 6,832 |
| 1,650 | fail | 89.73 | 35/390/737 | 98.63 | 28.5 | 68/92 | 11,362 |
| 1,500 | fail | 92.54 | 35/424/739 | 99.51 | 28.3 | 69/100 | 11,211 |
| 1,350 | pass | 99.67 | 17/154/730 | 99.96 | 26.5 | 69/94 | 9,627 |
| after the overloads and a restart (45 s): 1,200, a warm-up of 15 s | fail | 90.42 | 10/330/605 | 97.05 | 25.3 | 68/93 | 3,406 |
| 1,350 | pass | 99.81 | 13/142/442 | 99.96 | 26.0 | 70/97 | 1,386 |
| 1,500 | fail | 94.36 | 29/341/683 | 99.35 | 28.8 | 71/102 | 1,797 |
| **1,350 for ten minutes** | **fail** | 96.58 | 20/307/875 | 98.51 | 27.2 | 77/105 | 11,087 |

| minute of the soak | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| good % | 99.85 | 99.03 | 98.00 | 99.84 | 99.70 | 99.58 | 98.07 | 89.67 | 91.41 | 90.66 |
| its seconds' median p99, ms | 94 | 157 | 186 | 117 | 119 | 115 | 180 | 351 | 353 | 346 |

- The soak's refusals were budget 18,465, timeout 7,524 and busy 1,751, and 2 replies were late. Of its writes, 5,469 were refused as overloaded and 1,367 as overtaken; their p50 was 21 ms and p99 1,243.
  It ended with 75 GB of processes and 42 of page cache, for about 60 of files. We did not find what changed in the eighth minute, and did not soak a lower rate.
- **This is a fifth below the rehearsal of a4d9fe5**, on the same corpus. The load was 12% slower too, and the cores waited 153 s for their host up to the restart, against 40 s then. After the restart they waited 5 s, and the rate was the same.
  The two commits did not run in alternation, so we cannot say how much is the host's and how much the code's.
- Memory cannot be the whole cause, as 1,500 failed after the restart with few major faults.
- Writes alone (`--rate 10 --writes 1000`, 10 s) took **10.5 cores** before the overloads (9,996 records a second) and **11.7** straight after the soak (9,763). The target is 9.

Requests in the soak were 32.4 a search, and 26.3 with no count (targets 45 and 36). Its 3.4% of refusals fall mostly on broad searches, so these are somewhat low.

| kind | no count: asks+probes | eligible | count: asks+probes | holders | p99 ms |
|---|---|--:|---|--:|--:|
| all | 24.2+2.1 | 99 | 84.7+2.1 | 56.6 | 307 |
| subject | 14.2+1.8 | 35 | 29.9+1.7 | 13.2 | 255 |
| pan | 10.8+0 | 153 | 145.5+0 | 166.1 | 214 |
| area | 10.7+0.5 | 28 | 26.9+0.6 | 23.5 | 190 |
| rare | 2.5+3.9 | 44 | 2.2+4.0 | 1.8 | 195 |
| place | 120.9+7.7 | 411 | 353.5+8.2 | 66.1 | 409 |
| known | 164.9+3.9 | 198 | 171.9+4.0 | 25.1 | 381 |
| latest | 22.1+0 | 947 | 876.0+0 | 941.4 | 293 |
| prefix | 42.9+3.9 | 94 | 57.6+3.5 | 44.4 | 308 |
| sea | 18.6+3.9 | 389 | 354.7+3.8 | 373.1 | 378 |
| pair | 123.4+7.5 | 194 | 141.2+7.8 | 16.8 | 403 |
| quote | 119.9+5.9 | 200 | 150.6+6.5 | 29.9 | 427 |

#### Overloads

`run --rate HIGH,BACK --keep-going --warmup 0s --duration 10s --sample 0`, so the second rate follows at once. After the first pair, the nodes had cores 0-27 and the driver 28-31, of which it used at most 1.8.
On those 28 cores, in trials of 6 s, `field` passed 1,350 and 1,500 and failed 1,650 (93.85% good). `storm` failed 1,350, 1,200 and 1,100 (76.34, 77.85 and 89.78%) and passed 1,000.
The peak is the best goodput of those trials: 1,547 for `field` (1,545 on 30 cores), and 1,034 for `storm`.

| offered | good a second | of the peak (target 90%) | p99 / max ms | late | writes % | back at | good %, writes % | good % in each second back |
|---|--:|--:|---|--:|--:|--:|---|---|
| 2,700, 30 cores | 1,707 | 110 | 384/1,149 | 1 | 26 | 1,350 | 99.96, 99.99 | 99.9 or more in each |
| 2,700 | 1,400 | 90 | 398/640 | 0 | 26 | 1,500 | 93.15, 90.39 | 93 78 70 95 96 99.9 100 99.9 100 99.3 |
| 5,400 | 1,942 | 126 | 485/993 | 8 | 9 | 1,500 | 98.17, 99.56 | 99.9 97 96 98 99.7 99.3 98.8 99 97 98 |
| storm, 2,000 | 619 | **60** | 450/865 | 1 | 36 | 1,000 | 99.68, 99.81 | 100 100 100 98 98.9, then 100 |
| storm, 4,000 | 498 | **48** | 517/1,146 | 13 | 10 | 1,000 | 99.80, 99.59 | 99.2 or more in each |

- Goodput passes its peak because most writes and dear searches are refused. At 5,400, 8% of `place` and `pair` were good, and the first two seconds had only 648 and 1,050 good answers.
- After each pair, none of 100 sampled nodes saw a silent member. The driver's own delay was 13 to 93 ms at p99, which counts toward the late replies.
- The returns to 1,500 both failed. That rate had passed only once, for 6 s.
- A further 4 s at 2,700 was checked: 1,434 good a second, and 0 wrong of 611.

#### `TIDEWATER_TUNING=off`

After the soak and another restart (72 s), no rate that was tried passed: 1,200, 1,100, 1,000 and 900 were 72.6, 81.2, 88.3 and 91.4% good, on 26 to 27 cores.
Each trial followed a failing one, and there is no tuned control after the soak.

### Old against new, in turns: 50 million records

a09e045 against a459b3a, both driven by a459b3a's tidebench. Turn 1 follows the load, and the others a restart.

**Highest passing rate: old 1,200, 1,200, 1,350; new 2,400, 2,200, 2,200. Medians 1,200 and 2,200: 1.8 times** (2.0, 1.8, 1.6 by turn). 0 wrong of 8,584 checked, and no late reply.

| side, turn | rate | | good % | p50 / p99 / max ms | writes % | cores | MiB mean/max | asks+probes | no count |
|---|--:|---|--:|---|--:|--:|---|---|--:|
| old 1 | 1,100 | pass | 99.39 | 16/135/308 | 100 | 26.3 | 54/69 | 124.3+0.9 | 124.7 |
| | 1,200 | pass | 99.35 | 22/191/421 | 100 | 26.9 | 55/70 | 122.0+0.9 | 122.4 |
| | 1,350 | fail | 98.77 | 40/306/649 | 100 | 28.6 | 56/70 | 118.2+0.9 | 119.8 |
| new 1 | 2,400 | pass | 99.47 | 14/152/497 | 99.83 | 27.5 | 64/84 | 21.3+2.8 | 18.4 |
| | 2,650 | fail | 82.98 | 39/554/745 | 83.22 | 29.5 | 67/89 | 19.5+2.6 | 17.8 |
| old 2 | 1,200 | pass | 99.39 | 16/155/279 | 100 | 26.7 | 48/64 | 124.2+0.9 | 124.5 |
| | 1,350 | fail | 98.55 | 43/311/620 | 100 | 29.0 | 51/68 | 120.3+0.8 | 120.8 |
| new 2 | 2,400 | fail | 98.17 | 23/224/468 | 99.45 | 29.3 | 67/88 | 22.7+2.7 | 19.4 |
| | 2,200 | pass | 99.83 | 15/179/501 | 99.91 | 27.6 | 69/87 | 22.9+2.8 | 20.2 |
| old 3 | 1,200 | pass | 99.40 | 15/120/216 | 100 | 27.2 | 49/67 | 126.5+1.0 | 128.1 |
| | 1,350 | pass | 99.29 | 21/157/273 | 100 | 28.2 | 52/68 | 121.9+0.8 | 122.4 |
| | 1,500 | fail | 98.09 | 48/324/654 | 100 | 29.3 | 54/69 | 121.1+0.9 | 121.7 |
| new 3 | 2,200 | pass | 99.99 | 12/118/330 | 99.98 | 27.4 | 68/88 | 22.6+2.8 | 19.9 |
| | 2,400 | fail | 97.73 | 21/251/604 | 99.41 | 28.7 | 69/97 | 22.2+2.8 | 19.7 |

- The ratio is the same as in the earlier runs below, although requests halved again. Both sides are a tenth higher on this seed, so the rise from 2,000 to 2,200 shows no gain.
- Best goodput: 1,459 against 2,380, 1.6 times.
- Load: old 158 s (11,701 records a CPU second), new 162 s (11,335). Disk: about 18 GB against 33. Restart: old 23 and 22 s, new 38 and 33 s.

### A rehearsal: 100 million records, a4d9fe5

The load took 306 s (12,328 records a CPU second). The trials began at once, while the nodes still used 7 cores, so the first of them overlap the folds that follow a load. 0 wrong of 594.

| rate | | good % | p50 / p99 / max ms | writes % | cores | major faults a second | MB read a second |
|---|---|--:|---|--:|--:|--:|--:|
| 1,200, the warm-up | fail | 94.81 | 8/304/618 | 99.45 | 23.0 | 1,103 | 19 |
| 2,000 | fail | 89.99 | 35/501/737 | 99.29 | 28.5 | 7,429 | 90 |
| 1,650 | pass | 99.97 | 12/142/700 | 100 | 25.0 | 12,982 | 100 |
| 1,800 | fail | 93.69 | 31/437/762 | 99.70 | 28.4 | 16,842 | 116 |
| 1,800, profiled | fail | 96.33 | 36/337/625 | 99.42 | 28.7 | 17,098 | 113 |

- **The machine's memory no longer holds the network.** Segments take 26 GB and filter layers 28, beside 58 to 68 GB of processes and 7 of the kernel's, which leaves 42 to 52 GB of page cache.
  Cores waited little for the disk (0.4 to 1.1 of them), but each fault stops a thread. We did not measure what that costs.
- At 2,000 the refusals were busy 951, budget 845 and timeout 226. 76 writes were refused because another request had overtaken them.
- Writes alone took 9.1 cores. A search took 28.9 requests, and 23.1 with no count.
- At 1,800 the 32 cores went, in thousandths: answering 200, proving 45, planning and sending 169, gossip 98, reading links 75, collecting garbage 72, the scheduler 71, idle 63,
  witnesses 41, publishing 35, the driver 25, HTTP 25, Go's monitor 19, write requests 16, flushes and merges 14.

### A rehearsal of overloads: 30 million records, 89edb8a

Trials of 6 and 8 s, with no major faults and no silent member. 0 wrong of 1,394. The answers were checked between each overload and the trial after it, so those do not show how fast it recovers.

| rate | | good % | good a second | p50 / p99 / max ms | late | writes % | the driver's delay, p99 ms |
|---|---|--:|--:|---|--:|--:|--:|
| 2,200 | pass | 99.37 | 2,209 | 16/159/471 | 0 | 99.84 | 7 |
| 2,400 | fail | 97.89 | 2,346 | 22/235/503 | 0 | 99.02 | 7 |
| 4,400 | | 71.13 | 3,114 | 42/644/1,101 | 30 | 24.88 | 287 |
| 2,200 | pass | 99.97 | 2,187 | 13/123/277 | 0 | 99.98 | 3 |
| 8,800 | | **10.20** | **898** | 1,731/5,200/5,777 | **53,417** | 15.78 | **1,618** |
| 2,200 | pass | 99.98 | 2,210 | 10/95/437 | 0 | 100 | 3 |
| storm, 3,000 | | 56.39 | 1,704 | 49/441/702 | 0 | 51.72 | 44 |
| storm, 1,300 | pass | 100 | 1,283 | 11/58/119 | 0 | 100 | 2 |

At 8,800 no answer was good for five seconds. The driver wanted more than its two free cores and sent late, so this run cannot tell its faults from the nodes'. Later overloads give it four cores.

## Before spans and the second controller: corpus seed 7731

These runs reached 1,600 a second at 100 million records, and writes took 10.5 of the 30 cores. At 6002a7b and 1,500 a second, the CPU went, in thousandths: answering 259, planning 180, reading links 164 (gossip 71),
sending 147, collecting garbage 68, folds 64, the scheduler 52, write requests 50, flushes and merges 30.

Past capacity, the [first admission controller](admission.md) did worse here than the rules that it replaced, which kept their goodput at 1,000 nodes on the standard mix. It was tuned in the simulation and on up to 300 real nodes,
and first met 1,000 in these runs. The simulation had warned us, with 72% of the peak in a surge's first seconds. [The cause](swing.md) was found afterwards.

### Old against new, in turns: 50 million records

a09e045 against 60eceb3, both driven by 60eceb3's tidebench.
Turn 1 follows the load; turns 2 and 3 follow a restart. Steps of about a tenth, from that side's last best. Rows are in the order run.

**Highest passing rate: old 900, 1,200, 1,100; new 2,000, 2,000, 1,800. Medians 1,100 and 2,000: 1.8 times** (2.2, 1.7, 1.6 by turn).
The host was noisy in old's first turn (225 s of vCPU wait; under 7 s in the others), so the 2.2 flatters us. 0 wrong of 10,364 checked.

| side, turn | rate | | good % | p50 / p99 / max ms | writes % | cores | MiB mean/max | asks+probes | no count |
|---|--:|---|--:|---|--:|--:|---|---|--:|
| old 1 | 1000 | fail | 98.86 | 28/232/528 | 100 | 26.3 | 55/70 | 126.5+0.9 | 127.9 |
| | 800 | pass | 99.57 | 14/114/194 | 100 | 22.5 | 56/71 | 129.4+0.9 | 130.8 |
| | 900 | pass | 99.35 | 29/202/474 | 100 | 25.2 | 57/72 | 128.8+0.9 | 130.5 |
| new 1 | 1800 | pass | 99.99 | 18/260/579 | 99.9 | 27.1 | 60/72 | 43.9+2.2 | 40.6 |
| | 2200 | fail | 82.26 | 36/716/1094 | 93.98 | 27.6 | 63/74 | 37.4+1.9 | 34.3 |
| | 2000 | pass | 99.99 | 22/242/585 | 99.86 | 27.9 | 66/77 | 45.4+2.3 | 41.6 |
| old 2 | 900 | pass | 99.75 | 10/93/232 | 100 | 24.3 | 48/68 | 132.6+1.0 | 132.7 |
| | 1000 | pass | 99.61 | 12/111/189 | 100 | 24.9 | 50/70 | 127.2+1.0 | 127.0 |
| | 1100 | pass | 99.42 | 15/117/198 | 100 | 26.5 | 52/71 | 129.3+0.8 | 129.8 |
| | 1200 | pass | 99.25 | 19/142/225 | 100 | 27.5 | 54/72 | 129.6+1.0 | 130.4 |
| | 1350 | fail | 98.85 | 32/205/442 | 100 | 28.8 | 55/70 | 125.4+0.9 | 125.9 |
| new 2 | 2000 | pass | 99.22 | 40/576/745 | 99.54 | 29.5 | 65/79 | 47.7+2.2 | 43.3 |
| | 2200 | fail | 88.34 | 24/602/740 | 96.51 | 27.1 | 67/96 | 38.0+1.8 | 35.7 |
| old 3 | 1200 | fail | 98.25 | 40/344/625 | 100 | 28.8 | 51/70 | 126.6+0.9 | 127.1 |
| | 1100 | pass | 99.47 | 19/156/289 | 100 | 27.1 | 53/70 | 128.3+0.9 | 129.8 |
| new 3 | 2000 | fail | 89.86 | 26/498/749 | 99.15 | 27.8 | 64/84 | 40.7+2.1 | 37.7 |
| | 1800 | pass | 100 | 12/126/298 | 100 | 27.2 | 67/80 | 45.2+2.2 | 41.5 |

- Requests a search in passing trials: old 128-134; new 46-50, and 41-43 with no count. Failing trials show fewer because broad searches are refused.
- Old fails narrowly (98.85% good, 1,355 good a second at 1,350); new falls off a cliff. Best goodput: 1,355 against 1,998, 1.5 times.
- Load: old 183 s (10,541 records a CPU second, noisy host), new 162 s (11,411). Restart: old 22 and 25 s, new 49 and 37 s.

### 100 million records, 700f4ae, one run each

Load 329 s, 11,442 records a CPU second. **There is no old run at 100M here**; earlier runs gave a09e045 about 900.

#### Rate (straight after the load). Target, 2,000 for ten minutes: missed

| rate | | good % | p50 / p99 / max ms | writes % | cores | MiB mean/max | wrong |
|---|---|--:|---|--:|--:|---|---|
| 1,400, 10 s | pass | 100 | 10/103/191 | 100 | 24.8 | 63/76 | not checked |
| 1,600, 10 s | pass | 100 | 22/215/463 | 99.9 | 27.2 | 65/83 | not checked |
| 1,800, 10 s | fail | 73.05 | 29/710/925 | 93.77 | 26.2 | 66/84 | not checked |
| **1,600, five minutes** | pass | 99.80 | 17/225/748 | 99.94 | 27.3 | 70/103 | 0 of 3,963 |

Soak (`--duration 300s --sample 4000`): refusals were budget 406, busy 232, timeout 336. Writes p50 13.5, p99 301 ms. The seconds' median p99, by sixth: 186, 144, 157, 153, 155, 157.
Memory is anonymous, read at the end. Writes alone (`--rate 10 --writes 1000`, 10 s, straight after the soak): 9,906 a second, all acknowledged, **10.5 cores (target 9: missed)**, p50 3.9, p99 16 ms.

#### Requests by kind (the soak). 53.3 a search, 46.2 with no count. Targets 45 and 36: missed

| kind | no count: asks+probes | eligible | count: asks+probes | holders | p99 ms | target, asks |
|---|---|--:|---|--:|--:|---|
| all | 43.8+2.4 | 115 | 115.2+2.4 | 58.4 | 225 | |
| subject | 17.1+2.2 | 36 | 35.5+2.2 | 12.3 | 178 | 20: met |
| pan | 9.0+0 | 160 | 164.9+0 | 162.8 | 140 | |
| area | 10.1+0.4 | 25 | 25.3+0.9 | 20.3 | 121 | |
| rare | 2.5+3.9 | 4 | 2.2+3.9 | 1.8 | 106 | |
| place | 197.9+7.9 | 504 | 497.5+7.4 | 54.5 | 379 | 100: missed |
| known | 553.0+3.9 | 564 | 563.1+4.0 | 48.8 | 438 | |
| latest | 15.9+0 | 949 | 945.3+0 | 948.7 | 184 | 50: met |
| prefix | 45.1+4.0 | 62 | 52.9+3.7 | 50.2 | 226 | |
| sea | 29.0+3.9 | 417 | 413.5+3.9 | 409.6 | 291 | |
| pair | 414.5+7.5 | 446 | 439.9+6.0 | 3.9 | 439 | |
| quote | 432.9+7.5 | 547 | 528.8+8.0 | 17.4 | 423 | |

64.2 of 115.4 eligible are outranked. `known`, `pair`, `quote` and `place` are 9% of the searches and about 29 of the 44 asks with no count.
After the soak and a restart, 8 s at 250 a second (2,038 searches) took 56.2 requests, and 49.2 with no count; p50 4, p99 36 ms.

#### 2% down past the lease (after a restart, 45 s). Targets met, on 5 draws

`run --rate 250 --seed 16731 --duration 8s --sample 2000 --faults --warmup 36s --baseline LOG --down LIST`; 20 nodes stop 2 s into it. Every draw sends the same searches.

| draw | complete % | ideal % | ratio | of the ideal's own % | rare % | p99 ms | writes % | write p50 ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| kill | 75.9 | 56.4 | 1.35 | 99.91 | 94.2 | 34 | 99.81 | 4.1 |
| pause | 65.2 | 47.1 | 1.38 | 100 | 92.6 | 262 | 100 | 4.3 |
| kill | 75.7 | 51.9 | 1.46 | 100 | 95.9 | 39 | 100 | 4.1 |
| pause | 74.0 | 50.8 | 1.45 | 99.90 | 93.4 | 269 | 100 | 4.3 |
| kill | 56.9 | 29.9 | 1.90 | 99.83 | 91.7 | 43 | 100 | 4.5 |
| mean | **69.5** (target 60) | 47.2 | 1.47 (0.95) | 99.9 | 93.6 (85) | | 99.96 (99.9; one draw is below) | 3.7 with none down |

0 wrong of 10,060, and 0 of 2,038 in the baseline. a09e045 had 12.5% ([another seed, kills only](field.md)).

#### Overload (after the draws). missed

`run --rate 3200,1600 --keep-going --warmup 0s --duration 10s --sample 0`

| | good a second | good % | p50 / p99 / max ms | writes % | good in each second |
|---|--:|--:|---|--:|---|
| 2x, 3,200 | **559**, 35% of 1,592 (target 90%) | 17.4 | 66/1624/**3617** | 53.4 | 356 36 86 322 683 816 1210 701 494 882 |
| 1,600 straight after | 1,040 | **64.1** | 14/697/1040 | 91.7 | 1078 922 832 845 1312 1179 1083 929 882 1340 |

- Replies were late, and it had not recovered after 10 s (target 5). The driver itself sent 60 ms late at p99 at 2x. Afterwards, 100 sampled nodes saw no silent member.
- We did not confirm that 1,600 passed after this restart, so a colder page cache may be part of both rows.
- **4x (6,400): no result.** tidebench ended with "corpus.json: too many open files; run `tidebench load` first", at the hard descriptor limit (20,000 on our machine). Its hint is wrong for that error.
- Failing trials use only 25-28 of 30 cores, and goodput drops below the peak even at 1,800 (1,304). That suggests that the price overshoots and oscillates; we did not diagnose it.

#### `TIDEWATER_TUNING=off` (after another restart, 85 s)

| rate, in the order run | | good % | p50 / p99 / max ms | writes % | cores |
|---|---|--:|---|--:|--:|
| 1,600 | fail | 57.5 | 17/659/977 | 88.2 | 26.5 |
| 1,360 | fail | 64.3 | 17/696/1075 | 91.9 | 25.3 |
| 1,120 | fail | 97.4 | 39/494/736 | 99.4 | 26.2 |
| 880 | pass | 100 | 7/100/346 | 100 | 21.5 |

Only the first was checked (0 wrong of 316). 880 is a lower bound: each trial followed an overloaded one, and there is no tuned control after a restart at 100M.

#### `tidebench fresh --words 20 --gap 250ms` (400 waits each; every word was found)

- `--busy 15s`: p50 3.2 s, p99 9.1 s (target 12: met).
- Without `--busy`: p50 5.2 s, p99 10.5 s (target 2). **Our ordering spoiled this:** it ran straight after the 4x attempt, so the nodes were not quiet. The quiet target is not shown to be met.

## Requests and 20 draws, on six machines

1,000 nodes, 100 million `field` records of seed 5807, and the settings of `cluster init` (`kept_mib = 16`). Five virtual machines of 8 cores had 200 nodes each, and a sixth drove and checked.
Their tunnels take a core of each machine at a high priority. Under the writes the machines were still 35 to 60% idle. The load took 265 to 336 s.

    tidebench run --dir net --rate 10 --writes 1000 --duration 10m --sample 0      # 10,000 records a second
    tidebench run --dir net --rate 200 --writes 0 --duration 25s --sample 5000      # beside it
    tidebench fresh --dir net --words 30 --among QUIET [--first]                    # beside writes with --avoid QUIET
    tidebench run --dir net --rate 250 --seed 6007 --duration 8s --warmup 36s --sample 2000 --faults --down LIST --baseline LOG

### Requests. Met in all and for subjects; missed for `place`, `latest` and three sites

Rows are in the order run. 6e2e659 took 11.5 minutes of 9,100 records a second, since 90 archives were kept quiet. a459b3a then took ten more, the last seven at 10,000 to all archives.

| commit, minutes of writes | searches | complete % | p50 / p99 ms | asks+probes | no count | `subject` | `place` | `latest` | wrong |
|---|--:|--:|---|---|---|--:|--:|--:|---|
| 6e2e659, 3 | 809 | 99.4 | 31/212 | 27.9 asks | 24.3 | 10.6 | 124 | 16 | not checked |
| 6e2e659, 5 | 2,015 | 98.3 | 24/332 | 33.1+2.9 | 27.0+2.9 | 10.5 | 148 | 16 | 0 |
| **6e2e659, 10** | 5,071 | 99.3 | 23/253 | 30.8+2.9 | 24.3+2.9 | 10.1 | 152 | 30 | 0 |
| 6e2e659, 11, delayed on arrival | 3,429 | 5.8 | 8/341 | 4.6+0.8 | | | | | 0 |
| a459b3a, 12 to 14, while it restarted | 1,708 | 51.1 | 95/3,605 | 32.2 asks | 29.1 | 9.9 | 177 | 133 | not checked |
| a459b3a, 14 to 21, with the next two inside it | 3,961 | 96.7 | 32/588 | 42.4 asks | 37.4 | 13.6 | 210 | 176 | not checked |
| a459b3a, 17, just after 8 s of delay | 973 | 100 | 27/209 | 42.6 asks | 38.5 | 13.3 | 228 | 254 | not checked |
| a459b3a, 19, delay added to running links | 982 | 98.1 | 293/739 | 54.8 asks | 53.5 | 16.0 | 292 | 223 | not checked |
| **a459b3a, 21** | 6,016 | 96.5 | 40/457 | 37.4+3.0 | 30.3+3.0 | 11.5 | 172 | 94 | 0 |
| a459b3a, then at 1,250 records a second | 1,989 | 99.8 | 24/270 | 34.1+2.9 | 30.2+2.9 | 10.7 | 225 | 108 | 0 |
| **17d1431, started across three sites** | 2,910 | 96.8 | 223/502 | 72.7+2.2 | 71.3+2.2 | 25.0 | 323 | 624 | 0 |

- Other kinds at 21 minutes, in asks with no count: `pan` 33, `area` 15, `rare` 7, `known` 160, `prefix` 42, `sea` 61, `pair` 122, `quote` 126. Three replies of that run were late, and 99.6% of its writes were acknowledged.
- **`latest` grows with the writes.** Its median went from 29 to 48. About 50 archives had by then taken a record dated a century ahead, and no floor tells them apart.
- **A late first wave seems to make a search ask everyone.** 5 of 97 `latest` and 27 of 560 `pan` asked nearly all the eligible at 21 minutes, and none did at 10. By `schedule.size`, a wave that is 20 ms overdue leaves no floor,
  and the next takes all the contenders, with 700 ms to spare. In the calmer draws `latest` cost 51. Round trips learned during 35 s of delay, 90 s earlier, may be part of it. Growing the next wave was not tried.
- **Three sites** had 400, 200 and 400 nodes, with `bench/delay.py` on outgoing packets. The timed part began 54 s after the last node was ready. `latest` asked 624 of 941 and `pan` 114 of 154, so outranking saved little.
  We did not find whether the sites or the restart are to blame; 17d1431 also probes less. 81 searches were refused for `budget`. Writes: 99.95% acknowledged, p50 153 ms.
- **Two ways of adding delay were wrong.** Nodes take their lag from the kernel's time of arrival, so packets held on arrival look like an overload. And a link learns its round trip as it is used, so delay must be there before the links are dialled.

| KB/s a node: mean, most | gossip sent | gossip received | `kept_received_bytes_total` (target 40: missed) |
|---|---|---|---|
| 6e2e659, minutes 8 to 10 | 107, 147 | 107, 108 | 41, 48 |
| a459b3a, minutes 14 to 20 | 110, 142 | 110, 112 | 44, 52 |
| a459b3a, the last minute | 112, 145 | 112, 114 | 47, 53 |

### 2% down past the lease (a459b3a). Met but for the writes

Odd draws kill and even ones pause. Timing starts 34 s after the stop. Nodes return at 43 s, and the next 20 stop 5 s later. Every draw sends the same 2,012 searches.

| draw | complete % | ideal % | ratio | of the ideal's own % | rare % | p99 ms | writes refused | write p50 ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 70 | 49.6 | 1.41 | 97.6 | 89.8 | 453 | 7 of 1122 | 16.6 |
| 2 | 83.6 | 65.8 | 1.27 | 99.3 | 93.5 | 351 | 0 of 1155 | 11.7 |
| 3 | 0 | 65.7 | 0 | 0 | 0 | 178 | 1 of 1117 | 15.8 |
| 4 | 68.6 | 46.5 | 1.47 | 98.5 | 83.3 | 391 | 13 of 1155 | 17.2 |
| 5 | 78.6 | 61.3 | 1.29 | 99.3 | 83.3 | 201 | 0 of 1049 | 11.9 |
| 6 | 86.6 | 67.7 | 1.28 | 99.6 | 96.3 | 323 | 1 of 1155 | 12.8 |
| 7 | 83.3 | 59.7 | 1.4 | 99.6 | 95.4 | 111 | 0 of 1143 | 11.2 |
| 8 | 79 | 59.5 | 1.33 | 99.2 | 95.4 | 324 | 3 of 1155 | 10.8 |
| 9 | 79.3 | 62.1 | 1.28 | 99.7 | 89.8 | 158 | 0 of 1063 | 9.9 |
| 10 | 80.9 | 53.2 | 1.52 | 99.3 | 93.5 | 327 | 2 of 1155 | 10.3 |
| 11 | 83.7 | 63.5 | 1.32 | 98.8 | 98.1 | 110 | 0 of 1144 | 11 |
| 12 | 73.7 | 52.5 | 1.4 | 99.2 | 96.3 | 464 | 7 of 1155 | 12.2 |
| 13 | 80.2 | 57.4 | 1.4 | 98.8 | 88.9 | 168 | 0 of 1131 | 12.8 |
| 14 | 83 | 60.4 | 1.38 | 98.9 | 90.7 | 355 | 2 of 1155 | 15.5 |
| 15 | 69.1 | 46.1 | 1.5 | 98.7 | 89.8 | 129 | 0 of 1078 | 13.2 |
| 16 | 74.2 | 54.4 | 1.37 | 98.6 | 99.1 | 328 | 0 of 1155 | 13.8 |
| 17 | 86 | 67.6 | 1.27 | 98.8 | 94.4 | 129 | 0 of 1140 | 15.7 |
| 18 | 78.4 | 54 | 1.45 | 98.9 | 92.6 | 357 | 1 of 1155 | 15.7 |
| 19 | 83.8 | 68.1 | 1.23 | 99.3 | 93.5 | 272 | 0 of 1135 | 14.2 |
| 20 | 86.2 | 73.2 | 1.18 | 99.4 | 94.4 | 415 | 0 of 1155 | 18.4 |
| mean | **75.4** (60) | 59.4 | 1.27, of the means (0.95) | 94.1 | 87.9 (85) | | 37 of 22,672: **99.84%** acknowledged (99.9) | 13.5; 14.0 with none down |

- 0 wrong of 40,240, and none late.
- **Draw 3** killed a0774 and three of its six witnesses, so no read quorum could vouch for it. For one node that has a chance of 1.2 in 10,000, for a draw 0.23%, and for 20 draws 4.6%.
- Of the 37 refused writes, 19 met another request for the same record, 13 an overloaded node, and 5 too few witnesses. 36 were in pauses or the first draw, which followed the heavy writes.

**On time.** Each node that returned got ten searches a second for 2 s, from its own machine, from the moment that its port took a connection. Late is over 850 ms.

| after | searches | answered; refused; cut off | p50 / p99 / max ms | late |
|---|--:|---|---|--:|
| waking | 4,000 | 3,976; 24; 0 | 39/341/553 | 0 |
| starting | 4,000 | 1,622; 2,371; 7 | 335/2,131/3,332 | **484** |

The late ones were sent throughout the 2 s, on all five machines. A node dials 999 members in that time. We did not diagnose it.

### How soon a write shows, beside the heavy writes. Met

`--first` dates the record 35 s ahead and asks for the ten latest until then, with no word, so the record shows only once its archive is no longer outranked.

| commit | node | search | waits | p50 / p99 / max s |
|---|---|---|--:|---|
| 6e2e659 | quiet | word | 600 | 0.04/**0.16**/0.23 |
| | quiet | first | 600 | 0.06/**0.50**/0.54 |
| | busy | first | 300 | 5.7/10.7/11.1 |
| a459b3a | quiet, while the network still restarted | word | 270 | 0.92/25.9/27.6 |
| | the same, as the last nodes became ready | first | 250 | 0.47/3.7/4.6 |
| | busy | word | 300 | 7.1/**10.7**/11.1 |
| | busy | first | 240 | 3.0/**9.6**/10.2 |

Quiet archives had had no write since the load, 90 s or more before. The restart took 116 s where we had allowed 54, which spoiled the quiet runs of a459b3a.
Five more busy runs of 6e2e659 ended at a write refused for overload. In four, our own polling could reach 6,000 searches a second. `fresh` now counts such writes and goes on: 3, 5, 0 and 6 of 30 in the last four rows.

### `manifest` against `area` (a459b3a). The rate is undecided

100 nodes and a million records on 6 cores of the driver's machine, while that sent the heavy writes. Trials of 5 s, in the order shown. 0 wrong of 1,770.

| turn | passes; fails | write p50 ms at 300 a second; at 1,100 | cores at 1,100 |
|---|---|---|--:|
| `manifest` 1 | 1,250; 1,400 | 3.5; 27 | 4.7 |
| `area` 1 | 850; 975. It had failed at 300 too, just after its start | 6.2; 15 | 4.3 |
| `manifest` 2 | 1,100; 1,250 | 6.0; 32 | 4.9 |
| `area` 2 | 1,100; 1,250 | 2.4; 5.7 | 4.7 |
| `manifest` 3 | 1,250; 1,400 | 3.8; 18 | 4.7 |
| `area` 3 | 1,400; no higher rate was tried | 2.0; 3.6 | 4.5 |

By the medians `manifest` passes no less, and takes 4% more CPU. Its writes are 1.4 ms slower when calm, and five times as slow near capacity.
A first trial of `manifest` at 6e2e659 failed at 1,000, straight after a start. A repeat at 17d1431 was given up in its third turn, when other work filled the machine: `manifest` had passed 1,100 before that, and `area` 550 during it.
