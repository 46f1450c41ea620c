# The baseline, and what has been gained on it

The tag `baseline` is 334bf12, the first commit that ran as a network. It has the same engine and links as its
successors, with each archive's summary reduced to one box and one 32 KiB Bloom filter. The full manifest's code is
present, but switched off. Later commits also change scheduling and admission, so the gain below is not the
manifest's alone.

## 1,000 processes on one machine

| commit | highest passing rate, each run | over baseline | ready | links warm |
| --- | --- | --- | --- | --- |
| `baseline` | 350, 350, 350 | | 23, 29, 25 s | 61, 74, 65 s |
| f101a44 | none: 1,500 failed three times, and nothing lower was timed | | 15, 15, 15 s | 45, 43, 45 s |
| 73f4b0d | 2,000, 1,500 | 5.7x, 4.3x | 13, 14 s | 43, 42 s |

The steps are coarse: the baseline's limit lies between 350 and 500, and its first run nearly passed 500.

Against the targets, 73f4b0d misses a highest rate of 3,000, misses a p99 of 250 ms at 2,000 a second (441 and
595 ms), and reaches 5x in one run of two. It meets 80 MiB a process (71 at most) and 90 s to be ready. The targets
are for 100 million records and ten minutes; these runs had **30 million records and 10 s a rate**.

### Method

A 32-core AMD EPYC virtual machine ran nothing else. The nodes had 30 cores. The baseline puts each node in a session
of its own, which lets Linux's autogroups starve the driver, so two cores were kept free on both sides. The driver
sent at most 7 ms late at p99.

The corpus had seed 7041, and the mix was `standard` with its writes. Each run started the network anew, with the
page cache left as it was, waited for warm links, and sent 15 s of untimed load at half its first rate. Each side kept
its data, and so the writes of its earlier runs. `baseline` and f101a44 took turns, both under f101a44's driver.
73f4b0d ran afterwards, alone, on a fresh machine of the same kind, with time for only two runs.

```sh
go build -o bin/ ./cmd/...
export SEED=7041 NODE_CPUS=0-29 WARM_SECONDS=15    # for the baseline, also TIDEWATER=its/bin/tidewater
env -u NODE_CPUS bench/one-box.sh load net 1000 30000000
bench/one-box.sh run net 1000 1500 2000 2500 3000
```

Loading took 178 s for the baseline, 95 s for f101a44 and 110 s for 73f4b0d.

### Every rate of every run

A rate in bold failed. Every upsert was acknowledged. Times are in ms, and memory is anonymous.

| commit | run | rate | goodput | good% | p50 | p99 | asked | wrong | cores | MiB, mean / max | refused: timeout, budget |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 1 | 100 | 97 | 100 | 10.3 | 46 | 245.1 | 0 of 163 | 10.2 | 78 / 86 | |
| | | 200 | 203 | 100 | 13.5 | 72 | 237.9 | 0 of 212 | 16.5 | 78 / 86 | |
| | | 350 | 343 | 100 | 36.7 | 243 | 243.2 | 0 of 180 | 23.6 | 79 / 92 | |
| | | **500** | 498 | 98.65 | 177.9 | 745 | 246.3 | 0 of 199 | 28.6 | 80 / 98 | 63, 0 |
| | 2 | 100 | 94 | 100 | 12.7 | 59 | 249.0 | 0 of 197 | 11.6 | 78 / 87 | |
| | | 200 | 200 | 100 | 21.8 | 116 | 245.8 | 0 of 202 | 18.9 | 78 / 87 | |
| | | 350 | 351 | 100 | 73.9 | 511 | 234.5 | 0 of 218 | 26.9 | 79 / 90 | |
| | | **500** | 89 | 18.03 | 776.8 | 1,280 | 224.5 | 0 of 182 | 29.7 | 81 / 100 | 3,810, 182 |
| | 3 | 100 | 99 | 100 | 12.1 | 49 | 239.9 | 0 of 201 | 11.2 | 78 / 88 | |
| | | 200 | 193 | 100 | 13.7 | 70 | 234.6 | 0 of 158 | 16.6 | 78 / 88 | |
| | | 350 | 351 | 100 | 39.1 | 155 | 239.2 | 0 of 230 | 24.4 | 79 / 90 | |
| | | **500** | 351 | 68.43 | 609.6 | 878 | 235.2 | 0 of 199 | 29.6 | 81 / 98 | 1,516, 12 |
| f101a44 | 1 | **1,500** | 1,320 | 87.44 | 91.1 | 1,116 | 28.4 | 0 of 189 | 26.4 | 42 / 57 | 1,166, 440 |
| | 2 | **1,500** | 1,442 | 95.43 | 21.7 | 874 | 32.5 | 0 of 189 | 25.4 | 43 / 63 | 418, 163 |
| | 3 | **1,500** | 1,404 | 93.63 | 12.9 | 922 | 30.0 | 0 of 197 | 24.9 | 44 / 58 | 545, 249 |
| 73f4b0d | 1 | 1,000 | 1,016 | 99.99 | 2.8 | 51 | 34.1 | 0 of 185 | 18.6 | 40 / 50 | 0, 1 |
| | | 1,500 | 1,492 | 99.77 | 6.2 | 334 | 33.5 | 0 of 199 | 23.4 | 42 / 57 | 8, 26 |
| | | 2,000 | 1,993 | 99.41 | 13.7 | 441 | 31.4 | 0 of 194 | 26.6 | 45 / 71 | 19, 96 |
| | | **2,500** | 2,433 | 97.71 | 34.2 | 705 | 27.8 | 0 of 204 | 28.6 | 48 / 65 | 183, 367 |
| | 2 | 1,000 | 996 | 99.99 | 2.8 | 46 | 34.7 | 0 of 193 | 18.4 | 42 / 54 | 0, 1 |
| | | 1,500 | 1,479 | 99.95 | 5.1 | 134 | 34.4 | 0 of 192 | 23.2 | 45 / 57 | 0, 7 |
| | | **2,000** | 1,982 | 98.56 | 15.7 | 595 | 29.8 | 0 of 225 | 26.8 | 48 / 65 | 89, 192 |

Searches are sent at random moments, so goodput can exceed the rate. The host kept the machine's CPUs waiting for
14 s in all during the baseline's second run, and for under 3 s in each other run.

### What the runs show

- The baseline asks about 240 nodes a search, and the full manifest about 33.
- f101a44 failed with cores to spare. It ran all nodes in one session, which 730cf53 changed. Other changes to pacing
  and admission came before 73f4b0d too, and its ladder began lower, so these runs cannot say which helped most.
- At 73f4b0d's failing rates, the broad searches fail. `bay` and `area` were 100% good, to the nearest percent, while
  `everywhere` was 52% and 71% good, `sea` 78% and 84%, and `prefix` 92% and 96%.
- The trouble comes in bursts: within one failing rate, a second's p99 ranged from 52 to 798 ms.
- In the 3 s after the warm-up, with no load, the baseline used 2.2 to 3.3 cores, f101a44 5.4 to 6.1, and 73f4b0d
  4.3 to 4.6. That includes work left over from the writes, so it is not the cost of an idle network.

## The baseline at 100 processes

Measured earlier, with 10 million records, on a shared and loaded 32-core machine.

| trial | result | wrong |
| --- | --- | --- |
| Start | Ready in 0.9 s | |
| 2,000 a second | Passed, with p50 9 ms and p99 154 ms; 30.1 nodes asked for 3.8 holders | 0 of 1,958 |
| 300 a second, with 2 nodes paused and 2 killed | Every reply was marked, and came within 740 ms | 0 of 1,935 |
| After `kill -9` of every node | | 0 of 1,991 |
