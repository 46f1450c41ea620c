# Gossip: six neighbours, one tree for each origin, and rounds

**Status: current.**

## The problem

Every member needs every other's newest manifest and beat. With 1,000 members that is 333 beats a second when idle, and about 110
versions a second when all are writing, to each of 1,000 receivers. A quiet node's version should arrive within 2 s, over round trips
of 200 ms and past dead or paused nodes. The budgets are 32 KB/s a node at 600 versions a minute, and 100 KB/s with every node writing.

The transport measurements ([transport.md](transport.md)) add a tighter one. A message costs tens of microseconds of wake-up and TLS
whatever its size, so on one machine the number of messages decides the CPU left for searches. We aimed for 20 a second.

## Options on paper

These were reasoned about and not built.

| option | why not |
| --- | --- |
| memberlist | It carries 512 bytes a node, and at this size repairs every 180 s: six leases. |
| Push to a few random peers | Each payload arrives several times, and the links are always cold. Placing a beat on the receiver's clock also needs a running conversation. |
| Two hops over a 32 by 32 grid | The least delay, but each node hears from 62 others, so a batch rarely holds more than one version. |
| Hubs that collect and broadcast | Few messages, but a hub sends 32 times the mean, can withhold everything, and has to be elected. |
| Trees computed from the roster | No duplicates and nothing to learn, as long as all agree who is down. They do not, so a repair path is needed anyway, and that path can build the trees by itself. |

## Options measured

All four share the overlay: each member chooses its nearest live successor on three rings, so it has about six neighbours. They differ in
what goes over a link.

- **Flood:** push every payload to every neighbour that has not mentioned it.
- **Tell, then pull:** send only notices, and let the receiver ask one neighbour.
- **Trees, unbatched:** for each origin one neighbour pushes and the rest send notices, as in Plumtree. Versions leave at once.
- **Trees in rounds:** the same, but a busy node sends versions every 350 ms. Those of a quiet origin may still leave at once.

The test steps the real core and publishers of 1,000 nodes in virtual time, with 100 ms each way and no layers kept but the node's own group's.
The counts therefore do not depend on the machine. They are one seed's means, for what one node receives each second. Versions average about 650 bytes.

    go test ./internal/summary/gossip -run Costs -v -timeout 30m -nodes 1000

| | flood | tell, then pull | trees, unbatched | **trees in rounds** |
| --- | --- | --- | --- | --- |
| idle: messages, KB | 5.7, 28 | 21.6, 36 | 5.8, 13 | 5.8, 13 |
| 600 versions a minute: messages, KB | 19, 48 | 56, 42 | 23, 18 | 23, 18 |
| 100 versions a second: messages, KB | 17, 284 | 51, 118 | 100, 85 | 18, 81 |
| the same: KB at the busiest node, either way | 382 | 163 | 116 | 108 |
| p99 from a quiet owner: idle | 0.5 s | 1.7 s | 0.6 s | 0.5 s |
| at 600 versions a minute | 1.3 s | 2.4 s | 0.5 s | 1.3 s |
| at 100 versions a second | 1.0 s | 2.2 s | 0.5 s | 0.5 s |
| the same, with 2% paused that instant | 1.3 s | 2.3 s | 1.1 s | 1.1 s |
| p99 from a busy owner, not counting its pace | 1.6 s | 2.7 s | 1.0 s | 1.9 s |
| cold start, after the last node starts | 2.0 s | 4.6 s | 3.0 s | 3.2 s |

The losers are the patches in `experiments/gossip`, against commit 94ffef0. The last column is commit fe01909.
Rounds have since grown longer, and few signatures are checked: see [seals.md](seals.md).

Flooding fails on bytes, pulling on messages and delay, and unbatched trees on messages. Trees in rounds meet the budgets on average, with 0.2
duplicate payloads a second and one signature check for each version. The busiest node is over 100 KB/s, since a node has as many
neighbours as happen to choose it. No lease lapsed with 10% of nodes paused, and a restarted node held a whole view after 1.4 s.

Plumtree shares one tree between all senders, which makes paths up to twice as long as they need be. Here each item tells its hop count, and a
node subscribes, for each origin, to the neighbour that is nearest to it. Beats keep all 1,000 trees trained at no extra cost.

## What we got wrong

- **A token bucket does not say "idle".** Versions left early whenever the bucket held a token. A busy node refilled five between two
  rounds and spent them: 25 messages a second. Idle now means half full: 18.
- **Holding back is not always cheaper.** At 600 versions a minute, an allowance of 4 early frames a second saved almost nothing (21.9 messages
  against 22.5 unbatched), since one push in ten came so late that it was pulled too. At 8, duplicates fell to 2% and p99 from 1.6 to 1.3 s.
- **A delta from the version before is not enough.** Once a relay skipped a version, its push fitted nobody, and every node below pulled
  in turn, at three trips a hop. With that, and only one pull at a time on a link, leases lapsed at 4 s a hop. A push now starts from the version that
  the neighbours were last told of, and pulls overlap.
- **Hearing a neighbour does not mean that it hears you.** With 20% loss and one-way cuts, a node kept pulling from five deaf neighbours, and
  the oldest beat in six runs was 20 to 38 s old. A frame now says if its receiver has gone silent, and whoever failed the last pull is asked last: 20 to 28 s.
- **Lying that a beat is old works**, even though lying that it is young does not. [freshness.md](freshness.md) has the defence.
- **Messages were not the largest cost.** Signatures are: 110 checks a second in each of 1,000 processes. On a loaded machine a check took 68 to
  82 µs with crypto/ed25519, and 33 to 41 with curve25519-voi. A batch of six, which is what a frame holds, took 28 to 31 µs each and 25 KB of garbage, so we did not batch.

## Kept layers

Small new layers are [sent by their owner](slices.md#fewer-messages-for-a-fold). The rest are pulled by root on the bulk lane, in chunks of 256 KiB, from the owner or any keeper. An owner that is over its serving rate says so, and its
keepers ask each other. A node keeps its group's [slices](slices.md), then others, smallest owner first. From 256 members up it stops at 32 KB for each member,
manifests included, and refetches those others at 8 KB/s at most after a first burst. An owner that changes faster is dropped and probed instead.

A file for each layer would be thousands of files and mappings in each process. One growing file would need remapping. So small layers wait on the
heap for up to 10 s and are written together as an immutable pack, and packs that are small or half dead are merged. Nothing is synced: a
layer is checked against its signed root whenever it is read from disk, so a torn pack costs a fetch. In the cluster below, a node held 13 MB of layers in nine files.

## On real processes

One run of 200 processes with a million records, on a shared 32-core machine whose load average was 350 to 500. CPU is the whole process's.

| | |
| --- | --- |
| idle, each second | 1.0 ms of CPU, 5.9 messages, 2.7 KB |
| a new word, found from each planner (polled every 200 ms) | p50 16 ms, p99 220 ms |
| standard mix at 200 searches a second, each second | 18 versions, 16 messages, 24 KB, and 8 KB of layers |
| 10% paused for 50 s | no live member stale in 466 looks; all fresh 2.3 s after resuming |
| `kill -9` and start, three times | all members fresh after 0.11 to 0.15 s, synced after 1.1 s |

A version there cost 1.3 KB, twice the test's. At that size, 1,000 nodes that all write would pass 100 KB/s.

By the sizes of the structures, a node spends about 1.9 KB of heap on each member beyond the manifest's own bytes. Nothing is queued: a link has seven bits for each member.

## Limits

- The rings are fixed by the keys. If all of a node's neighbours answer and withhold together, its view goes stale. That costs asks, and no answer.
- Two heads of one version are counted, and the first is kept. The proof is not passed on.
- Every beat reaches every node, so idle traffic grows with the alliance: by proportion, 130 KB/s at 10,000 members.
