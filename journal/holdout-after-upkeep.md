# The rate on `holdout`, after fewer versions and fewer keepers

**Status: a record** of d2948c5d against 0.5.0 (916b90f9).

The aims were twice the rate of 0.5.0, and 99% good answers in the first trial after a start. **Both are missed, and no gain in the rate is shown.**

| By turn | d2948c5d | 0.5.0 |
| --- | --- | --- |
| Highest passing rate | 1,400, 1,350, 1,300 | 1,200, 1,300, 1,400 |
| Cores in use at that rate, of 29 | 24.2, 23.5, 23.7 | 23.7, 24.3, 25.4 |
| And at the lowest failing rate above it | 25.5, 25.8, 24.9 | 24.9, 25.5, 25.4 |
| Good in the first trial after a start, at 1,000 a second | 16, 90, 44% | 26, 37, 37% |
| Seconds until all nodes were ready | 29, 71, 53 | 46, 47, 38 |
| And until the first passing trial began | 64, 83, 70 | 82, 80, 71 |
| The one load, in seconds | 51.5 | 64.5 |
| Wrong, of those checked | 0 of 6,134 | 0 of 6,781 |

## Method

1,000 nodes with 10 million records had 29 cores of a virtual AMD EPYC with 32 cores and 128 GiB. It ran nothing else, on a host with other tenants.
Each commit used its own driver, which was not pinned. 0.5.0 went first in each turn. The cores waited for the host for 56 s in its first turn, and under 2 s in every other.

```sh
TIDEBENCH=bin/tidebench bench/field.sh bin/tidewater 1000 10000000 6419 --cpus 0-28 --dir "$PWD/net" --rates none   # once
taskset -c 0-28 bin/tidewater cluster up --dir "$PWD/net" --nodes 1000                                              # each turn
bin/tidebench run --dir "$PWD/net" --mix holdout --rate R --seed S --warmup 2s --duration 8s --sample 300           # each trial
```

A turn repeats 1,000 a second until that passes, climbs by two fifths, and halves the gap until it is within 7%. Trial K of turn N has the seed 641900 + 100 N + K.

## Every trial

Each cell is a rate, with the share of good answers in percent and the cores in use. The highest passing rate is bold.

| Turn | Code | Trials, in order |
| --- | --- | --- |
| 1 | 0.5.0 | 1,000 (26.4; 27.2), 1,000 (49.6; 28.1), 1,000 (99.8; 23.3), 1,400 (95.6; 26.1), **1,200** (99.6; 23.7), 1,300 (92.3; 25.7), 1,250 (94.8; 24.9) |
| 1 | d2948c5d | 1,000 (15.7; 27.5), 1,000 (44.8; 28.0), 1,000 (99.95; 21.8), **1,400** (99.02; 24.2), 1,960 (94.1; 27.3), 1,680 (93.6; 26.5), 1,540 (98.0; 25.6), 1,470 (96.9; 25.5) |
| 2 | 0.5.0 | 1,000 (37.1; 27.3), 1,000 (96.4; 25.7), 1,000 (99.99; 21.9), 1,400 (97.3; 26.2), 1,200 (99.2; 25.1), **1,300** (99.7; 24.3), 1,350 (98.2; 25.5) |
| 2 | d2948c5d | 1,000 (89.8; 26.4), 1,000 (99.5; 23.6), 1,400 (97.7; 25.8), 1,200 (99.4; 22.9), 1,300 (99.4; 24.6), **1,350** (99.7; 23.5) |
| 3 | 0.5.0 | 1,000 (37.4; 27.4), 1,000 (83.7; 26.8), 1,000 (99.9; 22.9), **1,400** (99.2; 25.4), 1,960 (86.3; 27.2), 1,680 (93.7; 26.9), 1,540 (90.7; 26.2), 1,470 (96.2; 25.4) |
| 3 | d2948c5d | 1,000 (43.9; 27.1), 1,000 (99.6; 24.9), 1,400 (97.4; 25.5), 1,200 (99.6; 22.3), **1,300** (99.9; 23.7), 1,350 (98.9; 24.9) |

- The medians differ by 4%, which is less than either program's turns differ. In the three pairs of trials at 1,400, the new code used 1.9 and 0.4 fewer cores, and then 0.1 more.
- Near the limit most refusals are for `budget`, while three or four cores are idle. The driver sent at most 6 ms late at p99.
- The best first trial followed the slowest start. Counted from the command that starts the nodes, both programs need over a minute before a trial passes.
- A node of the new code ended a turn with 71 to 73 MiB, against 64 to 67. It now has a cache of pages.
- A turn lasts under three minutes, much of it just after a start, so it says little about a gain that takes longer to show. `field`, `survey` and `TIDEWATER_TUNING=off` were not measured.
