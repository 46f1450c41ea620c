# One and ten billion records on separate machines

**Status: a record** of the code of its time.

[The earlier run](separate-machines.md) of a billion records used the tidy standard corpus. On [`field`](field.md), a09e045 passed 600 searches a second there, and gave 102 good when offered 2,000.
The targets were 2,000 a second at a billion records, with a p99 of 600 ms, and the same rate at ten billion. **Both are missed.** None of 7,457 checked answers was wrong.
[A later run of a billion](#a-billion-again), with fewer requests and a new admission controller, missed too.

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

## A billion again

By 89edb8a a search made half the requests at 100 million records ([spans](spans.md)), large archives cut their segments, and admission was new. We expected 2,000 a second to be near.
**Only 800 passed.** Goodput in an overload rose, from 750 to 1,100 a second at 2,000 offered to 1,270 to 1,510. None of 17,952 checked answers was wrong.

The setting was as above, on other machines, with these differences:

- The corpus had seed 6173, and was loaded by 87e2e73, which has the same formats. Most machines took 5 to 7 minutes, and the largest archive 13, with its cuts running beside the load.
  It alone was still busy when we restarted for run 101, and we did not confirm that its last cut had ended. It was never among the archives that shed most.
- Each site had two drivers, with 6 s of warm-up. All segments were read into the page cache after each restart. The program had one added file, to write a CPU profile on a signal.
- One site had 17 of the 18 largest archives, by an accident of the dealing.
- **Three machines lost 30 to 50% of their time to their hosts** in most runs, and were 70 to 75% busy at 600 a second, when the median machine was at 29%. The earlier run had such machines too; we do not know how many.

Good is complete within 750 ms. Late is after 850 ms. Each run lasted 30 s, but for 112 and 128, of 40. They are in the order in which they ran.

| Seed | Offered | Good | A second | p50, p99 ms | Late | Slowest, s | Writes | Circumstance |
| --: | --: | --: | --: | --- | --: | --: | --: | --- |
| 101 | 2,000 | 64.6% | 1,292 | 274, 747 | 259 | 2.6 | 99.65% | Half a minute after a restart |
| 102 | 2,000 | 75.8% | 1,514 | 261, 747 | 313 | 3.9 | 99.94% | 100 nodes were profiled for 10 s, here and in the next |
| 103 | 3,000 | 46.1% | 1,390 | 285, 731 | 222 | 1.9 | 96.9% | |
| 104 | 1,200 | 98.8% | 1,191 | 220, 600 | 1 | 0.9 | 100% | |
| 105 | 1,500 | 28.3% | 426 | 176, 1,788 | 2,540 | 5.2 | 30% | We restarted every node 8 s in, by mistake. 97 to 99% until then. Not checked |
| 106 | 1,500 | 80.7% | 1,210 | 252, 742 | 187 | 1.9 | 99.4% | Restarted with `TIDEWATER_TUNING=off`, and a thread for each core |
| 107 | 2,000 | 57.0% | 1,137 | 329, 849 | 595 | 5.0 | 99.6% | The same. One search got no reply |
| 108 | 1,200 | 93.3% | 1,111 | 232, 736 | 68 | 1.8 | 99.99% | The same |
| 109 | 1,000 | 95.3% | 949 | 223, 711 | 24 | 1.5 | 100% | Half a minute after a restart with the first settings |
| 110 | 2,000 | 63% | 1,270 | 293, 826 | 482 | 4.5 | 99.6% | A surge on top of 1,000 |
| 111 | 4,000 | 35% | 1,400 | 261, 706 | 346 | 2.6 | 57% | The same |
| 112 | 1,000 | 94.3% | 933 | 222, 737 | 58 | 3.0 | 100% | 16 busy loops on each of three machines, for the first 30 s |
| 113 | 1,000 | 97.5% | 966 | 220, 662 | 11 | 1.2 | 100% | |
| 114 | 1,200 | 94.3% | 1,125 | 223, 729 | 33 | 1.8 | 100% | |
| 115 | 800 | **99.29%** | 790 | 218, 588 | 2 | 0.9 | 100% | |
| 116 | 600 | **99.65%** | 597 | 218, 563 | 0 | 0.8 | 100% | |
| 119 | 1,500 | 94.3% | 1,415 | 231, 720 | 44 | 1.2 | 100% | |
| 127 | 1,000 | 74.8% | 747 | 223, 734 | 3 | 1.0 | 100% | 10 nodes killed and 10 paused, 3 minutes before. Not checked |
| 128 | 1,000 | 66.1% | 663 | 227, 740 | 2 | 1.5 | 100% | And a machine with 20 more was destroyed 6 s in; 63% after that. Not checked |

In a surge, further drivers ran for 30 s of the first ones' 44. The latencies and writes are the further drivers', and the late replies are of all.
In 127 and 128 partial answers were allowed, and writes are those to running nodes. The 20 archives held 21 million records; we set a first draw aside unrun, since it held only 4.
The report refused those two runs' shares of the scan, as made for other searches or writes. Probably a machine had an incomplete copy of the drivers' files. The machines were gone before we could repeat it.

### Where the bytes go

Runs of 8 s with one kind of search and no writes, which were not checked. Bytes are of all machines' network interfaces, less 14 KB/s of idle gossip for each node, and include the reply to the client.

| Kind | Offered | Good | p50, p99 ms | Asks | Probes | Bytes a search |
| --- | --: | --: | --- | --: | --: | --: |
| `subject` | 1,000 | 99.99% | 216, 488 | 21 | 4.2 | 410 KB |
| `pair` | 100 | 99.88% | 460, 640 | 391 | 7.9 | 1.7 MB |
| `place` | 100 | 99.88% | 437, 623 | 259 | 7.8 | 1.8 MB |

| The whole mix, offered | 600 | 800 | 1,200 | 2,000 | 4,000 |
| --- | --: | --: | --: | --: | --: |
| Sent by a node, and as much received, KB/s | 386 | 482 | 701 | 999 | 1,604 |
| Of that, gossip | 64 | 66 | 76 | 94 | 80 |
| Cores that the nodes used, of 208 | 27 | 32 | 44 | 66 | 82 |
| The median machine was busy | 29% | 32% | 43% | 62% | 79% |
| Anonymous memory, median and most, MiB | 126, 392 | 126, 452 | 127, 395 | 118, 424 | 133, 367 |

### What we learned from it

- **The slowest machines set the rate, and the largest archives do not.** The largest used 0.7 of a core at 1,500 a second. At 2,000 the archives most often missing had 2 to 7 million records,
  and each got 0.2 of a core on a machine that was about 90% busy. Of 90 incomplete answers sampled in runs 104 and 113 to 116, 22 were planned on the three slow machines, and 39 more lacked only those machines' archives.
  The other 29 are 0.6% of the sample.
- **Wide searches fail first.** `known`, `pair`, `quote` and `place` are 9% of the mix. They need hundreds of archives, and so nearly every machine, and their median of 460 ms leaves little to spare.
  At 800 a second 4 to 7% of them were not good, against 0.2% of `subject`. At 4,000 it was 96%, so they come close to starving.
- **Requests fell by a quarter, not by half:** from 74 to 56, and from 63 to 45 with no count. The gain at 100 million records did not carry over whole.
- **We had counted requests, and not bytes.** A search moves about half a megabyte. Here the network is a tunnel on each machine's own cores, which took 0.7 to 1 core of 4 at 1,200 a second, as much as the machine's 20 nodes.
  A real network card would cost far less. We did not split those bytes into proofs and replies, nor measure ccec13d's, so we cannot say whether larger proofs lost more than fewer asks gained. That is the next thing to measure.
  The profile of eight nodes on four machines, at 3,000 a second, was flat: searching 35%, planning and HTTP 13%, sending 11% and folding 6%.
- **An overload collapses nothing, but replies are late.** From 1,500 to 4,000 offered, with the usual settings, goodput was 84 to 93% of the best run's, against a target of 90%. No lease had lapsed at the end of any of them, and 98% were good again in the second second after a surge.
  But 0.1 to 0.7% of the replies were late, against a target of none.
- **A few saturated machines no longer refuse everyone.** With three, 94% were good, against 95 and 97.5% without. The worst seconds of that run came after the busy loops had ended, and we do not know why.
- **A wrong guess:** that one thread for each node and batch scheduling starved the busy nodes. Without them 2,000 a second took 82 cores for 66, and gave 57% for 65 and 76%.
- **Runs differ by more than rates do.** 1,200 a second gave 98.8% and then 94.3%, as the hosts' load changed. Comparing two commits needs alternating runs on the same machines.

The run took 151 core-hours. Later commits probe less eagerly and let a starved node borrow threads on any machine; they have not been run at this size.
