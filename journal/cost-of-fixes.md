# What the fixes since 0.4.0 cost

**Status: a record** of 8151a0ff against 0.4.0 (96bfe3b), and of d489eaac for `field`. Later fixes were not measured, and nothing was tuned.

Among 1,000 nodes the median of the highest passing rates fell by a fifth at 8151a0ff, and by a tenth at d489eaac. A paired write takes a quarter more time and CPU. An import into a lone node takes as long as before.

The machine was a virtual AMD EPYC with 32 cores and 128 GiB, which ran nothing else, on a host with other tenants. The commits took three turns each, 0.4.0 first, and no run was left out.
Each used its own driver, from `go build -o bin/ ./cmd/tidewater ./cmd/tidebench`.

## `field` among 1,000 nodes

```sh
export TIDEBENCH=bin/tidebench
bench/field.sh bin/tidewater 1000 20000000 8237 --cpus 0-29 --dir "$PWD/net" --rates none                        # once
bench/field.sh bin/tidewater 1000 20000000 8237 --cpus 0-29 --dir "$PWD/net" --soak 30 --find 2300 --seconds 8   # each turn
```

The one load took 83 s under 0.4.0, and 70 s under 8151a0ff. Trials are in the order in which they ran. The highest passing rate of each turn is bold.

| Turn | Code | Rate | Good, % | p50, p99 in ms | CPU a search, ms | Upserts acknowledged, % | Their p50, ms |
| --- | --- | --: | --: | --- | --: | --: | --: |
| 1 | 0.4.0 | 2,300 | 100 | 8, 65 | 10.8 | 100 | 17 |
| | | 3,450 | 90.9 | 37, 246 | 8.3 | 81.90 | 288 |
| | | **2,875** | 99.7 | 22, 144 | 9.9 | 99.91 | 589 |
| | | 3,163 | 91.0 | 35, 234 | 9.1 | 94.63 | 1,608 |
| 1 | 8151a0ff | **2,300** | 100 | 13, 110 | 11.4 | 100 | 49 |
| | | 3,450 | 84.9 | 49, 293 | 7.8 | 49.04 | 408 |
| | | 2,875 | 95.0 | 37, 236 | 10.1 | 98.76 | 258 |
| | | 2,588 | 97.6 | 25, 205 | 10.8 | 99.65 | 164 |
| 2 | 0.4.0 | 2,300 | 100 | 11, 86 | 11.3 | 100 | 37 |
| | | 3,450 | 88.1 | 35, 242 | 8.3 | 62.84 | 1,174 |
| | | **2,875** | 99.1 | 24, 165 | 10.0 | 99.88 | 135 |
| | | 3,163 | 93.3 | 35, 229 | 9.1 | 94.37 | 2,546 |
| 2 | 8151a0ff | 2,300 | 100 | 14, 102 | 11.6 | 99.98 | 788 |
| | | 3,450 | 86.2 | 37, 248 | 8.3 | 43.19 | 3,314 |
| | | 2,875 | 97.4 | 31, 207 | 10.1 | 98.93 | 3,109 |
| | | **2,588** | 99.3 | 26, 165 | 10.9 | 99.93 | 154 |
| 3 | 0.4.0 | 2,300 | 86.1 | 42, 277 | 11.9 | 45.35 | 289 |
| | | 1,150 | 100 | 7, 58 | 17.0 | 100 | 13 |
| | | **1,725** | 99.2 | 27, 172 | 15.5 | 99.92 | 212 |
| 3 | 8151a0ff | 2,300 | 96.3 | 32, 225 | 12.1 | 99.22 | 208 |
| | | 1,150 | 100 | 5, 33 | 15.4 | 100 | 7 |
| | | **1,725** | 100 | 7, 54 | 12.7 | 100 | 15 |

No checked answer was wrong, of 3,297 from 0.4.0 and 3,269 from 8151a0ff.

The third turn says little about the code. The machine's cores waited for the host for 187 s in all under 0.4.0 and 39 s under 8151a0ff, against under 3 s in every other run.
In the two quiet turns 0.4.0 repeated [its earlier rate](crowd.md), and 8151a0ff was 20% and 10% below it.

In those turns, at 2,300 a second, a search took 6% and 3% more CPU, with 25 to 27 of the 30 cores busy. A node held 2 MiB more. Requests a search stayed at 16.3 to 16.7.
An upsert's p50 rose from 17 and 37 ms to 49 and 788, though near the limit it swings widely under both. We took no profile, and do not know which fixes cost what.

### Again at d489eaac

The method was the same. No run waited for the host for more than 3.6 s in all. Each cell is a rate, with the share of good answers in percent.

| Turn | Code | Trials, in order | CPU a search at 2,300, ms | p50 of its upserts, ms |
| --- | --- | --- | --: | --: |
| 1 | 0.4.0 | 2,300 (100), 3,450 (91.5), 2,875 (96.3), **2,588** (99.9) | 11.3 | 42 |
| 1 | d489eaac | 2,300 (100), 3,450 (86.9), **2,875** (99.6), 3,163 (85.5) | 11.7 | 253 |
| 2 | 0.4.0 | 2,300 (100), 3,450 (92.3), **2,875** (99.9), 3,163 (96.1) | 11.7 | 73 |
| 2 | d489eaac | 2,300 (99.8), 3,450 (83.9), 2,875 (95.7), **2,588** (99.0) | 11.2 | 22 |
| 3 | 0.4.0 | 2,300 (99.4), 3,450 (86.2), **2,875** (99.3), 3,163 (97.8) | 11.8 | 95 |
| 3 | d489eaac | **2,300** (99.6), 3,450 (85.5), 2,875 (91.1), 2,588 (96.4) | 12.0 | 92 |

No checked answer was wrong, of 3,581 from 0.4.0 and 3,595 from d489eaac. The medians differ by one step of the search, which is no more than one program's turns differ.

## A paired archive's writes

Nine paired archives shared the machine and its disk, with no delay between them. This and the imports ran on a second machine of the same kind.

```sh
bin/tidewater cluster up --dir p --nodes 9 --mirrors
bin/tidebench load --dir p --records 90000 --seed 8237 && sleep 30
bench/writes.py p 5 && bench/writes.py p 5 mirror_url
bin/tidebench run --dir p --rate 10 --writes 150 --seed 7 --warmup 2s --duration 10s
```

| By turn | 0.4.0 | 8151a0ff |
| --- | --- | --- |
| One write at a time, at the node: p50, ms | 3, 3, 4 | 5, 5, 5 |
| Its p99 | 16, 10, 21 | 15, 16, 20 |
| One at a time, at the mirror: p50 | 5, 4, 4 | 5, 6, 6 |
| Its p99 | 12, 13, 9 | 12, 10, 14 |
| 1,500 records a second: p50 of upserts | 3.6, 3.5, 3.7 | 4.5, 4.7, 4.2 |
| Their p99 | 8.9, 10.7, 17.3 | 16.6, 16.7, 12.5 |
| p50 of deletes | 5.7, 5.6, 5.7 | 6.4, 6.7, 6.2 |
| Their p99 | 32.7, 16.4, 16.9 | 14.2, 13.6, 10.3 |
| Cores used by the 18 processes | 1.76, 1.73, 1.82 | 2.19, 2.28, 2.08 |

Every write was acknowledged. In one smaller run on two cores, both sent the same number of the register's messages.
But `strace -c` over all 18 processes counted 7.7 calls of `fdatasync` for each write under 0.4.0, and 9.6 under 8151a0ff. That may explain the added millisecond. We did not trace the calls to a fix.

## An import

This writes `rows.csv`. `small.csv` is its first 100,000 rows.

```python
import random
r = random.Random(1)
print("id,time,lat,lon,title,notes,depth")
for i in range(500000):
    w = [f"w{int(50000 ** r.random())}" for _ in range(20)]
    print(f"s{i},{r.randint(1990, 2025)}-{r.randint(1, 12):02}-{r.randint(1, 28):02}T12:00:00Z,"
          f"{r.uniform(36, 40):.5f},{r.uniform(-77, -74):.5f},{' '.join(w[:4])},{' '.join(w[4:])},{r.uniform(0, 90):.1f}")
```

```sh
bin/tidewater cluster up --dir i --nodes 1 --base-port 28000
time bin/tidewater import --url http://127.0.0.1:28000 --token-file i/a0000/write.token rows.csv
```

The first three imports ran during the `sleep` above, beside the idle pairs. The last went to one of those pairs, after their writes. The nodes' CPU is from `/proc/PID/stat`.

| Seconds, by turn | Code | Time | The importer's CPU | The nodes' CPU |
| --- | --- | --- | --- | --- |
| `rows.csv`, into a new lone node | 0.4.0 | 5.3, 4.7, 6.4 | 11.8, 11.8, 12.3 | 19.6, 16.3, 18.1 |
| | 8151a0ff | 4.1, 5.2, 6.6 | 11.7, 12.0, 13.6 | 14.4, 16.1, 18.6 |
| Again with `--sync`, which changes nothing | 0.4.0 | 7.6, 7.5, 8.2 | 14.7, 14.7, 14.7 | 15.9, 15.7, 18.8 |
| | 8151a0ff | 7.4, 7.2, 8.3 | 14.8, 15.3, 16.5 | 16.1, 16.1, 18.5 |
| With `--bulk`, into another new node | 0.4.0 | 4.1, 3.7, 4.0 | 11.8, 11.6, 12.4 | 17.5, 16.5, 17.6 |
| | 8151a0ff | 3.7, 4.2, 3.5 | 12.8, 14.4, 12.4 | 16.7, 18.1, 16.4 |
| `small.csv`, into a pair | 0.4.0 | 1.52, 1.49, 1.35 | 2.5, 2.4, 2.4 | 4.3, 4.2, 3.7 |
| | 8151a0ff | 1.51, 1.66, 1.70 | 2.5, 3.0, 3.0 | 4.6, 4.8, 4.7 |

The file has ids and ISO times. It therefore pays for none of the further passes that fixes added for values with two readings.

## Not measured again

The `survey` and `holdout` mixes, 0.3.0, 100 million records, many machines, shelves, one large node, OpenSearch, and a pair's writes across sites. Simulated links were no part of these runs either.
