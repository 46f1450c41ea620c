# Slicing filters by word

**Status: current in part.** Filters are still sliced by key. [manifest-format](manifest-format.md) replaced the numbers of slices and groups, and the proofs.

## The problem

A keeper held the whole filters of its group's 31 members. That had two faults.

- **Every word needed every group.** Rare words, phrases and prefixes are 15% of the standard mix, and each sent 31 probes: one message in nine
  of all that searches make.
- **Groups were uneven.** At 60 billion records the mean keeper would hold 436 MB, but the largest archive alone takes 540. About 8 of the 32 groups
  were over the limit of 500 MB, and the heaviest near 930.

Both come from dealing filters out by owner. A Bloom filter can as well be cut by key, since a key reads one page.

## Options

With S slices, a group holds one slice of S times as many owners. A word then needs 32/S probes, and a new layer goes to S times as many keepers.
The archives make 4.5 tiers a second between them. The messages a second below are worked out from that, for 2,500 searches a second.

| slices | probes for a word | probes a second | fetches a second | |
| --: | --: | --: | --: | --- |
| 1 | 31 | 11,600 | 140 | Release 0.1.0 |
| 4 | 8 | 3,000 | 560 | |
| **8** | **4** | **1,500** | **1,130** | Chosen |
| 16 | 2 | 750 | 2,250 | |
| 32 | 1 | 380 | 4,500 | Every member would fetch a piece of every fold |

Fewer bits a key for the largest archives would not have helped enough: at 14 the largest still takes 470 MB of its group's 500.

A slice is an ordinary layer with a root of its own, so keepers store, fetch and prove as before. A filter of over 8 MB (at first 32) has 32 slices, one
for each group. Its slices start at a multiple of eight like everyone's, so it needs no probe that the word did not need already.

## What it changed

    git checkout a09e045
    go run ./experiments/elimination -seed 77 -records 100000000

The real planner over 1,000 real manifests, in one process ([manifest.md](manifest.md)). Tuning used seed 1. Times are medians with the caches flushed, from two runs
in which old (ff79a34) and new ran side by side on shared cores at a load average of several hundred. They include prefetching, and no network.

| | hold a match | asked, before and after | probes | ms to plan, prove and check | KB of proofs |
| --- | --: | --- | --- | --- | --- |
| rare word | 2.3 | 3.0, 3.2 | 31, 3.9 | 7.1 to 8.3, **4.6 to 4.8** | 480, 389 |
| rare phrase | 1.2 | 11.8, 12.2 | 31, 4.1 | 8.3 to 10.2, **4.3 to 4.7** | 476, 387 |
| prefix | 63.4 | 75.8, 80.5 | 31, 5.7 | 9.5 to 11.5, **4.1** | 440, 339 |
| bay | 2.5 | 15.3, 15.0 | 0.0, 0.1 | | |
| phrase of common words | 197.6 | 852, 848 | 12.9, 3.0 | | |
| standard mix | 24.5 | 35.7, 35.8 | **4.7, 0.8** | | |

In system-wide profiles of 1,000 processes, making proofs fell from 3.9% of all CPU to 1.9%. Checking them stayed near 2%.

**At 60 billion records**, extrapolated: `TestNoGroupKeepsOver500MBAtFullSize` deals out the corpus's sizes with the bytes a word of [filter-keys.md](filter-keys.md).
Over 20 seeds all filters take 14.2 GB, the lightest group 412 MB and **the heaviest 481**. That is for filters just rebuilt. [Below](#the-most-that-a-keeper-holds) is the worst case.

The price is eight times the fetches: 1.1 small layers a second at each keeper, where there were 0.14. And a reply is about 100 KB, not 15. From a distant keeper on an idle
link TCP would take two or three round trips more over that. A planner picks the nearest of 31, and we did not run a member that has none near.

**Wrong guess: small tiers are not worth slicing.** A tier of up to 16 KB stayed whole, to spare its owner seven files, and so went whole to eight groups. In the stepped
1,000 nodes of [seals.md](seals.md), a wave of folds then took a node to 104 KB/s. From 256 members on every tier is now sliced, and the same wave takes 93.6. The table above is from before that.

## Fewer messages for a fold

With slices, a fold among 1,000 members goes to 250 keepers, and each asked for its piece. `TestCosts -nodes 1000` then counted 26.5 messages a second at a node, over its limit of 22.
These are that test's ten seconds with every node writing. The peak is of any two seconds of the run, from a counter added for the purpose.

| each second, at a node | messages | of those, for layers | their peak | KB |
| --- | --: | --: | --: | --: |
| keepers ask | 26.5 | 11.9 | not measured | 93.6 |
| owners send layers of up to 16 KB unasked | 17.4 | 2.8 | 20.7 | 91.8 |
| **that, and each owner folds at a count of its own** | **18.6** | **4.0** | **8.8** | **85.2** |

**The second row passed partly by luck.** Sending unasked halves the messages, and the count fell by three quarters. The test's archives write alike and so fold together,
and the wave had only moved a little out of the window. Owners now fold at 1,536 to 2,560 keys, which spreads that wave over a minute and leaves the mean as it was.

A layer that is sent comes before the manifest that names it. The keeper takes it only from its owner, checks it against the root that came with it, and holds it as it does a retired one:
a few, for a lease. So there is no new state and no new message, and a layer that is lost is fetched as before. Asking a neighbour for several layers at once was not built:
a keeper gets about one a second, so a batch would need seconds of delay.

The test is deterministic, but takes 4.5 minutes of one core on a shared machine, so CI runs it with 100 nodes only. A small test checks that no request is sent.

## The most that a keeper holds

We had put the worst case at a fifth over 481 MB. **That counted keys twice:** a key in a later tier is not in the first. It takes 24 bits there in place of 16, and at most an eighth of the keys do, so the excess is 6%.
The test now gives every archive its fullest tiers at once, and the heaviest group the largest share of any archive twice, as during a rebuild. The worst of 20 seeds, in MB, still extrapolated:

| 32 slices from | bits a key in large later tiers | all at their fullest | and a rebuild |
| --- | --: | --: | --: |
| 32 MB (before) | 24 | 503 | 521 |
| 32 MB | 20 | 490 | 507 |
| 16 MB | 24 | 493 | 510 |
| 16 MB | 20 | 479 | 496 |
| **8 MB** | **24** | **479** | **497** |
| 8 MB | 20 | 466 | 483 |

One constant was enough. Its price is that an archive of 4 to 16 million keys sends each fold to every member, and not to a quarter of them.
Merging sooner would do too, but by calculation a first tier that is rebuilt at a 64th costs eight times the traffic.
This is for the corpus's vocabulary, and nothing enforces it: a keeper holds its share whatever the size. Several of the largest archives rebuilding within one lease could pass 500 for that long.

## Which word to probe for

A probe used to carry all of a query's keys, and the keeper chose. Now keys are with different groups, so the planner chooses, and the keeper only answers
claims. That took the query's logic out of the message.

The old sample was the planner's own group, which held every word. Now it holds one word in eight, and otherwise has only its own filter and a
few of the smallest. Their share that lacks a word says little of a large archive. So the planner estimates how many records it takes to meet the word once, and from
that each target's chance of lacking it. Where the filters cannot tell two words apart, it takes the longer for the rarer. A wrong choice costs a second round.

| seed 1: asked and probes | bay | phrase | prefix | wide |
| --- | --- | --- | --- | --- |
| one round | 13.9, 0.1 | 24.5, 3.9 | 82.5, 3.9 | 57.6, 0.1 |
| **two rounds; a probe must save 2.5 asks** | 13.9, 0.1 | 11.6, 4.0 | 69.0, 5.8 | 57.6, 0.1 |
| three rounds | 13.9, 0.1 | 11.6, 4.0 | 69.0, 5.9 | 57.6, 0.1 |
| it must save 4 | 14.1, 0.0 | 11.6, 4.0 | 72.0, 5.0 | 57.6, 0.0 |
| 1.5 | 13.7, 0.2 | 11.6, 4.0 | 67.5, 6.3 | 57.6, 0.8 |
| 0.5 | 13.6, 0.9 | 11.6, 4.0 | 65.5, 7.2 | 57.6, 2.8 |

The sum is flat around 2.5, which also leaves something for the round trip. A prefix loses five asks to slicing: each of its lengths used to be a
further chance against a half key that passes by luck, and now they are with different groups.

## Cheaper proofs

A keeper prefetches the pages and paths of 32 claims before it proves any, and a planner the manifests ahead of the one it checks. What is left is mostly SHA-256, about
14 sums an archive at both ends together. These were worked out and not built:

- **One multi-proof.** Each archive has its own root and one page is read from each, so paths share nothing.
- **Four pages a leaf** would spare the keeper its three sums, and add 144 bytes to a proof of about 230. Copying and encrypting those costs about as much.
- **Storing the pages' own digests** spares the same sums for a quarter more disk, which the 500 MB does not have.
