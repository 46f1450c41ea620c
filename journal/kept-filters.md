# Kept filters, or everyone holding every filter

**Status: current in part.** Keepers and `kept_mib` stand. [tiers](tiers.md) changed what a node keeps beyond its share.

A word filter that still works for a 50-million-record archive takes megabytes. Either every member holds all of them and
judges a rare word alone, or each holds its group's share and asks keepers for proofs. Both are the same code: `kept_mib`
sets how much a node holds beyond its share.

## With and without wide-area round trips, at 275d98d

```sh
SEED=70500 unshare --net bench/kept.sh net 240 5000000 0      # and with 256 in place of 0
```

240 processes and 5 million records, at 400 searches a second: 10 s of rare words, then 25 s of the standard mix with its writes.
The two sides ran at once, each with its driver on 8 cores of a 32-core virtual AMD EPYC. Another benchmark had the other 16.
The nodes were then restarted in three sites 80, 140 and 200 ms apart, and the runs repeated with new searches. The delay is emulated
on one machine, with no loss, jitter or limit on bandwidth, and the driver is beside every planner.
One run each. Every timed answer was complete in time, and none of about 1,600 checked was wrong.

| | share only, no delay | everything, no delay | share only, three sites | everything, three sites |
| --- | --: | --: | --: | --: |
| Rare word: p50 and p99, ms | 2.3, 5.8 | 1.6, 2.8 | 142.7, 204 | 142.0, 203 |
| Rare word: CPU a search, ms | 2.7 | 1.5 | 2.7 | 1.9 |
| Rare word: nodes asked | 2.25 | 2.25 | 2.25 | 2.25 |
| Standard mix: p50 and p99, ms | 1.6, 12 | 1.6, 12 | 142, 406 | 142, 404 |
| Standard mix: CPU a search, ms | 4.2 | 4.2 | 5.4 | 5.3 |
| Its bay searches: nodes asked | 3.6 | 3.1 | 3.9 | 3.4 |
| Its bay searches: p50 and p99, ms | 1.4, 4.8 | 1.4, 4.7 | 142, 206 | 84, 205 |
| Gossip received by a node, KB/s | 26.7 | 26.5 | 27.1 | 25.5 |
| Filters received by a node, KB/s | 1.0 | 1.3 | 1.8 | 9.1 |
| Filters on a node's disk, MB | 2.2 | 33.6 | 2.2 | 33.9 |
| Anonymous memory a node, MiB | 21 | 28 | 20 | 24 |
| Ready after the restart, s | | | 9 | 12 |

The load took 30 s with shares and 45 s with everything, at 22,700 and 14,900 records a CPU second.

- **Wrong guess: probes cost a wide-area round trip.** They cost 0.7 ms, with or without the delay. A probe goes to the nearest keeper,
  and with three large sites one is always in the planner's own. A member alone at its site would pay the trip. That was not run.
- **Holding everything pays in two places.** A rare word takes 30 to 45% less CPU. And a bay search asks half a node fewer,
  which was enough to move its median from one round trip's step to the next lower. Over the whole mix neither shows.
- **It costs 15 times the disk**, half as much CPU again during a load, and more refetching. Filters are refetched in bursts, so 25 s
  gives only a rough rate: the delay is not why 1.3 became 9.1.
- In the untimed first 20 s after the restart, 31 searches of the side that holds everything were refused for `timeout`, and none of the other's.

Everything also grows with the whole alliance: to some hundreds of MB a node at 1,000 nodes and 100 million records, and about
14 GB at 60 billion ([filter-keys.md](filter-keys.md)). Those are worked out, not run.
So a small alliance keeps everything up to 16 MiB, and from 256 members a node keeps only its share and filters under 32 KB.

## Earlier, when a group kept whole filters

200 processes, 4 million records of seed 55, 500 searches a second, no delay, on 8 cores of a shared machine. One run each.

| | own group only | everything |
| --- | --: | --: |
| Filters at each node | 1.5 MB | 27 MB |
| Their refetching under the standard mix's writes | 0.4 KB/s | 18 KB/s |
| Rare word: CPU a search, and p99 | 4.3 ms, 6.4 ms | 1.9 ms, 3.0 ms |
| Standard mix with writes: CPU a search, and p99 | 5.0 ms, 13 ms | 5.0 ms, 14 ms |

With 1,000 processes on separate machines in three sites, only the kept side was run. Rare words had a p50 of 228 ms and
bay searches, which do not probe, 233 ms, both with the driver's own round trip.
