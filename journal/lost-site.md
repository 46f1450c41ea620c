# Losing one site of three

**Status: current.**

## The problem

In the [run of a billion](full-size.md), cutting one site off left about 33% of the searches good, and 10% from 22 s on. Two thirds of the clients were on the larger side, and every archive had a mirror in another site, so we expected 67%.

The logs of that side name up to eight missing archives for each refusal that they kept. From 8 to 23 s into the cut they name one 13,790 times:

| The archive | Share | Cure |
| --- | --: | --- |
| Had one machine in the lost site, and the other on one of two servers that were still off from an earlier trial | 69% | None. We had forgotten them: 34 archives had no machine left |
| Had its node off, and a mirror with too few witnesses, which it cannot replace | 10% | None: that is two faults |
| Had its node in the lost site, and its mirror up | 20% | The two causes below. The logs do not tell them apart |

## Witnesses were bunched

Fourteen nodes on the larger side refused writes for want of witnesses. So about 2% of the archives had three in the lost site, against the rule of two.
An archive of that site with three there has no read quorum: its mirror gets no lease, and nobody can vouch for its manifest. Once that runs out, *every* search needs the archive. One is enough, and that is the fall to 10%.

A node named its site after the first member of the roster within 15 ms. But a link's round trip is read when it is made, and then only by pings and streams. So one reading on a busy machine gave a site a second name, and owners took two witnesses under each.
The logs have no names of sites, so this cause is **inferred**: it is the one that we found in the code, and the simulation shows the same course.

Nodes with three witnesses in a site, of 120, in four seeds:

| Links that read 40 ms too long | The first near member | The name that most near members use |
| --- | --- | --- |
| 2% | 24, 13, 0, 4 | 0 in each |
| 10% | 64, 40, 47, 42 | 0 |
| 60% | 99, 99, 98, 100 | 0 |

Complete first pages on the larger side, among 48 mirrored archives with 10% of such links, in three seeds. No write was under way at the cut.

| Seconds into the cut | 0 to 3 | to 18 | to 30 | to 40 |
| --- | --- | --- | --- | --- |
| Before | 70, 96, 99% | 74, 100, 99 | 58, 79, 80 | 0, 0, 0 |
| After | 100, 100, 90 | 100 | 100 | 100 |

A name now also outlasts the member that it came from. Two smaller changes came with it, which these figures do not need:

- The wait before a better spread doubled for ever, up to 27 minutes. So after a site's third absence its place stayed empty for minutes. Bunched witnesses now wait at most 100 s.
- A witness on the owner's machine is avoided, and so is a second on any machine. From four sites on, a mirrored node takes only one from its own.

`sim/site_test.go` has the tests.

## What remains: a write in doubt

With two witnesses in each site, four are left. A mirror answers with four, but needs five to take over. So the archives whose nodes are in the lost site take no writes until it is back.
And a write that was under way at the cut stays in doubt, since the node may have shown it. Searches that its records match lack that archive.

With a write a second at each archive, and counts of six archives that match every write of those, 60, 60 and 76% were complete to the end of the cut. That is the worst case. First pages soon outrank such an archive.

| Considered | Why not |
| --- | --- |
| Take over with four | The node could then not start without five, or six witnesses would bear one old folder and not two ([register.md](register.md#what-was-tried-and-what-the-model-found)) |
| One witness in the node's site, two in the next and three in the last | The loss of the last stops the writes of a node that is up, and leaves it just the three that its lease needs. A node with no lease is no witness, so one more failure would spread |
| The mirror shows an entry that four witnesses hold, without taking over | Four are enough only beside the node's own folder. The mirror cannot know that the node had synced, but by one more message for each write. Not built, and not modelled |

## A loss of power

Both runs lost two servers of 108, with their witnesses, keepers and leaders. The logs keep only some refusals, so these are lower bounds, of 2,000 searches a second.

| Run | Refusals that the loss itself explains | Afterwards |
| --- | --- | --- |
| 203 | 33 in the first second and 32 in the next, all for one large archive whose node was lost | 15 to 25 a second, for an archive whose mirror was on the machine that had jammed before |
| 206 | At most 23 a second, for 5 s | 400 a second, once the machine jammed that had the only copies left of two large archives |

So the loss costs 1 to 2% of the searches for 2 s. That fits a write in doubt, which waits 1.5 s for the leader to be quiet and then for the take-over. In the simulation, with 8% of the processes frozen and the counts above, 94.5, 100 and 100% were complete in the first 3 s, and all later.
We left the 1.5 s: a leader may read past pending entries for as long, so a shorter wait needs more renewals. The missed target was the jam's doing.
