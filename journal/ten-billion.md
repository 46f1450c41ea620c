# One and ten billion records on separate machines

[The earlier run](separate-machines.md) of a billion records used the tidy standard corpus. On [`field`](field.md), a09e045 passed 600 searches a second there, and gave 102 good when offered 2,000.
The targets were 2,000 a second at a billion records, with a p99 of 600 ms, and the same rate at ten billion. **Both are missed.** None of 7,457 checked answers was wrong.

## Setting

Three sites, with emulated round trips of 80, 140 and 200 ms, and one driver in each. The nodes ran ccec13d. That has datagrams and the admission controller, but not its
[rule for a backlog](admission.md). Archives were dealt to even out the records. The machines are virtual, and their hosts took up to 43% of some machines' time.

| | A billion | Ten billion |
| --- | --- | --- |
| Machines | 48 of 4 cores and 2 of 8, with 20 nodes each | 159 of 6 cores and 24 GiB, with 4 to 8 nodes each |
| Largest archives | 55, 33 and 25 million | Capped at 55 million; 55 have 50 million or more |
| `GOMAXPROCS` | 1; 3 above 8 million records, and 6 above 30 | 6 |
| Load | 11 minutes for the largest archive, and 4 to 9 for other machines. 15,000 to 24,000 records a CPU second | 19 minutes; nine in ten machines took under 16 |
| Kept filters for each node | 52 MB | 199 MB, and 207 at most |
| Anonymous memory, median | 119 MB | 189 MB, and 388 at most |

```sh
tidebench load --dir net --host HOST --records 10000000000 --most 55000000 --seed 9026   # and 1000000000, seed 4417, with no cap
tidebench run --dir net --rate 1000 --share K/3 --near HOSTS_OF_SITE --seed 85 --duration 30s --sample 1500 --faults
tidebench report --dir net --clock-slack 50ms --scan-host HOST net/bench/log-85-* >HOST.scan   # on every machine
tidebench report --dir net --clock-slack 50ms --faults --scans scans net/bench/log-85-*
```

One machine would need an hour to scan ten billion records for the check. So each scans its own archives, in under a minute, and the tallies are added.

## Every run

| Seed | Records | Offered | Seconds | Complete | p50, p99 ms | Writes | Checked | Circumstance |
| --: | --- | --: | --: | --: | --- | --: | --: | --- |
| 70 | 1 billion | 600 | 15 | 32% | 252, 738 | 97.4% | | Most nodes were rebuilding segments |
| 71 | | 1,000 | 15 | 65% | 229, 739 | 97.3% | | Up to 13 were |
| 72 | | 2,000 | 15 | 29% | 26, 649 | 96.7% | | |
| 73 | | 1,000 | 22 | **99.92%** | 222, 532 | 100% | | Four were |
| 74 | | 2,000 | 40 | 38% | 203, 737 | 96.8% | 1,523 | Two were |
| 75 | | 1,500 | 20 | 96.5% | 231, 723 | 99.98% | | |
| 76 | | 2,000 | 30 | 55% | 215, 736 | 98.4% | | Only the largest was, from here on |
| 77 | | 2,000 | 25 | 52% | 217, 736 | 96.6% | | |
| 78 | | 1,200 | 40 | **99.95%** | 228, 536 | 100% | 1,493 | |
| 80 | 10 billion | 1,000 | 15 | 36% | 86, 740 | 97.1% | | Segments partly out of the page cache |
| 81 | | 1,000 | 25 | 55% | 219, 744 | 98.8% | | |
| 82 | | 1,000 | 30 | 50% | 220, 743 | 94.6% | | All segments were read into the cache meanwhile |
| 83 | | 1,000 | 20 | 98.7% | 238, 739 | 100% | | |
| 84 | | 2,000 | 30 | 66% | 251, 792 | 99.7% | 921 | |
| 85 | | 1,000 | 30 | 97.2% | 247, 741 | 100% | 1,523 | Partial answers allowed, from here on |
| 86 | | 1,000 | 20 | 77% | 249, 740 | 100% | 981 | 10 nodes killed and 10 paused, past the lease |
| 87 | | 1,000 | 45 | 64% | 246, 740 | 100% | 1,016 | And a machine with 4 more, one of 55 million, lost power about 4 s in |

So a billion records pass 1,200 a second, twice a09e045's rate. **No rate that we tried passed at ten billion.** It came within two points at 1,000, and gave 1,320 good at 2,000.
In the runs without faults, the slowest reply took 0.7 to 2.1 s, and three searches at 2,000 got none in 5 s. So replies are still late in an overload.

| Requests a search | 100 million | A billion (run 78) | Ten billion (run 85) |
| --- | --: | --: | --: |
| All | 53 | 74 | 108 |
| With no count | 46 | 63 | 91 |
| Eligible archives | 115 | 170 | 266 |
| Archives with a match | 58 | 99 | 147 |
| Asks for a subject in a bay, with no count | 17 | 25 | 49 |

The first column is of [one machine](rate.md), with no delay between nodes.

## What we learned

- **Our own mistake spoiled the first runs.** We loaded the billion with one build and restarted it with a later one, whose summaries had a new version. All 1,000 nodes rebuilt their segments at once.
  It was a fair test of an upgrade under load: all but 13 were done in 4 minutes. But a node rebuilds one segment at a time, so the largest had not finished after 12.
  Until then a node's summary rules out little, so the largest archives were asked the most while they were busiest. A rebuild should use idle cores.
- **One slow machine refuses everyone's broad searches.** A search pays the second highest price of its members, which guards against one liar. Twenty nodes on a starved machine are twenty honest high prices.
  At 2,000 a second most machines were 20 to 60% idle, and goodput was 52 to 76% of its peak, against a target of 90%.
- **A cold page cache halves the goodput at ten billion.** On the one machine that we looked at, half of the segments' bytes had left the cache although memory was free; we did not find why.
  The busiest nodes spent 35% of their time on checksums and 30% on asking for pages, since [any disk read voids their page checks](late-damage.md).
  The later runs had everything cached, which a real archive of that size may not.
- **Requests grow faster than the model.** It gave about 75 with no count at 60 billion; we have 91 at ten. Capping the archives makes more of them large, which adds some.
  The bounds for a subject in a bay weaken as archives grow, probably because each place keys only its newest 128 records, which are ever more recent.
  To reach 30, a place would need a depth that grows with its records, and pairs of words would need keys: `known`, `pair` and `quote` alone are 28 of the 87 asks.
- **Searches that need 700 archives cannot finish in time.** They have a p50 of 550 ms, after two probes and two waves, and 16 to 18% miss some archive. They are most of why 1,000 does not pass.

We did not measure requests at 60 billion.
