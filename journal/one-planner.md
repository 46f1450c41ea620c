# One planner for all links

**Status: current.**

## The problem

The planner of 0.3.0 counted requests, and neither bytes nor time. It waited up to 300 ms for proofs, asked nobody meanwhile, and then asked all that were left in one burst.
It timed its waves by the slowest member, and never got a proof about one that did not answer. On the [simulated network](test-network.md) 0, 0 and 8.7% of its answers were good, and a rare word asked 640 to 910 archives.

## The design

What [proves a page](outranking.md) is unchanged. All of this decides only whom to ask, and when.

| Rule | File in `search/planner` |
| --- | --- |
| A message costs its CPU, and 0.3 of its time on the sender's spare uplink. An ask over the Internet costs 600 µs more, for its risk | `cost.go` |
| The claims about one key in one group are bought if they cost less than the asks that they should spare. Near keepers get one key at a time, and the next only for those that the floor leaves. Far ones get two at once | `buy.go`, `screen.go` |
| Proofs come beside the asks. Each group is a random part of the targets, so the first wave is filled in proportion as they come | `probe.go`, `waves.go` |
| The keeper is the one whose proofs should come soonest, and up to three share a long reply. A keeper proves what a fifth of a second of its spare uplink carries, and the rest goes to another | `probe.go`, `../answer/proofs.go` |
| Each target has a latest time, by its own round trip. A likely one has room for a retry, and where bounds are loose, for a slow machine | `latest.go` |
| A target that is overdue or has failed is proved at any cost, unless most are, which points at the planner's own line | `silent.go` |
| An ask with no time for a retry goes to the mirror too, at the last moment at which that can answer | `hedge.go` |
| Outlines are packed for machines that offer to read them. An ask says whether its reply may be compressed, so that needs no offer | `calls.go`, `../ask/compress.go` |

The constants are the trial model's or first guesses. They were checked against the causes of failed searches, and not swept.

## On one machine

| Old, new; both with the tiers of 0.3.0 | Requests a search | CPU a search, ms |
| --- | --- | --- |
| Simulated on `near`: 1,000 archives, 10 million records, one run | 17.4, **14.5**. Of those, asks: 15.8, **11.9** | |
| Real: 260 nodes, 600,000 records, two alliances side by side, three turns | 5.2, 5.9, 5.2; **5.0, 5.6, 4.9** | 4.6, 4.3, 4.8; **4.9, 4.2, 4.5** |
| Real: 280 nodes, 2 million, in turns, on a machine that others loaded | 8.2, 8.0, 8.0; **7.4, 7.0, 7.0** | 3.6, 3.7, 3.6; **5.0, 3.1, 4.4** |

So it makes a quarter fewer asks, where the aim was a third, and **no gain in CPU is shown.** The last row is too noisy to tell. The gain in asks is all in `subject`, which is now probed from fewer targets.
The pass over the manifests is as it was. A search's buffers for requests, claims and proofs are now reused, and that was not measured by itself.

## On Internet links

First at 260 archives with 2 million records, on `profile,open,ashore` at 520 searches a second, with the old tiers:

| | Good | Requests | KB a search | Of that, asks' replies |
| --- | --: | --: | --: | --: |
| The old planner and link | 85.6% | 20.8 | 117 | 45.5 |
| This planner, with packed outlines and compressed records | 93.6% | 16.3 | 50 | 6.5 |
| And version 4 of the link, with the first trial of [slow machines](#slow-machines) | 96.9% | 9.6 | 56 | 6.4 |

Then at 1,000 archives with 100 million records of seed 5521, and 2,000 searches a second with their writes. Each row is one run of 2.5 to 4 s after a lead of 10 to 14, so one stall of a large archive moves it by a point.
The rules were tuned in world 1. The link and the tiers changed between the rows too. No answer was wrong.

| | World | Good | Requests | KB | Asks for a rare word |
| --- | --: | --: | --: | --: | --: |
| `profile`, the first version | 1 | 79.7% | 73 | 222 | about 120 |
| With the first three cures below | 1 | 83.3% | 57 | 183 | 66 |
| `thin,fast=30`, with less parity, and a link that finds its rate | 1 | 92.8% | 43 | 150 | 15 |
| **`profile`, as built** | 11 | **83.0%** | 56 | 144 | 40 |

Requests count each archive once. The asks for a rare word include those to archives that a proof then ruled out, which the report has under probes.

In the last row slow and stalling planners cost 4.3 points. One slow archive on a poor line cost about 5, and three on geostationary lines 2: proofs did not spare them, probably as their layers had not reached the keepers.
That run's set-up was cut to 20 s, and its owners wrote 4 GB of tiers anew, perhaps because the corpus was abridged by an earlier build. So it may be too low.
**The full size was not run with mirrors,** which outgrew 29 GB, nor with members down. These are of 260 archives, 1 million records of seed 88, and 520 searches a second:

| | World | Good | With 2% down | Requests | KB |
| --- | --: | --: | --: | --: | --: |
| `profile`, mirrored, after a lead of 10 s | 1 | 97.1% | A run with leads of 32 s gave nothing in 9 minutes, and was stopped | 8.7 | 60, of which 20 are the register's |
| `profile` | 12 | 93.2% | **31.5%** | 9.7 | 32 |
| `thin,fast=8` | 12 | 97.2% | 92.0% | 6.8 | 23 |

**The next bottleneck was the geostationary member,** which [a later entry](weak-members.md) takes up. The 31.5% is mostly one such archive, which was up, and was missing from 64% of the searches. Gossip, witnessing and the register filled the 16 KB/s that its link allowed itself, of the line's 31.
It fell silent, and in the search that we read its mirror was not asked. That had begun before anybody was stopped.

What the failed searches showed, from their `explain`:

- **A first wave grew to half of all targets** once its second part came, since those already asked were counted twice against the limit on asks. Small alliances have one group, and never showed it.
- **Poor lines were chosen as keepers.** A member learns another's rate only from its replies, and one probe for a rare word is 170 ms of 3 Mbit/s. So a machine that cannot be dialled is now taken to be poor until it says otherwise, and keepers limit themselves.
- **A congested planner made it worse.** All of its targets fell silent, so it probed for each, hedged those probes, and asked everyone at their latest times. It also took its own line for unlimited, since the loopback hid the rate.
- **A wide search meets slow machines.** Among 300 asks nine go to one, and 250 ms is too little for one in thirty of those. Near members had been asked last, as they seemed to have time.
- Parity was 28 KB of 183, mostly on proofs. A long reply now has one for 16 pieces and two more. Its keeper is near, so asking again is cheap.

## Slow machines

3% of the profile's machines run for 20 ms and stand still for 80. They have almost nothing to do, but admission took their lag for an overload.

| At 260 archives, of a slow planner's 98 searches | Good | Over 100 ms late | `TestOverload` |
| --- | --: | --: | --- |
| As it was | 22 | 1 | Passes |
| While the others are calm and it has little work: no price of its own, and a margin of twice its longest wait less 100 ms | 48 | 3 | With a like margin, 1 and 7 late replies in two alliances |

**That failed.** Such a machine cannot be told from one that a surge begins to starve, and waiting longer for answers breaks the promise of the deadline. We kept only the part that risks no lateness: it no longer answers `busy`.
So slow planners lose 2 to 3.5 points on these links, and **99% is out of reach until they can hand their searches to a mirror.** Among 260 mirrored archives, they had 57 of the 60 bad answers in 2,043.

## Kinds that ask for nothing

This is `tidebench requests --mix survey --nodes 300 --records 3000000`, where two more rounds of proofs have since taken the 27.2 to 26.3:

| | Holders | Contenders with every proof | Asks |
| --- | --: | --: | --: |
| `citation`, a phrase of 4 to 8 words | 1.1 | 22.8 | 27.2 |
| `topic`, two words and no area | 19.4 | 20.0 | 21.9 |
| The other ten | 1.4 to 15.8 | 1.1 to 3.3 | 1.6 to 5.5 |

**Not cured.** No planner can ask fewer than the contenders, so the worst two need [tighter summaries](long-lists.md). A search by relevance still asks every archive for its statistics, and a count every holder, as their promises require.

## Not tried

- **Hints.** Proofs are half of the bytes, and they would spare a poor planner's downlink some. But most bad answers come from slow and stalling machines, which hints do not help.
- **64 groups of keepers.** With 128, a group has eight members, and its nearest good one is often 200 ms away. 64 would halve the probes, and double the layers that each member receives and keeps, which are already at their limits.
- Bounds from a later page's cursor, and a first wave of two.

## The rules, as they now stand

These include the later changes of [buying-less](buying-less.md) and [hints](hints.md).

- With round trips under 10 ms, waves start at four archives and double. Otherwise the best 2√n of n go first, or fewer if their bounds are tight, and then all that are still needed.
- Further words are proved before a distant member is asked, if the keeper's round trip leaves time for the ask and a retry. Proofs are worth more for a large archive.
- If over 128 archives are eligible for a newest-first page, near keepers first send **hints**: what each proof would show, with no path. Hints order the asks, and rule nobody out.
  Proofs follow only for the archives that their hints put under the floor. A false hint costs an ask. While members are behind, over 32 archives whose proofs are late are not asked in their place.
- A distant member is asked early enough to answer by the deadline, whatever its wave. If bounds are loose and the first floor spares under a tenth, all are asked at once.
- An archive of over 32 million records is slow to seek several words with no area. It is asked within 70 ms, and for enough records to spare a second ask.
- An archive of over 2 million records lists only one hit more than it sends records for, unless it is among the best 48 of a search with no count.
- If a member is overdue or has failed, the planner fetches every proof that might make it unnecessary.
- A member that is known to be down is still asked, in case it is back, but is hardly waited for.
- A first reply carries up to 512 KiB of records. The rest come in pieces of 1 MiB, or 4 MiB from a distant member, which also compresses them.
- A node on [a poor line or a slow machine](../docs/operating.md#a-poor-line-or-a-slow-machine) may hand the search to its mirror once it has ruled archives out.
