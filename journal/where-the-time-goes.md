# Where the time goes, on one machine

**Status: a record** of 916b90f9. [`tidebench hosts`](many-machines.md) printed the figures.

## The size, and why it is not the full one

Sixteen million `field` records in 12 archives, on four servers and a driver. That is a 3,750th of the target's 60 billion.
We had four cores of one virtual machine, 15 GB of disk and a quarter of an hour. The full size needs 11 TB and about 1,200 cores, and there is budget for one such run, which is kept for later code.

Each server was a network namespace with one core, MTU 1,500 and a disk of 3,000 reads a second. After the load it had 1,100 MiB of memory for 1.6 GB of files. The driver shared their cores. The two largest archives had five shelves, with one copy.

**The machine was overloaded by other work,** on all its other cores, and lost up to a third of its time to its host. A record took five times the 21 µs that it takes on separate machines, so only the proportions carry over. Each figure is one run.

```sh
SERVERS=4 DRIVERS=1 MEMORY_MIB=1100 READS=3000 bench/rehearse.sh work bin/tidebench --nodes 12 --records 16000000 --seed 6801 \
  --shelf-records 2700000 --shelf-copies 1 --busy-planners deal up load 12/field/20/20s warm 13/field/100/2m check
```

## The load

It took **513 s, for a limit of 210.** The limit has every core build each record once, at the 52 µs that each was measured to take just before, and do nothing else.

| Seconds until | Half | 90% | The last | Programs | Kernel | Network | Disk | Idle | Stolen |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Its share was built | 304 | 472 | 472 | 63% | 18% | 1% | 0% | 5% | 13% |
| Its archives were ready | 461 | 513 | 513 | 61% | 18% | 1% | 0% | 5% | 14% |

Among four servers the 90% is the last, so the tail is here the time from half to the last.

- **The machines were busy, so each needs less to do.** A record took 103 µs in all: 30 in `tidebench`, which built the two thirds that are on shelves, and 59 in the nodes and shelves, for the other third and all folds. Evenly dealt, that is 412 s.
- **The last to build had more work:** 1.38 times the mean records, since a shelf is a large share of so small a server.
- **The last to be ready waited for others.** It had built its share after 304 s. One of its archives then waited 168 s for that server's pieces, and 41 s for its fold.
- The disks ended with 2.54 GB of segments, 0.33 of tiers and 3.42 of kept layers, since so small an alliance keeps every layer at every member. The servers' peaks added up to 1.13 times that.

## The searches

| `field`, with busy planners | Good | p50, p99 ms | Late | CPU ms an ask | Reads an ask | Programs | Kernel | Network | Disk | Idle | Stolen |
| --- | --: | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 20 a second for 20 s, just after a start | 96.1% | 93, 601 | 0 | 24 | 12 | 19% | 16% | 3% | 3% | 24% | 36% |
| 100 a second, the first minute | 65.2% | 93, 564 | 1 | 12.3 | 6.7 | 29% | 18% | 4% | 3% | 12% | 35% |
| The second minute | 69.0% | 82, 559 | 0 | 11.3 | 6.0 | 30% | 17% | 4% | 2% | 13% | 34% |

None of 1,041 checked answers was wrong. The check took 26 s. CPU is that of all nodes and shelves, with planning and writes.

- **The limit of these cores was 129 a second,** at the 20 ms that a search with its writes took, and 68 were good. An ask in memory takes 0.2 to 0.4 ms on a quiet machine, so even at a fifth of that speed most of the CPU is not the search's own.
- **The cores were short, and not the disks.** The busiest server read 585 times a second, of 3,000. Only 16% of the writes were acknowledged, and two thirds of the refusals were for `budget`.
- **The last were the two archives on shelves.** They were a third and a fifth of the archives named as missing. Each of their asks needs a second server to be running too. All four servers were 10 to 14% idle.

## With too little memory, nothing is good

We first gave each server 600 MiB. Its processes took 180 to 360 MB of that, so its files were four to six times its cache.
At 100 a second **none of 6,797 searches was good, and 94% were late,** with 23% of the time spent waiting for the disk. We broke that trial off after 86 s, and started the processes again for those above. Its answers were not checked.
So the step from a few reads an ask to a collapse is short, and the deadline does not hold in it.

## Again, at aae757f9

That has the new builder and the cache of checked pages. The command was the same, and the machine as busy, but now its disk was short too: the median write took 0.8 to 2.1 s. **So this compares nothing,** but it shows no gain.

| | 916b90f9 | aae757f9 |
| --- | --: | --: |
| The load, and its limit, s | 513, 210 | 549, 200 |
| µs a record in `tidebench`, and in nodes and shelves | 30, 59 | 34, 60 |
| Good at 100 a second; late | 67%; 1 | 47%; 14 |
| CPU ms, and reads, an ask in the second minute | 11.3, 6.0 | 14.2, 6.2 |
| GB at the end, and what `lay-out` foresaw | 6.39, 4.85 | 6.14, 6.38 |

None of 1,041 checked answers was wrong. The peaks added up to 1.16 times the final size. The fullest server, which had five members, reached 2.77 GB where 2.20 were foreseen.

## On a quiet machine, at d2948c5d

The machine had 32 cores and ran nothing else. **This too compares nothing, and memory was not as short as intended.**

- 0.5.0 did not start in any of its three turns, with an error in the `tidewater.toml` that the newer `tidebench` wrote. That had the new setting `region`; a262cccd makes an empty one a comment.
- In each run the kernel refused the limit of memory for at least two of the four servers, and the script went on. 5d3e5227 changes that. We do not know whether the runs above were affected.

```sh
SERVERS=4 DRIVERS=1 CORES=7 MEMORY_MIB=1000 READS=3000 bench/rehearse.sh work bin/tidebench --nodes 12 --records 20000000 --seed 7351 \
  --shelf-records 3400000 --shelf-copies 1 --busy-planners --measure 2s --settle 20s --warmup 5s --sample 300 --load-limit 2m --warm-limit 15s \
  deal up load warm 1/field/200/15s 2/field/500/20s check
```

| Run | 1 | 2 | 3 |
| --- | --: | --: | --: |
| Seconds that the cores waited for their host, in all | 158 | 5 | 11 |
| The last server's load; all CPU evenly dealt, s | 49; 21 | 33; 18 | 41; 19 |
| That server had built its share after, s | 13 | 14 | 17 |
| µs a record in `tidebench`, in nodes and shelves, and in all | 13.4, 16.9, 29.1 | 11.2, 13.7, 24.9 | 11.9, 14.8, 26.6 |
| GB of kept layers, beside 3.06 of segments and 0.36 of tiers | 1.33 | 1.12 | 1.35 |
| 200 a second: p50, p99 in ms | 3, 36 | 3, 31 | 3, 25 |
| CPU ms, and reads, an ask | 4.9, 4.4 | 4.5, 3.2 | 4.4, 3.3 |
| 500 a second: p50, p99 in ms | 3, 19 | 2, 19 | 2, 17 |
| CPU ms, and reads, an ask | 3.1, 2.5 | 3.3, 1.4 | 3.1, 1.5 |
| Programs, kernel, network, disk and idle, % | 9, 5, 2, 2, 82 | 8, 5, 2, 1, 83 | 8, 5, 1, 1, 84 |

All answers were good, all upserts acknowledged, and none of 1,701 checked answers was wrong. The last server of the load was idle for half of it or more, and waited 19 to 35 s for one archive.

## What it says to do first

1. Cut the CPU of a load, and most of all that of the path through a node, and of folds.
2. Stop reading through mapped files, whose faults hold up a node's threads.
3. Measure again on a quiet machine. A third of the time was stolen here, which alone spoils a deadline of 750 ms.
