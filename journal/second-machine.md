# The second machine: planning, forwarding and staging

**Status: current.**

## The problem

[The register](register.md) lets a mirror lead. That is of no use to a client while the mirror has no API, no view of the alliance, and no way to pass a write to the node.
And nothing checked a take-over on real processes: the history checker sent every call to nodes, and judged each reply by itself.

## A mirror in gossip

The specification had the mirror take the view from its node over their own link, and take the node's place among its neighbours after 2 s of silence. That is a second protocol, and a switch between the two.
A gossip link now names a machine and not a member, which took about 60 lines. A mirror is on no ring. It chooses its own node and one successor, or three while the node is silent, and is nobody's parent but for its own member's news.
The successor covers a node that reaches its mirror and nobody else. At first the mirror did not check what its node had checked. It now does, since it needs the checked keys of the new heads once its node is gone.

## Forwarding

A write at the machine that does not lead is sent on as its HTTP request, since a patch, an import and a condition must read the leader's log.
It goes over a second link, with staged files and the node's tokens. On the first, a body of 64 MiB would hold up every entry behind it.

**Rule 24 was not built.** It gave each forwarded write a time after which it is void, so that a 503 could not be followed by the write. That misses two cases, in which no 503 is ever sent:

- The follower is killed with the write on the link. Its client sees a broken connection, and at once writes again to the leader.
- The write lies unread at a paused machine. Its client gives up, and writes to the other. The first wakes, and forwards the write or takes the lead back.

So a forwarded write carries when it *arrived*, as a lower bound on the leader's clock, and the leader's [order of writes](write-order.md) treats it like its own.
And a store remembers when it was given each entry of another leader, and refuses a batch that arrived before one with the same id. With those two, a follower may give up at any time.
It does after 2 s of silence. The bound comes from asking for the other clock, which is done only while writes are forwarded, so the first after a pause takes one more round trip.
The price is a 503 for one of two writes to the same record that reach different machines within about a round trip.

A reply with a record may not arrive after that record's delete is acknowledged, and the leader cannot withdraw what the follower is sending. So the follower gets the record under a lease, as for any get, and leaves the body out if it cannot.

## Staging

A write is staged from 256 KiB, and not the 64 of the specification, since that is where the store makes a segment anyway, and each such segment calls for a flush. The lower limit was not measured.
A file that is given up is named by a number, and not by its digest. A client's retry has the same digest, and a late word to give up the first would remove the only copy of the second.

## Dialling

The node dials, as before. A mirror that has had no link for 1.5 s dials too, so only one of them needs an open port.
A [link through a relay](hosted-mirrors.md) came later.

## The checks

Porcupine judges each record's writes, gets and search hits as one register. Two things went wrong with that:

- It gave up on a record with 75 calls. Each write in doubt may take effect at any later time, so it tried every set of them. Those that no read has seen are alike, so they now take effect in order, and one that was seen ends at that read. That history then passed.
- It found reads that went back *before* an upgrade began. That is 0.3.0's own fault, so reads that overlap its writes are left out.

The checker found one fault in forwarding, with a node that was paused over and over. The order of writes trusts two requests of one connection to be served in turn.
But a follower that has given up on the first serves the second while the leader still has both, and a bulk with a 503 then undid a later delete. A connection now gets a new serial after any write is given up.

The race detector found the one loss of data, in the [store](store-log.md): a flush switched logs while a frame was being synced.

## Results

`.ci/take-over`, 8 archives on one machine, seeds 1 and 2, with each fault once at a node and once at a mirror:

| Killed, paused, cut off or destroyed | Writes go on after | Deletes | Searches that lacked the archive |
| --- | --- | --- | --- |
| A node | 2.9 to 3.0 s | 13.0 to 13.1 s | 2 of 3,974, both within 2 s |
| A mirror | 2.1 to 3.0 s | 12.2 to 13.1 s | 0 of 3,842 |
| Target | 5 s | 15 s | None after 2 s |

A node alone took an import until its witnesses held 62.7 MiB, and then said why it took no more. Its data was then wiped, and the pair came back with all 451,316 records in 7.6 s. That was one run.

`bench/writes.py` under `tidebench emulate --links sites`, 9 archives, three turns each, in ms:

| | p50 | p90 |
| --- | --- | --- |
| 0.3.0 | 297, 297, 288 | 417, 415, 406 |
| At the leader | 206, 202, 203 | 215, 204, 205 |
| Forwarded | 296, 284, 285 | 417, 405, 405 |

**That is 0.69 of the release's p50, and misses the target of 0.6.** It is one round trip to the farthest site. We think that rule 7's wait for the remaining witnesses sets it, and did not try without.

CPU of all processes, in cores, for 60 archives with 600,000 records of `field` at 120 searches a second, on a machine that other work shared:

| | Turn 1 | 2 | 3 |
| --- | --- | --- | --- |
| No mirrors | 0.72 | 0.88 | 0.89 |
| Nodes + mirrors | 1.01 + 0.27 | 0.99 + 0.28 | 0.96 + 0.28 |
| Ratio | 1.78 | 1.44 | 1.40 |

**That misses the target of 1.33.** A mirror's profile is flat: a quarter is gossip that it receives, a sixth the register, and a tenth its links to the node. Gossip grows with the alliance, so the ratio among 1,000 needs its own measurement.

A second try used 40 archives, 60,000 records and 80 searches a second, on two cores and a disk that other work kept busy. **It still misses, and shows no gain above the noise.**

| | Ratio in each turn |
| --- | --- |
| Before | 1.45 |
| With the first three changes below | 1.45 |
| With the first four, and with fewer lease polls for unpaired nodes too | 1.52, 1.56, 1.31 |
| The same, without the third, as it stands | 1.86, 1.50 |

| Change | By itself |
| --- | --- |
| `in-step` is overwritten, and not truncated | It was 8% of a mirror's profile, since ext4 wrote it out each second |
| Pings and that note share one wake-up | Not measured |
| Versions reach a mirror only with the slow round | 14 gossip messages a second for 20. [Not kept](../experiments/gossip/slow-round-for-mirrors.patch): a story lost its race, and busy alliances batch anyway |
| A round with no entry waits 3 s and not 1 | As many messages, but by calculation a quarter fewer syncs at witnesses |
| A mirror with no API leaves gossip while it follows | Gossip was a fifth of a mirror's profile. The benchmark's mirrors have an API, so it is in no ratio above |

A mirror with an API keeps its view, since its first search would otherwise be late or ask everybody. What is left is flat: its own log and merges, gossip, and a pair's seven lease requests a second.
Pairing also costs the *nodes* 7 to 42% more.

A third try had 32 archives in memory, 100,000 records and 100 searches a second, in one turn with the profiler on: 9.7 ms for 6.5, or **1.48**. By the profiles the nodes took 26% more, and the mirrors 28% of what nodes alone had taken.
Of a mirror's time, 27% is its log and register, 16% gossip and 12% merges. Trusting its node's check of signatures would gain 0.04 at most, so we changed nothing.

## Open

- A member on a poor line still plans its own searches, and does not hand them to its mirror.
