# 1,000 nodes on separate machines

**Status: a record** of the code of its time.

On one machine a round trip is free and the nodes fight for cores. We wanted to know whether the planner's rounds fit in 750 ms when a round trip costs 200.
Someone who wrote none of the code ran 1,000 nodes on 50 machines with a billion records. No checked answer was wrong, of 48,059.

| | target | measured |
| --- | --- | --- |
| p99 at 2,000 searches a second | 750 ms | 425 to 431 ms |
| With 2% of the nodes killed or paused | 750 ms | 738 and 739 ms |
| And a machine dead too | 750 ms | 739 and 740 ms |
| Complete bay searches with 2% down, over an ideal planner's | 0.8 | 0.96 and 0.86; with the machine too, 0.83 and 0.82 |
| Writes to running nodes acknowledged meanwhile | 99.9% | 100.00% |
| A new word is found from every planner, p99 | 2 s from a quiet node, 12 s from a busy one, at once with `after` | 1.0 s, 11.0 s, and always at once |
| Local planning, p50 | 200 µs | About 200 µs: 50 to 54% of the plans took no more |
| Nodes asked | 2 for each holder, and 30 for a bay | 1.5 to 1.7, and 24 to 25 |
| Gossip that a node sends | 100 KB/s with every node writing | 42 to 47 KB/s under the standard writes, and 61 at most |

**Under faults p99 is within 750 ms because the deadline cuts a search short, not because it is done**, and a third to two thirds of all answers are partial.

## Setting

- Virtual machines with AMD EPYC cores and 4 GiB a core, in three sites. Round trips between sites were 80, 140 and 200 ms, set before any node started.
  The delays are emulated, with no loss or jitter, and packets may be 60,000 bytes. Traffic passes through tunnels that use the machines' own cores,
  and processors differ by up to a factor of two.
- 41 machines of 4 cores had 22 nodes each, but for one with 4. One of 8 cores had 22, with the largest archive, of 55 million records. Archives were dealt to even out the records.
- Eight machines of 2 cores had 10 or 12 nodes. **Seven of these held only the 84 smallest archives.** They started late, and in run 50 those nodes were still on the drivers' machines.
- A node had `GOMAXPROCS=1`. The 18 archives of over 8 million records had 3, and the largest 6.
- One driver in each site searched through that site's nodes, and wrote to all: the standard mix, with five records written for each search, after 10 s of warm-up.

```sh
tidewater cluster init --dir net --nodes 1000 --hosts HOST,...          # then copy it to every machine
tidewater cluster up --dir net --host HOST                              # on all at once
tidebench load --dir net --host HOST --records 1000000000 --seed 3301 --per-archive 4
tidebench run --dir net --rate 2000 --share K/3 --near HOSTS_OF_SITE --seed 52 --warmup 10s --duration 150s --sample 8000 --faults --down LIST
tidebench report --dir net --clock-slack 50ms --faults --down LIST --down-from 60s net/bench/log-52-*
```

In a run with faults, 10 nodes are killed and 10 paused at 10 s. Where a machine dies, it is cut off at 19 s and its 22 nodes are killed, so peers hear nothing.
None comes back before the end. All were drawn at random, the machine from the 43 that had loaded. Run 53 drew the one with the largest archive.
This tests time and coverage. The disk kept its unsynced writes; [the history checker](history-checker.md#the-stricter-checker-on-separate-machines) drops them.

## Results

These are all the runs, on one corpus. Run 50 had 46 machines, and run 54 had `tidebench fresh` beside it.
With the two runs of the history checker they took 174 core-hours.

| seed | commit | rate | seconds | down | complete | p50 ms | p99 ms | checked | `report` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 50 | 2d4437b | 2,000 | 120 | | all but 2 of 240,532 | 203 | 425 | 2,020 | passed |
| 51 | 1e2f8ad | 2,000 | 120 | | all but 2 of 239,959 | 203 | 425 | 2,053 | passed |
| 52 | | 2,000 | 150 | 20 | 62% | 204 | 738 | 7,918 | passed |
| 53 | | 2,000 | 150 | 42 | 32% | 204 | 739 | 8,171 | passed |
| 54 | | 2,000 | 100 | | all but 23 of 199,955 | 204 | 431 | 1,984 | passed |
| 55 | | 3,000 | 30 | | 99.99% | 205 | 572 | 2,034 | passed |
| 56 | | 4,000 | 30 | | 99.87% | 207 | 641 | 1,952 | passed |
| 57 | | 5,000 | 30 | | 97.9% | 216 | 723 | 2,069 | **failed** |
| 58 | | 6,000 | 30 | | 86.1% | 244 | 757 | 1,981 | **failed** |
| 59 | | 2,000 | 150 | 20 | 37% | 204 | 739 | 7,879 | passed |
| 60 | f430845 | 2,000 | 60 | | all of 120,115 | 204 | 431 | 2,063 | passed |
| 61 | | 2,000 | 150 | 42 | 33% | 205 | 740 | 7,935 | passed |

- **Latency is round trips.** A bay search takes one of the longest at the median and two at p99. A search of everywhere takes two and three.
  A fourth would miss the deadline, so sites much over 200 ms apart need a longer one.
- **Load and start.** At 83ba391 the median machine loaded its 22 million records in 226 s, and the slowest in 363 s. The largest archive's took 223 s, with `--per-archive 8`.
  Nodes had all their machine's cores for that. With everything stopped and started at once, all were ready after 17, 13 and 13 s, from a warm page cache.
- **CPU.** At 2,000 a second the nodes used 23 to 26 cores. The median machine was 34 to 38% busy by its own kernel, and about 60% as seen from its host.
  At 5,000 the busiest were at 94% by their own.
- **Memory.** At 2,000 a second a node held 64 to 66 MiB of anonymous memory at the median, and the largest 113 to 125. At 4,000 that was 78 and 142.
- **Disk.** The folders held 268 GiB at the end. A node kept 37 MB of others' filters and 9 MB of manifests.
- **Planning**, by `tidewater_plan_seconds` on 150 nodes in run 51: 11% within 100 µs, 53% within 200, 79% within 500 and 93% within 1 ms. At 4,000 a second, 42% were within 200 µs.

## What faults cost

| seed | down | complete bay searches, from 60 s | ideal | ratio | all complete, from 60 s | later than 750 ms, of about 300,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 52 | 2% | 70.0% | 72.8% | 0.96 | 55% | 13 |
| 59 | 2% | 33.6% | 39.0% | 0.86 | 26% | 14 |
| 53 | 4.2% | 25.6% | 30.7% | 0.83 | 20% | 14 |
| 61 | 4.2% | 24.8% | 30.3% | 0.82 | 21% | 33 |

Each ratio is of about 3,400 checked searches. [nodes-down.md](nodes-down.md) had calculated 0.90 at 2% and 0.82 at 4%, with a wide spread between draws.
At 4% the margin is thin, and another draw may well fall under 0.8.

Every search got a reply, and the slowest took 809 ms. These searches had `min_coverage` 0. Under the default, many of the partial answers would be refusals. In run 61:

| seconds | complete | p50 ms | p90 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 0 to 10 | 99.8% | 204 | 295 | 430 |
| 10 to 20 | 66% | 205 | 738 | 743 |
| 20 to 30 | 53% | 207 | 739 | 743 |
| 40 to 50 | 27% | 205 | 471 | 739 |
| 60 to 70 | 21% | 204 | 304 | 436 |
| 140 to 150 | 21% | 204 | 298 | 428 |

Some searches wait out their deadline until the silent nodes' leases end. After that the tail is as short as without faults, but fewer answers are complete,
since a silent node is then ruled out only by its pledge.

## New words

`tidebench fresh`, with 30 words and 20 planners for each, from a client in the farthest site. Times include the search.

| | commit | p50 | p99 | slowest |
| --- | --- | --- | --- | --- |
| No load | f430845 | 0.43 s | 0.83 s | 1.03 s |
| During run 54 | 1e2f8ad | 3.6 s | 10.5 s | 11.1 s |
| During run 54, `--busy 15s` | | 5.1 s | 10.4 s | 11.0 s |
| During run 54, `--after` | | 291 ms | 619 ms | 627 ms |

The second row is not of quiet nodes: the words go to live archives, which the standard mix writes to as well.

## An earlier attempt

Two earlier commits ran on 48 machines of 4 cores, with archives dealt in turn. The slowest machine took 629 s to load half as many records,
held up by the largest archive. The drivers were not told which machine would die.

| records | commit | seed | down | complete | p50 ms | p99 ms | wrong, of checked | `report` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 200 million | 071dbea | 41 | | all but 1 of 120,083 | 204 | 425 | 0 of 1,968 | passed |
| 200 million | 071dbea | 42 | 41 | 48% | 206 | 740 | 0 of 2,017 | failed: 1.1% of the writes went to the dead machine |
| 500 million | 6cce6ec | 43 | | 100.00% | 204 | 427 | 0 of 2,078 | passed |
| 500 million | 6cce6ec | 44 | 41 | 29% | 206 | 740 | 0 of 1,971 | passed |

Past the lease p99 stayed at 640 ms, as planners still waited for paused nodes. [nodes-down.md](nodes-down.md) has that change, and why so few answers were complete.
