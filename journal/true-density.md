# Fifty archives at their true density

**Status: a record** of the code of its time.

## The question, written before the run

What do a load and an ask cost on two-core machines whose files are twice their memory, now that pages have a cache of their own and there is one builder?
One machine cannot say. Its disk holds a sixth of these 3 billion records, and its packets pass through no tunnel, while two thirds of these machines' busy time was the kernel's, for causes that nobody has split.
The layout is the one on which the targets were set: 50 archives on 36 servers of 2 cores and 8 GiB, with one copy on shelves of 30 million. With two drivers, 40 minutes take about 55 core-hours.

## The first run: 23af28c3

Corpus seed 6203, MTU 1,500, no added delay, 100 shelves. It took 50 core-hours. Each figure is one run, and the machines' speeds differed by twice. The figures of 0.5.0 are from another day and seed, so they are no comparison in turns.

```sh
tidebench hosts --dir net --spare-dir spare --hosts machines.txt --host HOST --secret WORD --nodes 50 --records 3000000000 --seed 6203 \
  --shelf-records 30000000 --shelf-copies 1 deal up load warm 11/field/500/3m 12/field/1000/100s 13/field/2000/40s 14/field/1000/100s 15/survey/500/60s check
```

### The load

It took **1,153 s, for a limit of 461,** at which every core builds each record once at its measured speed. 0.5.0 took 1,238.

| Seconds until | Half | 90% | The last | Programs | Kernel | Network | Disk | Idle | Stolen |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Its share was built | 626 | 785 | 1,148 | 71% | 8% | 1% | 0% | 17% | 3% |
| Its archives were ready | 694 | 847 | 1,153 | 67% | 8% | 1% | 0% | 22% | 3% |

- **The last was a fault.** Two shelves were dealt to a second disk of 7.8 GB, which filled. Nobody built the failed piece again, and all machines stood idle until we moved that shelf by hand. Without it the last would have been ready after 854 s.
- The next two waited 213 and 230 s for a fold. The network was idle for seven minutes, since entries moved only at the end.
- Machines that were fast in the 5 s of `deal` did not stay so, and were the last to build.
- A record took 15.8 µs in all. The disks' peaks added up to 1.13 times the final 508 GB.

### The searches

| Traffic | A second | Good | 0.5.0 | p50, p99 ms | Late | CPU ms an ask | Reads an ask | Programs, kernel, network, disk, idle, stolen % |
| --- | --: | --: | --: | --- | --: | --: | --: | --- |
| `field`, from cold | 500 | 99.75% | 98.5, 99.96% | 25, 313 | 0 | 3.8, 3.0, 2.8 | 17, 11, 8.5 | 11, 14, 3, 1, 65, 6 |
| | 1,000 | 99.29% | 84.8% | 38, 322 | 0 | 2.2 | 7.5, 7.0 | 18, 20, 4, 1, 50, 6 |
| | 2,000 | 69.4% | 55.4% | 123, 734 | 0 | 1.5 | 5.7 | 26, 27, 6, 0, 32, 9 |
| Disks of 3,000 operations and 125 MiB a second | 1,000 | 91.3% | 51.4% at 500 | 56, 733 | 9 | 2.1 | 5.3 | 18, 20, 4, 1, 49, 8 |
| `survey`, on those disks | 500 | 77.3% | 93.3% with no cap | 64, 736 | 21 | 3.5 | 8.7 | 23, 17, 3, 2, 49, 6 |
| `field` after a restart of all, with `GOMAXPROCS=1` and no cap | 1,000 | 93.8, 99.4, 99.8% | | 40, 528 | 15 | 2.8, 2.1, 2.0 | 14, 8.0, 7.5 | 17, 18, 4, 1, 56, 5 |

Several figures in a cell are by the minute. None of 2,968 checked answers was wrong; the last row was not checked.

- **One to three machines spoiled every trial, while the median one was half idle.** The load had been dealt by the speed of the cores, so the fast machines had four shelves and two members, on the same memory and disk as the others. One read 6,700 times a second, for a mean of 1,700. Under the cap it spoiled every large archive that had a shelf there.
- **The search itself is a quarter of the program's CPU.** System calls are 36%, and the network's tunnel adds 28% on top. An ask gets cheaper as the rate rises, so much of its cost is waking. One thread for each process changed nothing, so it is not spinning.
- On the largest head's machine, writes took more CPU than asks, and half of that went to look-ups in its own tiers. Each of its 20 shelves was called for a third of all searches.

## The second run: 2d9ebbb8, and then 157ba8a1 on the same data

It asks whether the cures for the above hold: shelves make the tiers of large folds, nodes take finished segments, hosts pass pieces on, machines are dealt by what searches need, and heads and shelves wake less.
They were not measured apart here. Corpus seed 6337, on new machines of the same sizes, for 41 core-hours.

**The load took 599 s, for a limit of 358 and a target of 450.**

| Seconds until | Half | 90% | The last | Programs | Kernel | Network | Disk | Idle | Stolen |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Its share was built | 495 | 534 | 584 | 75% | 11% | 1% | 0% | 11% | 3% |
| Its archives were ready | 508 | 581 | 599 | 70% | 10% | 1% | 0% | 16% | 3% |

A record took 11.3 µs in all, which evenly dealt is 472 s. So the machines were busy, and the rest is a tail: three hosts waited two minutes for a fold. The peaks added up to 1.05 times the final 488 GB.

Every trial had disks of 3,000 operations and 125 MiB a second. None of 3,558 checked answers was wrong.

| Build | Traffic | A second | Good, by the minute | p50, p99 ms | Late | CPU ms an ask | Reads an ask | Programs, kernel, network, disk, idle, stolen % |
| --- | --- | --: | --- | --- | --: | --: | --: | --- |
| 2d9ebbb8 | `field`, from cold | 500 | 86.5% | 86, 732 | 1 | 4.0 | 14 | 13, 23, 3, 2, 49, 10 |
| | | 1,000 | 97.5, 99.1, 99.3, 97.1% | 47, 675 | 3 | 2.2 to 1.9 | 7.1 to 4.9 | 18, 20, 4, 1, 49, 7 |
| | `survey` | 500 | 97.2% | 47, 732 | 0 | 3.8 | 9.8 | 25, 17, 4, 1, 48, 6 |
| | `field` | 1,500 | 86.3% | 169, 727 | 0 | 1.6 | 4.6 | 25, 26, 5, 1, 36, 7 |
| 157ba8a1 | `field`, after a restart of all | 1,000 | 44.4, 90.5, 98.0, 96.8, 99.5% | 55, 727 | 53 | 2.5 to 1.8 | 8.3 to 4.5 | 18, 19, 4, 1, 49, 8 |
| | `survey` | 500 | 98.5% | 43, 726 | 0 | 3.6 | 8.1 | 25, 16, 3, 1, 50, 5 |

- **The reads meet their targets, and the CPU and the good answers do not.** An ask is to take 1 ms and 6 reads in `field`, 2 ms and 20 in `survey`, and 99.9% are to be good at 1,000.
- **The last were large archives,** which need all of their shelves. At any moment some machine was at its disk's cap, or lost 30 to 50% of its time to its host, and with one copy nothing stands in for it.
- Dear asks fail there by their rounds, at 10 to 15 ms a wait: `quote` had 77% good at 1,000 a second. A shelf's call took 0.56 ms, 2.8 reads and 1.5 waits.
- A cold start under the cap needs three minutes, where one is the aim. The latest reply took 3 s, in a trial in which three machines lost a third to a half of their time. We did not show that this was the cause.
- The trials were of one to five minutes, and not the half hour that the targets ask for.
