# Mirrors on separate machines

**Status: current in part.** The filling of a mirror stands. With the [register](register.md), a pair takes writes while one machine is down.

[Mirrors that answer](answering-mirrors.md) were measured on one machine, through a proxy and in the simulation. Real machines and real TCP showed several things that those could not.
The machines are virtual, with 8 cores, and differ in speed by up to a half. Their traffic goes through tunnels, which lose packets when they are full.

## Filling a mirror 80 ms away

The node had 100 million records (19.5 GB), and took 1,000 records a second throughout. Every one was acknowledged in every run. The mirror had 4 cores.
Plain TCP from a script carried 27 to 34 MB/s on one connection, 90 to 108 on eight and 106 to 123 on sixteen.

| change, each on top of the last | node's cache | MB/s |
| --- | --- | --- |
| 1a33730: one connection. The proxy had given 118 of 125 | warm | 35 |
| Eight more connections, which take pieces in fixed turns | warm | 75 |
| Each file is synced and checked while the next arrives | cold | 75 |
| Sixteen connections, and a window of 64 MiB | cold | 79 |
| Numbered pieces go to whichever connection is free, and the kernel queues only 128 KiB on each | cold | **103**, and 111 after the first 25 s |

We guessed that the pause after each file was the gap, since a file took 10.7 s and the link needed 7.5. It gained nothing by itself, and was not taken out again to see what it gains now.
`ss` showed the real cause: some connections had megabytes queued behind lost packets while the others stood idle. The last run took 190 s, and 3.6 s more for the writes made meanwhile.
These runs used the changes on top of 1a33730, whose segments the store had.

Raising `tcp_wmem` would also work, but needs root on both machines. A test with a link of 1 MB/s that breaks every 2 MB showed that a slow link should have no lanes: it would lose a piece in each at every break.
So they open only once a link has carried 4 MiB in a second.

## Writes that are refused

With 2% of the mirrors down, 315 of 15,904 writes were refused, which is 2%. While a mirror is down the design allows nothing else, short of an operator's drop. But two waits after its return were ours.

| | before | now |
| --- | --- | --- |
| From a mirror's start to the next acknowledged write, five tries after 4 to 9 s down | 0.3 to 2.5 s, since the node redialled every 3 s | 0.06 to 0.45 s |
| A cold start of a node with a mirror and 100 million records | 57 s | 3 s |

Each start of either machine had read every byte, so that damage could not spread. But a copy is checked where it arrives, and readers and the scrub find the rest. A start now reads a store
of over 256 MiB only after damage was found. Our first version also suspected a store after any copy that was cut short, and spoiled three of our own runs with its slow starts.

## A bulk load

On one machine, a load of 2,000 records a request and four in flight ran at 125,000 records a second with a mirror and 154,000 without (twice each). With the machine busier it was 63 to 78%.
The node's CPU is the same. Each request waits 12.5 ms more, of which the mirror takes 7.4: 4.3 to write and sync the segment, 1.9 to find the records that it replaces, and 0.9 for its log.
The loader keeps four in flight, so that wait is the whole loss. Through a proxy of 80 ms it gives 52,000 a second with four, and 91,000 with sixteen.
The mirror stores one batch at a time, which would cap it near 270,000. We left that. A run on two machines was cut off by too short a limit, and gave no figure.

## A full mirror

The node's reserve is not enough by itself. A record that the node has logged and the mirror cannot store holds up every delete behind it. So the mirror reports its room with each reply,
an idle node asks once a second, and the node refuses records before it logs them. Asking before each write would close the last second's gap, and cost a round trip.

## A storm

Two planners in three have the same nearer machine. Counting its queue more heavily had made planners swing. A queue is also zero until it is too late, so replies now carry the machine's asks a second, which moves smoothly.
Above 50 a second, three searches in a hundred go to the other machine for each hundredth by which the share exceeds a half. That settles at 5/9. One draw serves a whole search, so few searches bear all the longer trips.

| three sites, 400 searches a second | busiest machine | p50, p99 |
| --- | --- | --- |
| simulated, 60 archives, before | 66% | 89, 233 ms |
| the same, after | 56% | 94, 285 ms |
| real, 200 archives, after | 55% of 11,743 | 87, 354 ms |

At 100 searches a second no machine was that hot, and the busiest took 65 to 67%, of 38 asks a second. Splitting evenly at all times would make most searches wait for the farthest site.

## Behind NAT

We put two nodes behind two masquerading routers, in network namespaces, and six in the open, and followed the docs. Both joined, wrote and were found from the open nodes. Neither could search the other until that had a mirror,
and `status`, `/network` and the map named it. Reading the code for what a small, busy alliance cannot show found two faults.

- An idle link had no traffic. Once a router forgot it, or its other end lost power, only the member that could not dial knew. Dialled links now have TCP's keep-alive. We saw the timers, and did not wait for a router to forget.
- A witness was replaced only if it was silent, and one behind another router is heard by gossip. It is now replaced after a minute out of reach.

A node whose first six witnesses include three that it cannot reach still cannot start, until a steward draws new ones.

## 2% down

`bench/sites.sh`, in three sites 80, 140 and 200 ms apart, with each mirror in the site after its node's. No seed had been used before.

200 archives with 2 million records, all mirrored, on three machines (3eca960). Each draw stops four nodes and four mirrors, and has about 4,500 searches. None of 5,403 checked answers was wrong.

| | complete | p50 | p99 | writes refused for a mirror |
| --- | --- | --- | --- | --- |
| no fault, twice | 100% | 82, 83 | 287, 293 | 0 |
| killed, three draws | 100% | 82 to 83 | 349, 348, 348 | 35, 119, 77 |
| paused, three draws | 100% | 82 to 83 | 321, 354, 369 | 41, 12, 31 |

1,000 archives with 10 million records, on six machines (97f4411). They ran first with no mirrors, and then with the largest tenth mirrored, with the same searches and the same 20 nodes down.
The second run also lost two mirrors in each draw. None of 6,012 checked answers was wrong.

| complete | no fault | killed | paused | killed | paused | mean of the draws |
| --- | --- | --- | --- | --- | --- | --- |
| no mirrors | 97.2% | 87.3% | 87.6% | 86.3% | 87.7% | 87.2% |
| the largest tenth | 96.0% | 92.3% | 90.5% | 87.8% | 88.6% | 89.8% |

We expected more, since the simulation had given 89 and 96% at 200 archives. Only about two of the twenty nodes in a draw have a mirror.
Each step with no fault came a minute after a load or a restart, and the nodes used 25 to 28 cores in it against 20 later. Its links were [probably not all made](bugs/cold-links.md), so the draws may hold a loss of the same kind.
It had 1,705 hedges in 101,657 asks. A write's p50 rose from 260-315 ms to 370-445, since the largest archives take most of the writes.
