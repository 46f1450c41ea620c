# Stalls, losses and the packets of a search

**Status: current.** No cure here has run on real machines. The stalls of `noisy` were as long as 40 to 65 ms on its worst machines, and real ones have since proved shorter.

[At ten billion](full-size.md#ten-billion-with-mirrors-it-does-not-pass) a search sent 17 retries, 24 trials and 7 packets of parity for 65 requests, on links that lose next to nothing. The machines lost 15% of their time in stalls, and each packet cost about 35 µs at each end's tunnel.

`tidebench simulate --links sites,noisy` shows the same once a machine's packets stall too, and not only its process. In a first form of that model, 126 of 260 machines found a limit to an uplink that has none, and each sent 27 trials a second, where the real ones sent 24.
Links now count packets by purpose, and every report gives them for a search.

## The ledger

1,000 members on `sites,noisy`, each on a host of its own, with 3 million records and 2,000 searches a second with their writes. Each column is one run of 3 s. For the first, the changes below were switched off.

| Packets for a search | Before | After |
| --- | --: | --: |
| Asks, and their replies | 15.1, 17.6 | 14.7, 17.9 |
| Probes, and their proofs | 3.0, 30.6 | 3.1, 30.9 |
| Retries and chases; parity | 5.9; 2.1 | 0.2; 0 |
| Trials | 9.0 | **18.7,** nearly all for [idle paths](#idle-paths) |
| Notices | 7.5 | 2.2 |
| Gossip; layers | 14.7; 2.6 | 12.9; 2.6 |
| Writes' witnesses, leases and releases | 9.3 | 9.3 |
| TCP's own, and what it sent again | 19.9 | 13.7 |
| **All** | **137** | **126** |
| Machines with a false limit of the uplink | 322 | 0 |
| Good | 97.35% | 97.56% |

**The aim of half the packets is missed.** Without the pings of idle paths it would be about a fifth fewer. Those do what the benchmark did from outside, for 16 packets a search among 570 machines, which no report counts.
At full size a search has more asks and proofs. [Shelves](#a-head-and-its-shelves) add 2.5 packets for each of perhaps 100 calls, and 4 for their surveys (est.). Wake-ups were counted only there, and the kernel's time not at all.
What is left is nearly all messages that the planner, gossip and the witnesses ask for.

## Telling a stall from a loss

A late reply's time does not say which it met. But datagrams are numbered, so a loss leaves a gap and a stall leaves none. Nothing new is sent.

- Each datagram earns a process one credit, and the first gap on a link costs 8,192. From 2,048 on, its paths are **lossless**. It starts at zero, so nobody pays for a first loss on the Internet, which is why [datagrams](datagrams.md) had rejected this.
- A link with a gap is lossy by itself for five minutes, and meanwhile counts neither way. So a few bad machines do not spoil the rest. A link to or from a machine that has met its uplink's limit is lossy too.
- A lossless path has no parity, no blind last try, and no survey of its width at the first late reply. A reply is overdue 250 ms after the round trip, and that is the least of four readings, for two.
- On such a network a wait sets no limit to the uplink, until a ping is lost or the waits are steady.
- On any network, a process that has stood still makes no cut for a second, and does not count that time, or its own backlog, towards another host's jam. A sounding that it was too slow to send no longer passes for lost.
- Every link reviewed a peer that halts with a ping every few minutes. When all halt, that is 7 packets a second at each of 1,000 members. It is now under 2 (both calculated).

**Why one in 8,192.** A wide search has 800 packets or more, and is 9% of the mix. At that rate of loss, doing without blind tries spoils at most 1% of all searches (calculated), and they cost about 4% of the CPU.

260 nodes with 4 million records, one run of 6 or 10 s in each cell. No answer was wrong.

| Links, and searches a second | Good before, after | A node's packets a second | Trials; retries; parity, a search |
| --- | --- | --- | --- |
| `sites,noisy`, 1,000 | 99.01, 99.24% | 244, 204 | 4.5, 0.9; 1.9, 0.1; 0.9, 0 |
| `sites,noisy,loss=0.05`, 1,000 | 98.96, 99.01% | 247, 238 | 3.4; 2.2; 0.9 after |
| `profile`, 600 | 95.98, 96.29% | 393, 388 | |
| `thin,cut=4`, 250, in four worlds | 90.5, **88.6**; 96.4, 97.0; 97.2, 97.3; 97.8, 97.6% | 223, 230; 133, 125; 132, 132; 136, 129 | |

The parts were not measured apart. Asks fell too, from 7.0 to 6.2, which we put down to the false limits and round trips that the planner no longer sees.
**If a network loses one packet in 1,000, little is gained,** and 42 of the 260 still found a false limit. `link_lossless` says which case a run is in.

## The test of uplinks is a lottery

An earlier patch gave a peer that had been slow more time, and was turned back because `TestAMachineFindsItsUplinkAndStaysUsefulBeyondIt` failed. **On the code without it, that test fails in 37 of 40 worlds,** and `TestTheRateFollowsALineThatChanges` in 12. Any change of timing draws again.
Our first form failed the second, at 1.41 times the line's rate for a limit of 1.4. Both pass unchanged now that a peer which has met its limit is treated as before, so they still say little.

The gauge does overshoot: a line of 30 Mbit/s is often taken for 45. A cut goes down to 0.6 of the rate at most, which can leave it above the line's, and the next is then put off for 2 s. Neither cure that we tried was kept.

| Worlds of 40 that fail | Finds its uplink | Follows a change | A longer route |
| --- | --: | --: | --: |
| As it was | 37 | 12 | 0 |
| The first five raises after a cut are by 6%, for 25 | 28, with the test's own | 4 | 0 |
| A cut that leaves the rate too high does not put off the next | 37 | 12 | 17 |

## Idle paths

Only the benchmark kept the paths between hosts in use, with a packet to every host every 10 s. Between members that can be dialled, TCP's probe comes every 200 s.
Among 250 hosts or more, a member now pings each host to which it has sent nothing for 20 s, so no way is idle for over 26. That is at most 25 packets a second among 570 hosts, and as many pongs, and none for a host that searches reach.
Searches reach fewer than we guessed: among 1,000 hosts it cost 18 packets a search, and among 570 should cost 10. Members of one host could share the work, and do not.
Poor lines are spared, and so are members behind NAT, which probe every 25 s. A head surveys each shelf every second, so those paths were warm already.

## Trains of datagrams

A tunnel hands a long reply over one packet at a time, and each woke the reader. Half of that cost is the tunnel's, which has to interrupt the other core. After four datagrams in quick succession, a process with one thread now naps for 300 µs between reads.

| µs a packet, sender and reader together, in three turns | Before | After |
| --- | --- | --- |
| 24 packets, 35 µs apart | 28.5, 24.6, 25.1 | 11.9, 13.3, 13.7 |
| 24, 100 µs apart | 35.1, 24.4, 25.2 | 13.3, 13.1, 13.5 |
| 24, 5 µs apart | 7.5, 8.0, 8.3 | 7.1, 8.5, 8.1 |
| 6, 35 µs apart | 24.2, 28.9, 27.7 | 29.4, 27.3, 33.6 |

That is the real port, with a sender on another core over loopback. A packet of a train waits 0.2 ms longer. We did not measure whole nodes behind a tunnel.

## A head and its shelves

`experiments/ledger/head.sh`, with 110 shelves and 500 searches a second: an ask makes 19 calls, and a call takes **2.5 segments, of which 0.3 are bare acknowledgements.** The floor is 2, so datagrams would save a fifth at most, and were not built.
The calls are those of wide searches, whose words are in every segment. Only [a floor](waking-less.md#what-failed) spares them. So we went for their time.

On 38 real machines, such a head with 3.3 billion records took 200 to 260 ms in the median for a wide search, and 40 for `subject`. It asked 1, 4, 16 and then all shelves, and then fetched bodies, and each round lasts as long as its slowest shelf.

- Words with no area, which the head's own records lack, first go to **the front:** the newest segments of all regions. The rest follow, with any floor. Where all segments overlap in time, as for `known`, that is one round, and so it is with under 250 ms left.
- While little has been found, each shelf brings up to three bodies.
- A wave is over once three calls in four are answered, and the others have had half as long again. Its stragglers' wait then passes beside the next wave's.
- TCP sends a segment to or from a shelf again after 50 ms, for 200, from Linux 6.15. That still outlasts a delayed acknowledgement.

| 453 segments on 110 shelves; before, after | Rounds | Calls | Segments searched |
| --- | --- | --- | --- |
| `known` | 3.7, **1.1** | 52, 48 | 67, 62 |
| `place`, `pair` | 3.5, **2.1** | 60, 66 | 145, 121 |
| `quote` | 3.7, **2.2** | 85, 107 | 223, 224 |
| `prefix` | 4.6, **2.5** | 116, 155 | 414, 395 |
| One word in an area | 2.3, 2.1 | 7.1, 6.9 | 7.2, 7.0 |
| All, with counts | 2.3, 1.9 | 19.9, **22.3** | 41, 41 |

Each side is one run with its own seed, and the kinds are told by the shape of their queries. The segments have 10,000 records, so matches are rarer than at full size, where the front should spare more.

| 40 shelves with one copy that stall like `noisy`, in virtual time, and an empty head; p50, p90 in ms, and calls | Before | One shelf, and then all if it has nothing | The front |
| --- | --- | --- | --- |
| A few matches | 177, 287; 45 | 108, 213; 41 | 114, 195; 71 |
| Two pages of them | 151, 293; 38 | 164, 274; 39 | 77, 152; 37 |
| Many | 78, 142; 22 | 80, 156; 22 | **91, 199; 38** |

So the price is an eighth more calls, and common words cost more while the head has no record with them. Using the front for areas too took `subject` to 1.4 rounds and a quarter more calls, and was dropped, since it has time to spare.

With 0.5% of the 110 shelves' packets dropped, the slowest search took 141 ms, for 272, and the p99 of `known` was 87, for 229. That is one run each. The CPU of an ask did not change beyond the noise of the machine, so **the target of 1 ms is missed.**

## Late replies

1% of the searches at ten billion came over 100 ms late. On those 38 machines 0.15, 0.07 and 0.02% did, at 500, 1,000 and 2,000 a second. In the first the driver sent nothing over 54 ms late, so **the driver alone was not the cause.**
The simulation has no driver, and 1 of its 6,145 replies was late: a planner that stands still at its deadline cannot reply. But halts of 100 ms proved rare on real machines, so queues at a starved planner or its tunnel are the likelier cause. We did not show that.
A report now says how many replies the driver made late by sending late.
