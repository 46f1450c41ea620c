# Joint starts

**The question for a machine of 32 cores and 64 GiB:** are 1,000 loaded nodes ready within 90 s of a joint kill or stop, with clients waiting, tuned and untuned? And what does the return of a tenth cost the rest? Eight cores cannot hold them.

## The design

[The jam](bugs/joint-start-jammed.md) needs a bound on handshakes. But a slow handshake may mean a paused or distant peer, which should hold up nobody, or a starved machine, which should hold up everybody. Its own duration cannot tell which. The lateness of the process's timers can.

| Option | Outcome |
| --- | --- |
| A fixed, small number of handshakes | Not built. With round trips of 200 ms, four at a time need 150 s for 1,000 links, and a few paused peers stop them all |
| A bound from the durations of finished handshakes, as the warmer has | Not built. In a jam none finishes |
| Gates that narrow as timers come late | 200 nodes on one core were ready after 213 s. But about 6% of the links still timed out, and up to 17% were relayed for a while: a node with a 200th of a core needs seconds for each step |
| Those, and timeouts that do not count the lateness | Chosen. With a narrower gate for dials, the 200 were ready after 167 s, and under 1% were relayed. On four cores their start took 117 s of CPU, for 255 |

It lives in package `peer`, so the simulation neither runs it nor is changed by it.

## The runs

One virtual machine had 1,000 nodes with 2 million `field` records, and a client that sent 50 searches a second throughout. Each row is one run of `experiments/crowd/restarts.py`. Times count from the start of `cluster up`.

| Dials at once, times the lateness | Restart | All seen ready, s | `cluster up` ended, s |
| --- | --- | --: | --: |
| **200 ms, as chosen** | After SIGKILL; after SIGTERM | 40; 36 | 51; 48 |
| | The same, untuned | 79; 76 | 90; 84 |
| 800 ms | After SIGKILL; after SIGTERM | 42; 46 | 56; 57 |
| | The same, untuned | **113;** 90 | 119; 96 |
| 80 ms | After SIGKILL, untuned | 87 | 96 |
| 800 ms, and dials for upkeep pass those for searches | After SIGKILL, untuned | **110** | 116 |
| 200 ms, and the same | After SIGKILL, untuned | 88 | 95 |
| 800 ms, and each launcher starts 32 nodes at once | After SIGKILL; the same, untuned | **95; out of memory** at 113 | 98 |

- The rows of 800 ms alone are from before any writes but the load. The last row followed a run that was killed while a tenth returned, which may be part of its cost. The rows of 200 and 80 ms had a build that read the budget from its environment.
- **Two wrong guesses.** Witnesses' dials seemed to wait behind those of searches, and an untuned launcher, which takes 30 s to start all, seemed to be the bottleneck. Neither cure helped. `experiments/crowd` has both patches.
- Late in a slow start, handshakes took 14% of the CPU, gossip 19% and the witnesses' ticks 11%. Fewer handshakes at once seem to let nodes get their leases before others give up on them.
- **Memory is the limit now.** Each node aimed at 42 MiB, and had no huge pages for its heap. After a restart 4 to 13 GiB were free. Then 800 searches a second were all good, with none of 193 wrong, and left 1.7 GiB.

## The return of a tenth

A hundred were killed, and started again after 45 s, under 50 writes and 50 searches that nobody matches a second. The budget was 800 ms, and launchers started 32 at once.

| | Complete searches | Writes acknowledged |
| --- | --: | --: |
| The last 12 s measured of the absence | 0 of 592 (K387) | 583 of 591 |
| Up to 9 s after the start | 150 of 618 | 608 of 621 |
| The next 30 s | All 1,481 | All 1,480 |

All were ready after 12 s. Writes were 97.9% at first, for a target of 99%, and 98.6% during the absence. As the absence had spoiled every search, this run cannot show whether a return spoils others. An earlier run, after the 800 searches a second, ran out of memory at the return.

## What the gates cost a throttled node

A reviewer ran a node for 20 ms at a time, with stands of 80 or 130 ms (`bugs/gate_of_a_throttled_node.py`). Each row has three restarts.

| Seconds until linked | 0.6.0 | With these gates |
| --- | --: | --: |
| It restarts while 12 of 15 others are paused | 0.2 to 0.3 | 0.3 to 2.7 |
| The same, with 40 of 43 | 0.2 | 2.1 to 3.8 |
| A member behind NAT restarts, under 150 idle connections a second | Not run | 5.6 to 7.5 |
| The same, with 400 | 0.1 | **Not within 20** |

Without the stands, the first and last rows took 0.1 s. So did the last for a member with an address, in two restarts of three, since the node can dial it.

A place lasts 50 naps, which is then about a second, so the acceptor passes about 128 idle connections a second. Its backlog grows to `staleAfter`, and members' connections are dropped with the rest. This is open. An untried cure is to take a place only once a connection's first bytes have come.
