# Full size: the new planner, register and shelves on separate machines

**Status: current.**

## The questions, written before each run

**A billion records, all mirrored.** Do the new planner and take-over hold between real machines, at 2,000 searches a second?
One machine cannot say. Its 2,000 processes need about 260 GB of memory and 300 GB of disk, and one kernel has no machine that is slower than the rest, which is what failed [last time](ten-billion.md).
We expect about 25 ms of CPU a search with mirrors, and most of a core on each machine for its network. So 4,000 a second needs about 300 cores.

**One archive of 3 billion records.** Does one head with 64 shelves answer 2,000 asks a second, and bear the loss of a shelf?
Its two copies take 900 GB, where our machine has 70. It held 40 million at most, which says little about the head's folds, or about the slowest of 64 machines.
At 14 GB a shelf, 64 machines of 16 GiB are the fewest that hold it in memory.

**The billion again.** The first run missed for causes that no run on one machine had shown: stalls taken for thin uplinks, layers sent again, a storm of dials, and saturated machines. Do their cures hold?
The median machine was 61% busy, and some have only half of its speed. So this run has 108 servers, for 72.

**The archive of 3 billion again.** Its head stood still for 7 s, and no fold ended. Neither showed at the 40 million that one machine holds, so only the same 64 shelves can say whether the cures work. Ten billion depends on those folds.

**A third billion.** Does a machine's network still jam after a loss of power, or within ten minutes? The jam needs 20 processes with 40,000 connections behind one slow tunnel, which we can only model on one machine.
It has the same 108 servers as the second, so that a gain is the code's.

**Ten billion.** Do 2,000 a second hold with shelves inside an alliance, and with records that do not fit in memory?
One copy takes 1.5 TB, and kept filters 0.7 TB more. At 22 GB of disk a machine, with room for the load's peak, that needs about 170 machines. Three cores each give them 2 TB of memory, which is less than their files.

## The setting

`bench/hosts.sh`, in three sites 80, 140 and 200 ms apart, with MTU 1,500 and two drivers in each. The corpus is `field` with no cap, so the largest archive has 55 million records. Each mirror is in another site.
Segments were read into the page cache first. The machines are virtual, with 4 cores and 16 GiB but for two or three larger ones. They differ in speed by twice or more, and at times lose up to two thirds of their time to their hosts.
Each one's network is a tunnel on its own cores. That takes a core at 27,000 packets a second each way, and carries about 100,000 at most. [The archive of 3 billion](shelves-at-size.md) has its own page.

A "loss of power" here ends a machine's processes without closing their connections. Their unsynced writes survived, so it does not test the disks.

## The first billion: 72 servers

Corpus seed 7741. The load took 23 minutes, of which the last ten waited for a slow machine and for a node that refused writes. Two machines were then stopped, since they [never got their links back](bugs/storm-of-dials.md).

| Seed | Build | Offered | Seconds | Good | p50, p99 ms | Checked, wrong | Circumstance |
| --: | --- | --: | --: | --: | --- | --- | --- |
| 102 | 8796f410 | 2,000 | 25 | 93.1% | 217, 727 | 597, 0 | The median machine was 61% busy |
| 103 | | 2,000 | 40 | 83.1% | 254, 738 | | Eight machines were profiled, and two lost half of their time |
| 104 | ed89bce1 | 2,000 | 25 | 0 | | | Begun too soon after a restart of all. Four more machines had vanished |

| What it showed | What we did |
| --- | --- |
| A slow mirror counted as away, and its node refused writes for minutes | Bulks wait for a mirror that is connected |
| 190 nodes took their machines' stalls for thin uplinks, down to 59 KB/s, and queued up to 64 MB | A cut that does not shorten the wait is undone |
| Layers took 60 to 100 KB/s for each archive | A chunk that comes late counts, and is not asked for again |
| A restarted planner had no manifest of an archive whose node was gone, and never asked its mirror | It asks, and such a mirror takes the lead |
| Redials kept a machine's network full | Longer waits after a timeout |

The guests' kernels run a thread that reclaims idle pages. That is probably why half of the cache went missing [at ten billion](ten-billion.md).

## The second: 108 servers

Build 9a40ff4f and corpus seed 3307, on 436 cores. A machine that was slow in a first test of 5 s was dealt less, and the largest archive and its mirror had 6 cores each.
So **the gain is of the cures and of more machines together,** and we did not measure them apart. All 2,000 processes were ready within a minute, and the load took 8 minutes.

| Seed | Offered | Seconds | Good | p50, p99 ms | Late | Writes | Checked, wrong | Circumstance |
| --: | --: | --: | --: | --- | --: | --: | --- | --- |
| 201 | 2,000 | 25 | **99.77%** | 171, 508 | 4 | 99.9% | | The median machine was 36% busy |
| 202 | 4,000 | 20 | **99.72%** | 194, 593 | 72 | 99.95% | | It was 53% busy. The drivers sent up to 520 ms late |
| 203 | 2,000 | 600 | 96.8% | 207, 5,180 | 27,363 | 97.1% | 1,521, 0 | One machine lost 66% of its time, and its network was jammed throughout. Two others lost power at 508 s, after which about 96% were good |
| 204 | 8,000 | 15 | 31.7% | 508, 4,593 | 45,803 | 57% | | Those two were still off. The drivers sent up to 4 s late, so much of this is theirs. 55% were complete |
| 205 | 2,000 | 45 | 54.0% | 314, 812 | 661 | 69% | | Straight after 204: 93% for 17 s. Then a site was cut off: about 33%, and 10% from 22 s into the cut |
| 206 | 2,000 | 600 | 92.3% | 192, 740 | 6,301 | 98.3% | 808, 0 | All were up. **99.25% for eight minutes.** Then two machines lost power, two others jammed, and **65%** were good |

| | At 2,000 a second | At 4,000 | 89edb8a, with no mirrors |
| --- | --- | --- | --- |
| Requests a search | 41 at first, and 51 over ten minutes | 39 | 56 |
| KB a search | 127 at first, and 160 to 172 over ten minutes. Three quarters are proofs | 121 | About 500 |
| CPU of nodes and mirrors for a search with its writes | 39 ms | 30 ms | 33 to 45 ms |
| Upkeep that a node and its mirror send, KB/s | 138 to 174: gossip 64 to 112, layers 29 to 46, and the register 33 | 200 | |

In run 201 the p99 was 418 ms for `subject`, 396 for `rare`, 558 for `pair`, 594 for `place` and 648 for `known`.

So short trials pass five times the earlier rate, on twice the cores. But **neither run of ten minutes passed, and a loss of power missed its target both times.** We did not go on to ten billion.

## What stopped it: a machine's network jammed, and stayed so

In run 203 the jam began at a machine that was starved. In run 206 it began at two that seemed sound, which on average were 50 and 40% busy, and lost under 5% of their time.
The first jammed 7 s after the loss of power, and the second 75 s after. Each had the only machine left of some archive, so thousands of searches lacked that.

Our guess, which is **not shown**, is a burst of layers. The first had a mirror that had just taken the lead. In run 104, two mirrors each sent over 100 MB of layers between two readings of their counters.
A source may send 32 MB/s, which is most of what such a tunnel carries. That machine sent about 1.8 GB more than others over the run.
Once packets wait for 6 s, thousands of connections break together, and their dials keep the network full. The longer waits did not end that within ten minutes in run 203.

To try next, on a few machines first: have a new leader publish the tiers that keepers already hold; serve layers at a few MB/s, and let keepers pass them on; and keep a session's datagram keys when its stream breaks, so that no dial is needed.
The check also needs mending. It waits for a machine that has vanished, which cost us eight minutes, and passing ten minutes of writes to every machine takes four.

The three clusters took 203, 118 and 395 core-hours.

## The third billion: it passes

Build dd96336b and corpus seed 5821, on 108 servers of the same sizes as before. The drivers had 4 cores each, for 2. The load took 9 minutes, and the cluster 286 core-hours.
The build has two cures, which we measured apart only on one machine: [a jammed host is sent less](jams.md), and [a take-over moves almost no layers](spreading-layers.md).
Our guess was half right. The burst was real, at 351 MB for one small archive, but the second machine that jammed had no mirror of a lost node. We never found its trigger.

| Seed | Offered | Seconds | Good | p50, p99 ms | Late | Writes | Checked, wrong | Circumstance |
| --: | --: | --: | --: | --- | --: | --: | --- | --- |
| 501 | 2,000 | 600 | **99.81%** | 168, 484 | 63 | 99.96% | 1,181, 0 | Two random machines lost power at 480 s. The last two minutes had 2,002 good answers a second, and no second showed the loss |
| 502 | 4,000 | 30 | **99.01%** | 183, 566 | 116 | 99.92% | 372, 0 | Half a minute after those two were started again. One machine lost 56% of its time, and planned 38% of the refusals |
| 503 | 8,000 | 15 | 71.3% | 237, 603 | 78 | 77% | | Goodput was 5,689, the most that we saw. The median machine was 80% busy |
| 504 | 2,000 | 50 | 68.5% | 192, 742 | 5 | 61% | | A site was cut off from 5 s on. 64% were then good, where 67% of the clients were in the other two |

| | At 2,000 a second | At 4,000 |
| --- | --- | --- |
| Requests, and KB, a search | 48, 158 | 49, 150 |
| CPU of nodes and mirrors for a search with its writes | 35 ms | 29 ms |
| The busiest machine, and the median | 62% busy, with 24 lost to its host; 38% | 93%, with 56; 53% |
| A machine sends, Mbit/s in the median | 29 | 69 |
| Upkeep of a node and its mirror, KB/s | 128 | 200 |

In run 501 the p99 was 348 ms for `rare`, 374 for `subject`, 438 for `pan`, 447 for `area`, 485 for `prefix`, 539 for `sea`, about 560 for `place`, `known`, `pair` and `quote`, and 609 for `latest`.
Run 504 did far better than run 205, mostly because [every machine was up when it began](lost-site.md). One vanished at some time near its end.

This is one long run, on a day when the worst machine lost 27% of its time, where the worst of runs 203 and 206 lost 66 and 39%. Power was cut at 2,000 a second, and not at 4,000. We tried no rate between 4,000 and 8,000, so the true peak of goodput is unknown.

The check now passes the drivers' records down a tree, and scans a lost machine's share at the first driver.

## Ten billion: it does not pass

Build c4b95f95 and corpus seed 4101, on 171 servers with 522 cores, and three drivers. There were no mirrors. Archives of over 16 million records had one copy on 515 shelves, and the largest had 546 million.
The load ended within 17 minutes. A machine has 12 GiB of memory for about 14 GB of files, and the median one read 7 MiB/s from its disk. Only indexes and filters were warmed.

| Seed | Seconds at 2,000 | Good | p50, p99 ms | Writes | Checked, wrong | Circumstance |
| --: | --: | --: | --- | --: | --- | --- |
| 601 | 40 | 94.4% | 234, 644 | 99.97% | | All up. Two machines were 85% busy, and had 91% of the missing archives. The median was 48% busy |
| 602 | 600 | 82.1% | 239, 738 | 98.3% | 511, 0 | 95% for 70 s. Then a machine vanished, with all or part of nine archives, the largest among them |

In run 601 a search made 72 requests, moved 217 KB and took 71 ms of CPU. The p99 was 358 ms for `rare`, 522 for `subject`, 541 for `prefix`, and 688 to 734 for the other kinds.
Most refusals were `busy`, from two unshelved archives on those two machines. The one that we looked at used a quarter of a core, while the tunnel and the machine's own agent took 0.8 of its three.
So the limit is the slowest machine, and not the shelves' heads. Mirrors or a fourth core should cure it, and neither is shown. The cluster took 480 core-hours, of which about 150 were spent idle, by our own delays.

We tried mapping kept layers without read-ahead [on one machine](hundred-million.md). It showed no gain there, was not in this build, and was reverted.

## Sixty billion: not run

Six times this cluster is 1,026 machines and 3,130 cores, and we could have 1,000 and 2,048 at most. Packed onto 700 machines of two cores, the load would take 600 to 900 core-hours, and start, run and scan 450 more, against a budget of 1,000.
Left unshown: the rate, the filters' limit of 2 GiB, and an archive of 3 billion inside an alliance.

## Ten billion with mirrors: the question, written before the run

Do 2,000 searches a second stay good on slow disks, across three sites, while 2% of the machines lose power? And what does an alliance of over 256 machines meet that a smaller one does not?
[Fifty archives](true-density.md) had 97 to 99.5% good with one copy, and failed through single slow machines, which a mirror and a second copy should hide. They say nothing of 2,000 processes' upkeep on two cores, of distance beside cold reads, or of `tidebench hosts` among hundreds.
Sixty billion can be run once, and needs all three. We expect about 250 busy cores, and trials failed above half busy, so the run has about 700. Thirty-five minutes take about 430 core-hours.

## Ten billion with mirrors: it does not pass

Build ec556df5 and corpus seed 6421, on 333 servers of 2 cores, 9 of 4, and six drivers, in three sites 80, 140 and 200 ms apart. Disks had 3,000 operations and 125 MiB a second from the start. There were 2,000 members and 402 shelves, with two copies.
It took 490 core-hours. **The machines lost 15% of their time to their hosts on average, and some 55 to 67%.** Each figure is one run.

```sh
tidebench hosts ... --records 10000000000 --seed 6421 --mirrors --shelf-records 30000000 --shelf-copies 2 --busy-planners --load-limit 23m --warm-limit 2m \
  deal up load warm 70/field/500/90s 71/field/2000/1m 72/field/2000/50s 73/field/1000/2m check
```

### The load did not end

We stopped it after 1,380 s, when 26 archives lacked 0.78% of all records. The limit is 354 s, were every core to build both copies at its measured speed.

| Seconds until | Half | 90% | The last |
| --- | --: | --: | --: |
| Its share was built | 753 | 1,195 | Over 1,380 |
| Its archives were ready | 810 | 1,219 | Over 1,380 |

At 5 minutes the machines were 58% in programs, 22% in the kernel, 5% in the network, 4% idle, and lost 10%. At 15 minutes a quarter was idle, and at 20 a half.

- **The last had more work than they were dealt for.** A mirrored archive without shelves still goes through its node, which took over 13 minutes of CPU for 4 GB on one of these machines. The host's small archives wait behind it. An archive with no mirror takes finished segments, so sixty billion should not meet this.
- Four loads met a 503, since their mirror was away or had taken the lead. At least three of those were among the 26, so the loader seems to give up there.
- We restarted the drivers to raise the limit, and so lost their counts of the first 12 minutes. The report's CPU for a record is therefore too low, and is left out.
- Six or seven archives had no word filters after two more minutes. Shelves logged 41 times that a segment's file of entries was missing. We did not show that the two are connected.

### The searches

| Seed | A second | Seconds | Good | p50, p99 ms | Late | Writes | CPU ms, and reads, an ask | Programs, kernel, network, disk, idle, stolen % |
| --: | --: | --: | --: | --- | --: | --: | --- | --- |
| 70 | 500 | 90 | 93.7% | 320, 814 | 362 | 99.98% | 2.9, 5.7 | 10, 14, 3, 0, 58, 15 |
| 71 | 2,000 | 60 | **57.2%** | 340, 901 | 1,547 | | 1.6, 2.5 | 20, 22, 4, 0, 38, 15 |
| 72 | 2,000 | 50 | **56.7%** | 339, 894 | 1,181 | 91.5% | 1.5, 1.9 | 20, 22, 4, 0, 37, 16 |
| 73 | 1,000 | 120 | 86.5%, then 80.1% once seven machines had lost power | 338, 817 | 1,012 | 99.7% | 1.9, 1.8 | 13, 17, 4, 0, 50, 15 |

None of 2,372 checked answers was wrong. But 110 of them needed records that were never loaded, so the goodput is 2 to 7% below these shares. Nineteen machines were profiled in trial 72. The ten minutes were not run, since they could not have passed.
At 161 ms of CPU for a search with its writes, these cores' limit was 3,650 a second.

**The disks were not the limit,** at 350 to 850 reads a second. These were:

1. **A busy planner collapses.** The first node of each site gets a sixth of its searches, about 100 a second, on two cores that it shares with six other processes. The six busiest planned 42% of the bad answers.
   The one that we profiled completed 34 of 1,818 searches. It got half a core, and the tunnel as much again, for 13,700 packets a second in and 7,700 out. It found 537 archives eligible for a search, where the alliance's mean at low rates was 250, so we suppose that its manifests had gone stale. It also took three hosts for jammed, and cut its own uplink. All of that makes its searches dearer.
   A billion passed with an even spread over the planners, on machines of four cores.
2. **Proofs are most of the traffic:** 177 of 251 KB a search, in five or six replies. They all go to the planner.
3. **Repeats feed the load.** For 65 requests, a search sent 17 retries, 24 trials and 7 packets of parity. These links lose next to nothing by themselves, so we take it that stalls pass for losses.
4. **Wide searches have no time to spare.** Even at 500 a second only 49 to 71% of `known`, `pair`, `quote` and `place` were good, with medians of 640 to 704 ms. They ask 330 to 500 archives, after a round of proofs, so the slowest of some 250 machines sets their time, and a hedge to a mirror in another site comes too late. They are 9% of the mix, and made about half of the bad answers.
5. **A starved head is still asked.** Archive a0167, whose node's machine lost 55% of its time, was lacking most often at 500 and 1,000 a second, although it had a mirror.
6. **Two of the seven lost machines had both copies of some segments,** which cost 4,604 searches. An archive's shelves are all in one site.

### What follows for sixty billion

It cannot pass as things are, since it has the same planners and wider searches, and no mirrors. In the order of what each should gain:

- **A planner that is short of CPU should have an idle neighbour plan the search.** That leaves it one request and one reply, for 65 and 250 KB. A node on a thin line already hands wide searches to its mirror, but only to a near one, and here each was in another site. A real busy portal would also have more than two shared cores, which the layout should give it.
- It should keep up with gossip before it takes searches.
- Proofs need to be smaller, or fewer: at 2,000 a second they are 350 MB a second in all.
- Retries and trials need to tell a stall from a loss.
- Wide searches should ask at once what the proofs will not rule out, and so save a round.
- Machines that lose over a third of their time should be replaced before `deal`, or be dealt no head and no busy planner. `up` already showed five that lost 45 to 63%.

None of these was tried. All but the last can be, on one machine: `tidebench simulate` has slow machines and three sites.

## The largest archive alone: the question, written before the run

Do the tiers and folds of 3 billion records fit one head, and end within the 13 minutes that sixty billion have for their load? And what does an ask cost that goes to 100 shelves, with one copy?
No fold above 800 million records has been run since shelves make the tiers, and one machine holds a sixth of this archive. If it fails, the run of sixty billion is lost, at 25 times the price. About 35 machines for 25 minutes take 35 core-hours.

## The largest archive alone: it fits, its fold is late, and wide asks fill the disks

Build 683996af and corpus seed 7103: the true 3,276 million records on 110 shelves, with 55 small members, on 37 servers of 2 cores and a head of 8. There was one site, and disks had 3,000 operations a second. It took 38 core-hours, and each figure is one run.
Each machine had three shelves, as at sixty billion. But this archive got nearly all of the writes, where it will get an eighteenth.

```sh
tidebench hosts ... --nodes 56 --records 3330000000 --first 3275813907 --seed 7103 --shelf-records 30000000 --shelf-copies 1 \
  deal up load warm 70/field/500/90s 71/field/1000/1m 72/field/2000/1m check
```

**The load took 1,009 s, for a limit of 453.**

| Seconds until | Half | 90% | The last | Programs, kernel, network, disk, idle, stolen % |
| --- | --: | --: | --: | --- |
| Its share was built | 593 | 616 | 700 | 71, 8, 1, 2, 15, 3 |
| Its archives were ready | 598 | 622 | 1,009 | 70, 8, 1, 2, 15, 4 |

The last was the head. It checked its shelves' 11 tiers one after another on one of its eight cores, at 22 s each, while all else stood idle. It needed 5.4 GB of memory and 6 GB of disk, so it fits.
`warm` then ended after 6 s, although keepers had yet to fetch those 6 GB. The head sent 300 to 380 Mbit/s through the first two trials.

| A second | Good | Of the wide kinds | Their p50, ms | Late | Writes | Reads a search | Programs, kernel, network, disk, idle, stolen % |
| --: | --: | --: | --: | --: | --: | --: | --- |
| 500, from cold | 96.97% | 88 to 93% | 199 to 237 | 68 | 99.8% | 95 | 19, 16, 2, 1, 51, 11 in the first minute |
| 1,000 | 99.15% | 87 to 97% | 211 to 262 | 42 | 99.9% | 55 | 21, 15, 3, 1, 50, 11 |
| 2,000 | 92.87% | 34 to 58% | 529 to 685 | 27 | 85.3% | 38 | 28, 19, 3, 1, 38, 11 |

None of 1,747 checked answers was wrong, and the check took 200 s.

- **A wide ask of this archive takes 200 ms with no distance at all,** where `subject` takes 40. It waits for the slowest of 110 shelves, each with its own rounds of reads. At 2,000 a second the machines read 2,000 times a second on average, and some 2,800 or more.
- **The hosts' halts are short.** A real-time sleeper ran on each core for 100 s of the trials. The worst core lost half of its time, and woke over 5 ms late 983 times, over 20 ms 170 times, over 50 ms 21 times, and over 100 ms once. No other machine's halt reached 100 ms, and the median machine's longest was under 20.
  A model with long halts had matched the failure of ten billion, and had said that no planner could cure it. That was a wrong guess: late answers come from queues, on machines where every hand-off between threads pays a short halt.

## Twenty-five billion: the question, written before the run

Do the cures for ten billion hold on an alliance of the same shape as sixty billion: all 1,000 archives, no mirrors, one copy, three sites, busy planners, and as many records on each machine?
They were each measured in a model or on one machine, which has no tunnel, no capped disk and no host that takes its time. Sixty billion can be run once, so what would spoil it should show here first.
With half of the machines, 1,000 searches a second stand for its 2,000 at keepers and members, and 2,000 test the planners and each shelf. About 270 machines for 36 minutes take 330 core-hours.

## Twenty-five billion: the planners hold, and the disks and the fullest machines do not

Build 3c84cc13 and corpus seed 8317, on 243 servers of 2 cores, 9 of 4 and 3 of 8, with six drivers. Twelve more machines were left out at `deal`. There were 1,000 members and 731 shelves, in three sites, on disks of 3,000 operations a second.
It took 295 core-hours. Each figure is one run, and the changes since ten billion were not measured apart here. The machines lost 8% of their time to their hosts, where ten billion's lost 15.

```sh
tidebench hosts ... --records 25000000000 --seed 8317 --shelf-records 30000000 --shelf-copies 1 --busy-planners --spares 12 \
  deal up load warm 70/field/500/90s 71/field/1000/1m 72/field/2000/2m 73/holdout/1000/1m check
```

### The load

It took **983 s, for a limit of 461,** with no help from a person. A record took 14.1 µs in all, which evenly dealt is 648 s. `up` took 21 s, `warm` 23 and the check 143.

| Seconds until | Half | 90% | The last | Programs, kernel, network, disk, idle, stolen % |
| --- | --: | --: | --: | --- |
| Its share was built | 722 | 794 | 971 | 62, 14, 2, 2, 14, 6 |
| Its archives were ready | 749 | 827 | 983 | 60, 14, 2, 2, 16, 6 |

The last were two machines with 0.65 of the mean speed, and the heads that waited for their pieces. The largest head, of 46 shelves, had folded 111 s after its last piece. Every archive had its word filters, and keepers had all layers.
The disks held 3,677 GB of segments, 104 of tiers and 311 of kept layers. One machine came within 0.5 GB of being full.

### The searches

| Traffic | A second | Good | p50, p99 ms | Wide kinds: good, and p50 | Late | Writes | CPU ms, and reads, an ask | Reads a second on a machine | Programs, kernel, network, disk, idle, stolen % |
| --- | --: | --: | --- | --- | --: | --: | --- | --: | --- |
| `field`, from cold | 500 | **97.75%** | 249, 739 | 91 to 98%, 357 to 391 | 8 | 99.98% | 2.1, 8.0 | 1,188 | 10, 13, 3, 0, 65, 9 |
| | 1,000 | **95.57%** | 251, 741 | 77 to 86%, 391 to 470 | 6 | 99.97% | 1.5, 4.9 | 1,473 | 15, 16, 4, 0, 57, 8 |
| | 2,000 | **40.6%** | 353, 760 | 2 to 11%, 612 to 684, in both minutes | 101 | 98.2%, in both | 1.1, 3.7 | 2,665 | 27, 25, 5, 2, 33, 7 |
| Its second minute, with no cap on disks | 2,000 | 60.6% | 357, 753 | | 122 | | 1.1, 4.2 | 2,894 | 27, 24, 5, 0, 35, 8 |
| `holdout`, with no cap, straight after | 1,000 | **19.6%** | 449, 815 | | 334 | 96.7% | 1.5, 7.8 | 5,622 | 38, 28, 5, 0, 20, 9 |

None of 2,344 checked answers was wrong. Twelve machines were profiled during the first minute at 2,000. At 155 ms of CPU for a search with its writes, these cores' limit is 3,250 a second. At 353 reads a search, **the disks' limit is 2,170.**

What ten billion showed is much reduced at 500 and 1,000 a second. Wide searches take 380 ms, for 680. A search sends 0.5 retries, for 17, and 85 KB of proofs, for 177. The two runs differ in layout too, so this is no comparison in turns. What stands in the way now:

1. **Reads.** A shelf makes 500 to 800 a second at 2,000 searches, of four or five pages each, with a cache of a third of its files. The mean machine was at 89% of its cap, and the fullest wanted 5,100. A wide search needs every one of them.
2. **The fullest machines.** Two that had built fast were dealt six members and three shelves each. They were 3% idle, while the median was 33, and a third of the bad searches were blamed on them. A member costs 0.04 to 0.1 cores whatever its size.
3. **Lateness brings more work.** At 2,000, `rare` found 115 archives eligible, for 6, since proofs came late. `subject` asked 40, for 26.
4. **A machine that turns bad after `deal`.** At 1,000 a second one that lost 42% of its time was blamed for a third of the bad searches. With one copy nothing stands in for it.
5. **`holdout` costs two and a half times the CPU of `field` and four times the reads,** if its figures in an overload can be trusted. Its 224 requests a search are more than these machines carry at 1,000 a second.

### What follows for sixty billion

Its script works, and fits: about 17 minutes of load. It has half the members on a machine, so cause 2 should be much smaller. But a wide search calls as many shelves on each machine, so we expect the disks to be near their cap at 2,000 a second.
We expect `field` to be about 95% good at 1,000 a second, and to miss 99% at 2,000 by far unless the reads fall by a third. `holdout` will not pass at 2,000. So the trials should climb, and one should run with no cap.

## Sixty billion: the question, written before the run

What share of 2,000 searches a second is good at the full size, at what rate do these machines stop keeping up, and is it the disks that stop them?
The records take 10.7 TB, so no smaller cluster holds them. Twenty-five billion foretells about 95% at 1,000 a second, and a miss at 2,000 through reads. The trials climb, and part of one runs with no cap on the disks, to tell reads from the other causes.
It is also the first run on real machines of the new deal, and of the later changes to admission. By [the recipe](ready-for-sixty.md#the-recipe), 567 machines for 48 minutes take about 905 core-hours.

## Sixty billion: it runs, and a third of the target rate is good

**It misses.** Of 2,000 searches a second 14.7% were good in the first minute, and 46.6% in the third, with no cap on the disks. No rate passed, not even 250. The most good answers were 671 a second with the cap, and about 930 without it. None of 3,765 checked answers was wrong, but 45 needed records that were never loaded.

Build 09016a56 and corpus seed 9461. No more than 500 machines could be had, so there were 474 servers with 1,020 cores, for the recipe's 519 with 1,104, and six drivers. Eighteen more were left out at `deal`, for 42.
They had 1,000 members and 1,983 shelves, with one copy, in three sites, on disks of 3,000 operations a second. It took 936 core-hours. Each figure is one run.
These were poor machines: in `deal` 69 of the servers that were kept lost over a third of their time to their hosts, and in the trials the mean was 12 to 16%, where that of twenty-five billion was 8.
One driver lost 55%, and was replaced during the load. Another lost 35 to 52% in the trials.

```sh
tidebench hosts ... --records 60000000000 --seed 9461 --shelf-records 30000000 --shelf-copies 1 --busy-planners --spares 18 --load-limit 25m \
  deal up load warm 70/field/500/90s 71/field/1000/90s 72/field/2000/10m 73/holdout/2000/2m check
# three minutes into trial 72, with --replace:
  74/field/1000/60s 75/field/250/60s 76/holdout/250/40s 77/holdout/2000/40s check
```

### The load

It was **ended at 1,500 s, for a limit of 746.** A record took 17.2 µs in all, which evenly dealt is 1,012 s. `up` took 21 s, `warm` its whole 180, and the check 362.

| Seconds until | Half | 90% | The last | Programs, kernel, network, disk, idle, stolen % |
| --- | --: | --: | --: | --- |
| Its share was built | 1,185 | 1,301 | over 1,500 | 59, 13, 2, 1, 16, 8 |
| Its archives were ready | 1,230 | 1,363 | over 1,500 | 57, 13, 2, 1, 18, 8 |

**At most 0.2% of the records were never loaded,** in five archives that hold 0.9%: 99.8% were in at 1,367 s. The last four builders had 0.64 to 0.91 of the mean speed and 0.85 to 1.17 of the mean work, lost 8 to 25% of their time, and were hardly ever idle.
Two of those archives had no word filters when the first trial began, since a fold waits four minutes for a missing piece. It was our mistake to let the limit stand. A second load would have begun those five again, and the machines' time did not allow it.
The largest head, of 110 shelves, had folded at 716 s, in 7 GB of memory. The disks held 8,806 GB of segments, 177 of tiers, 532 of kept layers and 50 of other files, and their peaks were 1.05 times that. One came within 0.3 GB of being full.

### The searches

In the order in which they ran. Good is the share that was complete and in time. Goodput also takes off the checked share that needed a record of the unfinished load, which was up to 4%.

| Traffic | A second, for | Good | Goodput | p50, p99 ms | Wide kinds good | Late | Writes | CPU ms, and reads, an ask | Reads a second on a machine | Programs, kernel, network, disk, idle, stolen % |
| --- | --- | --: | --: | --- | --- | --: | --: | --- | --: | --- |
| `field`, from cold | 500, 90 s | **76.7%** | 378 | 321, 754 | 2 to 12% | 19 | 99.95% | 3.4, 12.2 at the end | 1,200 at the end | 10, 14, 3, 1, 56, 15 |
| | 1,000, 90 s | **67.5%** | 671 | 380, 774 | 1 to 7% | 206 | 99.7% | 2.6, 9.2 | 1,950 | 18, 19, 4, 1, 43, 15 |
| | 2,000, minute 1 | **14.7%** | 293 | 340, 766 | 0 to 2%, in all three | 443 | 85%, in all three | 1.9, 5.9 | 2,426 | 26, 24, 5, 3, 29, 13 |
| The cap lifted 24 s into it | minute 2 | 37.5% | 750 | 395, 810 | | 702 | | 1.9, 7.9 | 3,351 | 29, 25, 5, 1, 27, 13 |
| No cap | minute 3 | 46.6% | 930 | 447, 819 | | 742 | | 1.9, 9.3 | 3,655 | 28, 25, 5, 1, 29, 12 |
| No cap | 1,000, 60 s | 76.4% | 761 | 327, 760 | 1 to 20% | 125 | 99.8% | 2.5, 10.0 | 2,046 | 17, 18, 4, 0, 46, 14 |
| Capped again | 250, 60 s | **93.7%** | 224 | 271, 743 | 55 to 75% | 11 | 99.99% | 4.0, 10.6 | 531 | 6, 11, 3, 0, 67, 13 |
| `holdout` | 250, 40 s | **58.3%** | 143 | 507, 782 | | 24 | 99.9% | 4.8, 18.2 | 1,913 | 16, 16, 3, 1, 50, 14 |
| | 2,000, 40 s | **2.2%** | 43 | 117, 671 | | 203 | 85% | 2.9, 7.9 | 2,452 | 32, 24, 4, 2, 25, 12 |

The trial at 2,000 was broken off after three minutes of its ten, to pay for the trials after it. Its goodput by the minute is the rate times the good share. Over all three minutes 32.4% were good. The check was of 168 of its answers.

**The limits.** A search of `field` takes about 950 reads, so these disks allow **1,500 a second** if they are evenly used. Its 400 to 420 ms of CPU at 1,000 a second allow 2,100 to 2,200. At 2,000 it took 758 reads and 297 ms, but most were then cut short. For `holdout` it is 3,600 reads and **390 a second**. So no tuning of admission reaches 2,000 on these machines.

### What stands in the way

1. **Reads.** 2,000 searches need 4,000 reads a second of the mean disk. The good answers at that rate tripled once the cap was lifted, though the caches were also still filling. At 1,000 they rose only from 67 to 76%.
   Reads grow with the records, from 353 a search at twenty-five billion, since a wide search asks 500 to 750 archives, and each of those its shelves.
2. **A wide search needs nearly every machine, and one copy has no stand-in.** At 250 a second, where machines are two thirds idle, 812 of 948 bad searches lacked three archives or fewer.
   One machine, which lost half of its time, was blamed for 559 of them. Only 454 were of wide kinds, and the other kinds missed too, at 96.4% good.
   Wide kinds are 9% of `field`, so 99% good needs the slowest of 474 machines to be in time nine times in ten. The blamed ones mostly lost 30 to 60% of their time, or had a slow disk.
   With no cap, a read took about 0.6 ms on the median machine, and 10 to 54 ms on nine. One took 98 ms for a read, with no shortage of memory, and had been blamed for a fifth of the first trial's bad searches.
3. **The busiest planner's machine turned bad.** It lost 19% in `deal` and 35 to 54% in all trials but the last. At 1,000 a second with no cap, 68% of its searches were bad, against 20% at the next two.
4. **Little time is left for a slow machine.** Even at 250 a second, wide kinds take 480 to 640 ms at the median, for 380 at twenty-five billion.
5. **Late replies** are now divided. Of 2,475, 1,457 were late on the way, most of all from the busiest planners, whose machines resent up to 0.5% of their packets. 870 were held by a planner, and those named most often mostly ran on machines that lost a quarter to two thirds of their time.
   The driver sent 146 late. So "none late" is missed. We proved neither that lost packets cause the first kind, nor that stolen time causes the second.

**Wrong guesses.** We foretold 95% at 1,000 a second, and 3,200 reads on the median machine at 2,000. We had scaled the machines' mean, and not their worst, of which a larger and busier pool has more. The fewer, fuller disks explain only a tenth of the reads.
We also foretold 13.5 µs for a record. The median core took 13.0 for the build alone.

**What we would do next.** Give shelves their default of two copies, so that a head can ask the other when one is slow; that nearly doubles the 9.6 TB on disk, and with twice the machines it halves each one's reads. It leaves the heads and the members without shelves, which need mirrors.
Then cut the hits that miss the page. In [the model](near-lists.md#at-25-billion-what-to-do-next) hits are two thirds of the reads, and asks for three hits save a third. Neither has been run at this size.

**A fault of the benchmark.** The driver that ended the broken-off trial had just been restarted, and took 62 machines that it had yet to hear for lost. Its report set 213,391 searches apart for that, and gave 83% for the rest, which means nothing. None was lost, and the shares above count all searches. A machine that was never heard no longer counts as silent.
