# Writes share their calls to shelves, and what else a write costs

**Status: current.**

## At a head

An id that looks random may be on any shelf, so each write called them all. At a head with 110 shelves and 3.3 billion records, that was 20% of the CPU, and sweeps of the clients' sockets 7%.
Now two such rounds run at once, and the writes that come meanwhile share the next, for which they wait up to 50 ms. It uses the earliest of their tables, and each write drops what its own has deleted.

One head with 24 shelves and 500,000 records took 650 writes a second, with its driver on three shared cores. Each figure is a run of 6 s, in turns.

| | Calls a write | Cores, with the shelves | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Before | 24, 24, 24 | 1.11, 1.38, 1.64 | 16, 17, 18 | 63, 90, 81 |
| Now | 6, 6, 6 | 1.14, 1.36, 1.20 | 25, 25, 25 | 91, 133, 131 |

So it bounds the calls, and costs a busy head's writes 8 ms. **A gain in CPU is not shown at this size,** and it has not run with 110 shelves.

Not built: the segments' filters of ids at the head. They take 5.8 GB there, and would still pass four of 803 segments for each new id. So a write of such an id fails while any shelf with an only copy is down.

## Among 120 nodes

300 searches of `field` and 1,500 records a second took 1.8 cores. By `perf`:

| Share | For |
| --: | --- |
| 14% | Go's scheduler, its polls and its monitor |
| 10% | Writes to files, and syncs |
| 9% | Witnesses, beside their syncs. Each write goes to all six, which its safety needs |
| 11% | A write at its owner, of which 3 find its keys in the tiers |
| 10% | Layers, at owners and keepers |
| 4% | The collector |

Nothing else outside searches has 4%, so no local change halves a write. Half of all bytes allocated were the room in which a layer is loaded, checked or sent, which is now reused.

| In turns | Before | Now |
| --- | --- | --- |
| CPU seconds of a start of all nodes | 71, 68, 88 | 56, 60, 67 |
| ms of CPU a search, with its writes | 5.7, 6.6, 6.6 | 5.5, 7.8, 5.6 |

So a start is cheaper, and the rate shows no gain above the noise. Each start also left the nodes keeping more layers, since all archives then look quiet: 7.5 GB in the end, for 0.6 GB of records.
