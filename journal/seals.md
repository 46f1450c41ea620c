# Seals: taking a version without checking its signature

**Status: superseded** by [heads](heads.md).

Seals were removed: they let a stolen key forge manifests, and a badly signed version keep sound members from starting
([the bug](bugs/mac-stood-for-signature.md)). Every signature is checked. This entry records what that costs, and the options that were tried.

## The problem

Every member takes in every version. With 1,000 processes on one machine and 1,000 searches a second with their writes, that was 75 versions a
second in each. A system-wide profile gave receiving gossip 32% of 18.5 cores, and checking Ed25519 signatures alone 20%. The cost follows
the number of archives that are written to, so refusing searches does not lower it. We had already given up the 12 s aim for new words while a node was short of CPU.

Whatever replaces the check must hold against any relay, and against wrong clocks.

## Options

Times are CPU for each version, in two runs on a shared machine whose speed varied by half. Before each turn the caches were emptied, as 999 other processes would do.

    go -C experiments test ./signatures -bench . -benchtime 200x -cpu 1

| option | µs | verdict |
| --- | --- | --- |
| curve25519-voi, 4 in a turn | 42, 62 | What we had. One alone takes 88 to 99. |
| The same, 24 in a turn | 46, 33 | Needs frames to wait for the node's own round. |
| A batch of 24 | 30, 22 | A third less, and 3.4 KB of garbage each. A batch of 90 is no better. |
| A batch of 24, with expanded keys kept | 24, 29 | Adds a table for each member, which is cold too. |
| A one-time hash signature, committed to by the version before | 34, 37 | No cheaper, and 560 bytes more. Whoever skips a version still needs the other signature. |
| RSA-2048 from the standard library; with exponent 3 | 40, 54; 28, 32 | A second key to make, store and certify, and 192 bytes more. |
| RSA with exponent 3, by hand | 14, 16 | The same, and our own padding check. |
| A MAC under a chain link that is released later | not built | A receiver must know that the link was still secret when the MAC came. Only a clock can say so, and relays would pass on what they cannot yet check. |
| Apply additions unchecked, and check a head when the lease needs it | not built | Versions come every 9 s and take 3 to spread, so a lease of 29 s can skip only every second check. Forged additions would be relayed as true. |
| The owner sends each member its version over their own link | not built | A message costs more than a signature. |
| **A MAC for each member, routed down the owner's tree** | one short hash | Chosen. The results are below. |

A list of MACs in place of a signature is an old idea: PBFT calls it an authenticator. Its trouble is size, 8 KB a version at 1,000 members. But a
version goes down a tree, and a branch needs only the MACs of the members on it. The mean member then receives as many as the tree is deep: four or five.

## How it works

- Two members' secret comes from X25519 on the keys that they already have, through HKDF. Nothing is exchanged or stored. A node works out 64 a round, so among 1,000 it has all after 22 s.
- A **seal** is SipHash-2-4 of the signed head. 64 bits are enough, since a guess can only be tried by sending it, and a forged head is fined: about 130 tries a second.
- A subscription lists the members behind the subscriber. The lists are not checked. A wrong one costs bytes, up to a bound for each link, or a signature check.
- Heads are still signed. A seal that is missing or wrong means that the signature is checked as before, so a newcomer, a pull and a bad relay need no other path.

We also thought of routing seals with no lists. If links had distinct weights, the shortest path from an owner to a member would be the reverse of the
path that the member's own news takes, which every node knows. But each stand-in parent would then lose the seals of whole branches, and distances would have to stay exact.

**What is given up.** A seal convinces only its one reader. An owner could send good seals on a head with a bad signature. Members with a seal would take it,
and the others would refuse it and count a forgery against an honest relay. Among 30 stepped nodes that came to at most 6 fines a second at one node, and a peer's budget bears 128.
So it makes only the owner itself silent, and an owner could already do as much by signing two
chains. And a member that steals another's private key can now forge third parties' manifests to that one member, though to no other.

## Then the messages

With signatures gone, frames were the largest cost. These are the stepped 1,000 nodes of [gossip.md](gossip.md), with 100 ms each way: what one node receives each second.

| | seals (30e7eb4) | rounds of 0.7 and 1.4 s (29f2b41) | steadier trees (d6b084c) | **idle by versions (2d171ca)** |
| --- | --- | --- | --- | --- |
| idle: messages | 5.8 | 4.4 | 4.5 | 4.5 |
| 600 versions a minute: messages, KB | 22.6, 18 | 16.5, 18 | 16.3, 18 | 16.2, 17 |
| 97 versions a second: messages, KB | 17.6, 82 | 9.2, 82 | 8.6, 82 | 8.6, 80 |
| the same: signatures, pulls | 1.4, 0.3 | 1.5, 0.4 | 0.0, 0.0 | 0.0, 0.0 |
| with 5 more from quiet owners, and 2% paused: gossip's messages | 25.7 | 16.8 | 16.1 | 14.6 |
| p99 from a quiet owner, at 600 a minute | 1.3 s | 1.3 s | 1.3 s | 1.2 s |
| p99 from a busy owner, with its pace | 10.4 s | 11.1 s | 11.5 s | 10.9 s |

The last row rests on 40 words, so its last three figures do not differ. In the last column filters had also been sliced by word, and the fifth row's
ten seconds met a wave of folds: 11.9 messages more for layers, and 104 KB/s in all. Slicing small tiers brought that to 93.6 KB/s, but left 26.5 messages in all. The test allows 22; [slices.md](slices.md#fewer-messages-for-a-fold) has the cure.

With gossip slowed to 2 s a hop ([simulation.md](simulation.md)), bay queries asked 1.07 times as many nodes at 29f2b41, and 1.23 at b082417.

## What we got wrong

- **We expected batches to be the answer.** Published gains are against a slower single check than this library's.
- **Trees flapped, and it had not mattered.** A node took as its parent whoever answered a pull, and went back after 30 s. Each change now rewrites lists along two
  paths: 1.3% of all CPU at 1,000 processes. Most late pushes are delayed further up, so a live parent now keeps its place through one.
- **A fifth of the versions were not about writes.** Each new pledge makes five witnesses publish, and most witnesses are quiet, so these were hurried. Worse,
  the witness then counted as busy, and its next real word waited up to 9 s. A version that changes only pledges now does neither.
- **Longer rounds broke the meaning of "idle".** It was judged by a node's own frames, and four words a second from archives that had written lately used those up: p99 1.8 s
  on 260 processes. Judged by the versions that arrive, a like trial gave 0.6 s.
- **Prefetching a frame's origins gained nothing clear:** means of 13.9 and 16.0 µs a version for two ways of doing it, against 15.7 (`experiments/gossip/prefetch.patch`, against e690785).

## Results

`go test ./internal/summary/gossip -run XXX -bench ColdFrame -cpu 1` times one member of 1,000 taking 8 versions and 40 notices with empty caches: 67 µs a version by signature, and 13 to 18 by seal.

On real processes, 260 nodes took 2,500 records a second with the pace cut to 2.3 s, so as to make the versions of 1,000. Two runs each, in turn, on a shared machine.
CPU is the whole process's, writes included.

| each second | b082417 | 29f2b41 |
| --- | --- | --- |
| versions, messages | 63, 20 | 61, 11 |
| ms of CPU | 10.8, 10.8 | 6.9, 7.3 |
| of which taking gossip's frames, by profile | 4.1, 3.9 | 1.1, 1.1 |
| ms of CPU when idle | 1.20, 1.18 | 0.90, 0.85 |

With the real pace, `tidebench fresh` on those nodes found a new word at p99 0.22 s from a quiet archive, and 10.0 s from a busy one under that load (200 waits each).

On 1,000 processes with 100 million records and 1,200 searches a second, in one profile that followed c8207a6, with half of the nodes built with profile-guided optimisation, a node checked 0.8 signatures for 68 versions a second
and sent 65 KB/s. Receiving gossip took 11.5% of the CPU and its timer 2.6%, against 32% and 3% before. Idle, the network took 1.64 cores, against 1.98.

That is about 2.5 cores before the cost of waking for each frame, and we aimed for 2. What is left has no large part: sending 3.2%, assembling manifests 3.2%, and the
rest mostly cache misses. Bytes follow the records written: an overload of 19,500 a second took 290 KB/s, when each new pledge still travelled whole.
