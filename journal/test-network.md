# A test network with Internet links

**Status: current.**

**The problem.** Members are offices and ships, and every figure so far was from one machine or from data centres. Trial models said that 15% of the
answers would be good on thin lines, but they had copies of the link logic, no writes, no handshakes and no CPU. The next transport, relays and planner
need a yardstick that runs their real code at 1,000 archives and 100 million records, repeats exactly, and is known to agree with real kernels.

**The answer** is one profile (`testing/links`) under two networks: `netsim`, in virtual time, and `emulator`, for real processes. Both hand each packet to the
same `Line` and `Router`, so a difference between them can only be in the kernel, the CPU or the shell. [The manual](../docs/tidebench.md#internet-links) says how to use them.

## The profile

The regions' round trips are Azure's published medians, times a detour of 1.0 to 1.3 for each pair. The office line is Ookla's world median. The shares of the classes, the other lines,
and who is behind NAT are a model's judgement. A test holds the outcome to p50 210, p90 350, p99 870 ms and 46% that cannot be dialled. These choices are new:

| Choice | Why |
| --- | --- |
| Half of every line's loss comes in bursts of 10 ms | Parity and second copies leave back to back, so independent loss flatters them. `thin` keeps independent loss, as in the models that its target came from. |
| Bursts and handovers are a function of the seed and the time | The emulator and the simulation then lose packets at the same moments, whatever was sent. |
| Mappings end after 30 s for TCP too | The profile says so. Most routers keep TCP for longer, which `nat-idle=5m` tries. Today's keep-alive of a minute loses such links. |
| 16% of NATs are symmetric | A hole can then be punched for 70% of the pairs, which is the published rate. |
| A mirror can always be dialled | The models closed a tenth of them. Nobody would choose such a machine, and the mirror's own link has no relay. |
| A geostationary member keeps its line, and always has a mirror | The models moved the whole member ashore, which `ashore` does. But its gossip, and its duties as witness and keeper, are part of the problem. |
| `fast=30` takes the largest archives, not the busiest | The emulator must know them before any search has run. |

## Making 100 million records fit

| Option | Cost | Verdict |
| --- | --- | --- |
| Whole stores | About 20 GB of segments, twice with mirrors (estimate) | Too large for a machine of 24 GB |
| Replies made up from the oracle's scan, as in `requests` | Small | It copies the owner's side, which compression and hints will change. It has no writes, holds or mirrors. |
| **Real stores with only the records that the searches can return, and summaries of the rest** | 1.05 million records for 6,000 searches. 35 CPU minutes once, and 7.6 GB of disk | Chosen. One hook, `core.Config.Published`. |

The oracle judges against the stored records and all writes, so the check is exact. The stored records are each archive's true page, so replies have their true size.
Counts are too small, and an ask's CPU has to be a formula of the archive's size. A delete of a record that is not stored changes nothing.

Two more things would not fit. The keepers' layers are about 31 MB for each of 1,000, so during the set-up keepers borrow the owner's own copy (`keeper.SetStock`); later ones are fetched.
And 1,000 views would each hold 1,000 manifests, so a head is verified and assembled once (`versions`). That memory is keyed by the earlier head and the delta, since a member that lacks the base must still fail.

## Running in parallel, and repeating

No packet crosses `profile` in under 12 ms, or `thin` in under 5. So within a window of that length no machine depends on another, and `lockstep` runs each one's events by itself.
Each machine has its own random numbers, and ties go by sender and count, so the order of the threads does not matter. A test compares the whole report on one core and on four.
At 1,000 members four cores were 93% busy. The old `sim` has one queue and one random source, and its judge reads all nodes at any moment, so it stays as it is and drives `netsim` from that queue.

I guessed that a run would take 10 CPU minutes, and it took 23. The profile is flat, and mostly cache misses over 1,000 members' state: gossip about 20%, the garbage collector about 17, TCP about 20, owners 9 and planners 7.
The set-up is a quarter of it, since every member pulls every manifest. Most of the rest is today's collapse itself, with 4 million packets a second, so a better planner will also make the runs shorter.

TCP numbers its segments and passes pointers to whole TLS records, so no byte is copied on the way, and a record is read only once all of it has come.
It has no receive window: a full buffer drops segments, which stops a sender in the same way. The datagram cipher only names its stream.

## Does it agree with real nodes?

`bench/links.sh`, one run of 40 to 60 s each, with five records written a search. The real nodes shared four cores, and the emulator was late by 0.1 to 1.2 ms a packet. No checked answer was wrong.
Each cell is simulated / real.

| World; nodes, searches a second | Good % | p50 ms | Requests | KB a search | Writes acknowledged, % | A node's KB/s | Dropped, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `thin`; 100, 50 | 97.3 / 96.7 | 194 / 195 | 5.2 / 6.1 | | 100 / 100 | 49 / 52 | 2.9 / 3.2 |
| `thin,cut=4`; 100, 50 | 66.3 / 63.9 | 252 / 260 | 6.6 / 7.8 | | 79 / 80 | 63 / 65 | 10.7 / 10.3 |
| `profile,open,ashore`; 100, 50 | 94.1 / 95.2 | 264 / 281 | 6.6 / 7.3 | | 100 / 99.6 | 47 / 53 | 0 / 0.2 |
| `profile,ashore`, with its NAT; 100, 50 | 0 / 0 | 377 / 411 | 30 / 37 | | 94 / 80 | 48 / 62 | 0 / 0 |
| `profile,open,ashore`, mirrored; 40, 50 | 97.3 / 97.3 | 141 / 169 | 2.9 / 3.2 | 16.5 / 23.1 | 100 / 100 | | |
| `thin,cut=2`; 40, 30 | 97.2 / 97.1, and 96.8 for 0.3.0 | 132 / 140 | 2.6 / 3.0 | 13.3 / 25.7 | 100 / 98.8 | 38 / 45 | 3.9 / 4.1 |
| The same, **with the same searches** | 91.6 / 94.0 | 146 / 148 | 3.0 / 3.0 | 19.7 / 19.8 | 93 / 98 | 52 / 44 | 5.7 / 3.6 |
| `profile,open,ashore`, mirrored, the same searches; 40, 30 | 97.3 / 97.4 | 170 / 182 | 3.2 / 3.3 | 20.0 / 20.8 | 100 / 99.9 | 43 / 43 | 0 / 0 |

At 1,000 members it also gives what was known: 17 KB/s for an idle member, where real ones send 14 to 20, and about 170 under writes, where 190 was estimated.

Where they differ:

- **The sample.** The first six rows drew their searches apart. A few searches with a large page and no words carry most of the bytes, so one pair differed twofold. I first looked for a fault in the model.
  With `run --in-order` the bytes agree within 4%. The moments and the planners are still drawn apart.
- **A line at its limit.** With `cut=2` some queues overflow, and simulated runs of 40 and 60 s gave 97.2 and 91.6. Expect a few points between any two runs there.
- **`latest` on `thin`** asked 16 of 100 archives in simulation, and 59 on real nodes; on `profile` it was 74 and 88. The planner asks everybody at once if its slowest round trip is over about 310 ms, and `thin` ends at 300.
  The likely cause is that real round trips and lag are a few milliseconds longer on shared cores. That was not confirmed.
- **Latency** is up to 28 ms higher on real nodes without NAT. They have HTTP, a disk, and cores that 100 processes share.
- **Under NAT** the real alliance had been loaded without it, and had chosen its witnesses then, while the simulated one was founded under it. That may explain the writes; it was not confirmed.
- **Not compared:** more than 100 real nodes, and CPU limits. The simulation has CUBIC. The emulator has Reno, since this kernel does not allow CUBIC in a namespace; both start slowly in the same way.

## Today's figures

At commit "Measure the writes' own traffic just before the searches": 1,000 archives, 100 million records of seed 5521, world 1, 2,000 searches and 10,000 records a second.
Each cell is about 10,000 searches, all checked and none wrong. They were still drawn at random from the 6,000. KB is in the sockets, and then on the wire.

| Links | Down | Good % | Requests | KB | Asked, `rare` | Writes, % | CPU minutes for both |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `profile`, mirrored | | 0 | 502 | 598, 749 | 652 | 77 | 51 |
| | 2% | 0 | 507 | 614, 726 | 681 | 78 | |
| `profile` | | 0 | 503 | 525, 648 | 638 | 77 | 35 |
| | 2% | 0 | 504 | 531, 615 | 672 | 78 | |
| `thin,fast=30` | | 8.7 | 238 | 546, 731 | 909 | 86 | 41, with an idle minute |
| | 2% | 6.3 | 253 | 598, 745 | 951 | 82 | |

A later commit, with the searches in order, gave 44.9% on `profile,open` without mirrors: 158 requests, 559 KB, and 424 asked for a rare word.
That run took 272 s on four cores with its heap held to 21 GiB, so it should fit a machine of 24. A mirrored run was not tried under that limit.
Among 260 members, the whole report was the same on three cores and on four.

Under NAT, 407 of the 1,000 nodes were not ready after 70 s, for want of their witnesses. `--set-up` was a minute there; among 260, two minutes left 34% unready.
On `thin` a search's 546 KB are proofs 225, answers 150, chases 63, parity 41, asks 41 and probes 21. Full queues drop 29% of the packets, and a quarter of all bytes are TCP's repeats.
The trial model gave 15% good; it had no writes. What it could not show is that **writes fail too**: 14% were not acknowledged, since too few witnesses had stored them in time.

## Seeds over packets

`TestPackets` is the old simulation with `netsim` and the real link core in place of its messages, and its usual judge. It adds choked lines and new NAT addresses to kills, crashes, pauses, cuts and roster steps.
At most one member is behind NAT, since two cannot yet talk; relays should lift that. 1,500 seeds pass, at under half a second of CPU each. The other kinds have the same traces and event counts as before.

Its one failure was its own: a choked line outlasted the end of the faults. With the repair of a lost datagram from parity broken on purpose, 32 of 48 seeds fail.
With a restarted peer's new connection always declined, none does: traffic soon resets the old one, and the judge allows 150 s for healing. So it checks that links are right, and hardly that they are quick.

## The emulator

The trial emulator had one namespace, and routed loopback addresses through a tun device. But a node treats loopback specially, with no keep-alives, and an unbound socket goes round the device.
So each machine now has a namespace whose only way out is its own device. NAT is done in the emulator, by the same `Router`, and not by netfilter, whose tables the simulation could not share.
`cluster init` put each mirror on the next node's host, which would have given two machines one address; with a host for every process it no longer does.
`bench/delay.py` is left to the one experiment that needs its netfilter rules.
