# A thousand processes on one kernel

**Status: current.**

Each node wakes about 75 times a second and runs for a quarter of a millisecond. In between, 30 others have used its core.
So the profile is flat, with no function of ours over 3%, and the cost is cache misses and wake-ups. Little of this shows on
separate machines, but it decides the figures on one.

## Measuring a few percent on a noisy machine

Two runs of one build differed by up to 20%, so we first dismissed two real gains as noise. What worked was to run both builds
at once. Sort the nodes by the CPU that they use, leave out the busiest 20, give every other one the change, and compare the
halves' CPU time. With no change, the ratio was 0.998, 1.006 and, after restarting one half, 1.026.

That cannot measure a change to scheduling, whose effect falls on the neighbours. Those we switched on and off in the running
processes, every 13 s.

All runs below have 1,000 nodes and 100 million records. The later ones had 20 cores of a machine whose other 12 were busy.

## What was tried

| change | effect |
| --- | --- |
| A session for each node | Linux shares CPU between sessions first, so under load the driver got 0.07 cores and sent 40 s late. |
| One session for all | Each node weighed so little that the kernel stopped balancing: 800 runnable threads beside 15% idle cores. |
| **48 nodes a session** | No idle cores at saturation, and the driver under 50 ms late. |
| **2 ms of timer slack** | Go's monitor thread naps 20 µs at a time while its process waits for a CPU. At 1,500 a second without writes: 21.1 cores and p99 237 ms before, 17.7 and 66 ms after. |
| **Huge pages for code** | The changed half went from 1.026 of the other to 0.965 and 0.978. |
| **Huge pages for the heap too** | On to 0.901 and 0.909, with 70% of the heap converted. An unpaired run had shown nothing. |
| **`SCHED_BATCH`** | See below. An unpaired run had shown nothing. |
| `SCHED_BATCH` with 12 ms slices | No better than without. |
| Profile-guided optimisation | 1.022 and 1.019: no gain, for 120 s more CPU in a cold build. Inlining does not mend a cache miss. |
| **Only small filters beyond a node's own share** | While the largest archives loaded first, every member fetched their filters: 27 MB each and a third of the CPU. |

**Huge pages** help because a process that wakes has lost its address translations, and in a virtual machine each costs a walk of two
page tables that are cold as well. Converting running heaps took 20 ms a page once the page cache had filled memory, so a node asks
before its heap grows. At first the last 1.5 MB of code, which is mostly ours, stayed in small pages; [see below](#a-second-look-with-field).

**`SCHED_BATCH`** stops a woken process from preempting the one that woke it. Without it, a planner that sends 1,000 asks is
interrupted by its own recipients: 19 forced switches a second in each process, against 3. At 1,400 searches a second, in turn:

| | cores | p99 ms |
| --- | --- | --- |
| Ordinary | 16.3, 17.1, 17.1 | 104, 112, 118 |
| `SCHED_BATCH` | 15.7, 16.2, 16.3 | 77, 81, 81 |

It also lets messages gather while a process waits its turn, so a search gets cheaper as load rises: 11.4, 10.4 and 9.6 ms of CPU
at 1,500, 1,700 and 1,900 a second.

Not built: delaying each wake-up on purpose, which buys the same batching at any load but only adds latency where a node has a machine
to itself; and TLS for the handshake alone, worth about 3% and a home-made record layer.

None of this helps a node that has a machine to itself, so only a cluster's launcher switches it on: sessions, timer slack, `SCHED_BATCH`, huge pages and borrowed threads.
`TIDEWATER_TUNING=off` gives the rate without them. It leaves `GOMAXPROCS`, `GOGC` and the memory target, which size the nodes to fit the machine.

## A second look, with `field`

At 1a33730 the profile was still flat. Taking in one version of a manifest cost 27 µs, and an ask about 180, nearly all of it waiting for memory.
Each row compares the halves of one running alliance, on a machine with other work. The halves differ by up to 6% with no change, so each was compared with its own control.

| change | nodes | CPU of the changed half | kept |
| --- | --: | --- | --- |
| **Huge pages for the last of the code**, and for the first 4 MB of the heap | 200 | 3% less, with the halves both ways round | Yes |
| **A beat no longer reads its manifest** to learn whether it is an addendum | 1,000 | By the profile, an eighth less when idle and 1% under load | Yes |
| **16 MiB of room** for a heap that is at its target | 1,000 | See below | Yes |
| **A keeper holds the digests of small layers' pages**, and no longer hashes three siblings for each proof | 1,000 | Proving took a third less, which is 2% of all CPU, and collecting 0.5% more. The halves differed by only 0.4% | Yes |
| Prefetching a frame's origins and manifests, and more room for parts that grow (`experiments/prefetch/gossip.patch`, on 1a33730) | 1,000 | Within 2% either way. The misses moved into the prefetches | No |
| Pinning each node to one core, or to four | 1,000 | 3% more, and 1% less | No |
| Making the heap's pages huge again every few seconds | 200; 1,000 | 1.4% and 2% less, for up to 20 MiB a node | No |
| `GOGC=off`, so that only the memory target starts a collection | 1,000 | 9% more | No |

The linker puts our packages after the libraries, so the planner, gossip and the links were exactly the code that shared a huge page with the constants. A tuned node now marks
that page's constants as code. A linker flag would align them instead, but the program must come from a plain `go build`.

**Wrong guess: a heap that is always at its target would be steady, and so keep its huge pages.** Go gives pages back whenever its goal falls by a tenth, and each time splits a huge page for good.
But at the target it gives back more, and gaps between objects take the room that garbage should have. That half spent 10.9% of its CPU collecting, against 5.4%.
Nodes with 100 million records between them are at the target anyway, the busiest most of all. So a heap may now always grow by 16 MiB. We did not measure that by itself.

## Where the CPU goes

At 2,000 searches a second with their writes, about 20 cores, by a system-wide profile of f430845. The last column is release 0.1.0's at 1,300 a second,
on 22.6 cores, grouped more roughly.

| | share | 0.1.0 |
| --- | --: | --: |
| Sending, receiving and decrypting asks and replies | 31% | 26% |
| Go's scheduler and polling | 14% | 11% |
| Gossip and kept filters | 14% | 26% |
| Searching indexes and reading records | 13% | 15% |
| Planning, merging, and making and checking proofs | 9% | 12% |
| Writes, HTTP, the owner's queue, garbage collection and the rest | 19% | 10% |

Nearly half is now the cost of a message, whatever it says. Half of the asks come from the 5% of searches that take in a sea or the world, and
nine in ten of those find a match. So the next large gain is a cheaper message, not better elimination.

## Memory

The mean process had 62 MiB, but the largest archives passed 100. It was no leak. In an overload a small node has about 30 MB live, of which manifests are 14.
The largest has 40 to 48, with writes in progress, a buffer being indexed and 200 idle client connections. Stacks, the runtime's tables and the gaps between objects add 21 to 27.
The rest was the collector's headroom, up to as much again as is live, and pages that a merge had freed and the runtime had not yet returned.

A lower `GOGC` would cost all 1,000 processes CPU for the sake of ten. A fixed `GOMEMLIMIT` would leave the collector running without pause in a load that outgrew it. Neither was run.
So `--memory-mib` sets Go's limit anew after each collection: the target, or what leaves a sixth of the live heap free if that is more. A crowd's target is 76 MiB.

The most that any process held, read each second in the [alternating runs](overload.md#cheapest-first):

| | before | after |
| --- | --- | --- |
| At 1,700 and 2,200 searches a second | 92, 104, 94 MiB | 70, 70, 70 |
| At 6,000 | 100, 105, 117 | 73, 73, 72 |

Its cost in CPU was not measured apart. Collection was 4.4% of all CPU before and 4.0% after, in one profile each. It is a target and no cap: with writes that never gave way, the most was 85.
We did not load 1,000 nodes under it. Into 50, whose heaps are smaller, 5 million records took 26.6, 26.0 and 25.2 s with a target of 46 MiB, and 26.6, 26.5 and 24.9 s with none.
One node took a million records in 34 s of CPU with 76 MiB and 37 s with no target. Three bulks of 64 MiB then cost it 28 s against 23, and left it with 187 MiB against 334 (one run each, on a shared machine).

## What ends the climb

The kernel shares CPU equally between threads. Just past the limit, the median node waited 30 times as long as it ran. The busiest
needs ten times the median's CPU, and cannot get it even with three threads. It is in most searches, so they time out while most
nodes are still well. A planner with 1,000 asks to send starves in the same way, and was up to 1.5 s late.

## A slower hour

We measured da132c0 on a new corpus (seed 7718204). Loading took 423 s on 18 cores, against 358 s for 87f09f0 with another seed; a pair of loads at 30 million records went the other way.
Ten minutes at 2,000 a second took 20.3 cores, as f430845 had. Minutes later the same rate took 23 to 24, with a p50 of 8 to 12 ms in place of 3, and the kernel counted up to two cores as stolen.
A storm at 2,000 a second had passed at f430845, on 26 cores. Now it failed.

We suspected the memory target and the new admission, and ran the same nodes without both. Each line is a start of its own, in this order:

| | cores for the standard 2,000 | good in a storm at 2,000 |
| --- | --- | --- |
| da132c0, after 17 minutes of load | 24.0 | 59%, 51% |
| With the planner of b86b5eb and no memory target | 24.1 | 86%, 92% |
| da132c0 | 24.1 | 86%, 81% |

So the cost of a search did not come from them, nor from anything that a restart clears, and the profile had the same shape but for the 3% that [checks for damage](late-damage.md).
We take the rest for the host. The storm may still be worse under the new admission: four runs against two do not settle it. 87f09f0 cannot read these segments, so it was not among them.

Our first two overloads, at 10,800 a second, measured only the driver. Its two cores were full, it sent seconds late, and 8 and 153 answers a second were good.
With five cores for it and 27 for the nodes, 9,000 a second gave 4,266 and 4,278. On those 27 cores, 3,400 a second failed with 3,042 good.

## Fifty nodes on two cores

A million records, with the driver on the same cores. Each pair of runs had one corpus, and all six ran at once on an otherwise idle machine.

| | 87f09f0 | da132c0 |
| --- | --- | --- |
| Records loaded for each CPU second | 22,784, 23,370, 21,758 | 20,986, 20,794, 20,833 |
| µs of CPU a search, at 500 a second | 1,985, 1,939, 2,153 | 2,166, 1,997, 2,240 |
| Good at 800 a second | 99.8%, 100%, 100% | 99.8%, 98.3%, 99.5% |

So a search costs about 5% more, and a load 8%. That fits the [checks for damage](late-damage.md), the [shorter bodies](disk.md) and pledging during loads, though we did not take them apart.
Three more runs of da132c0, with the rest of the machine full, passed 500 and gave 99.6, 94.7 and 97.3% at 800.
