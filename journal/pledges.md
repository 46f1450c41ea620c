# Pledges: ruling out a node that cannot speak

**Status: superseded** by [witnessed-writes](witnessed-writes.md) and [retiring-areas](retiring-areas.md).

## The problem

A node with no live beat may have acknowledged anything. With 20 of 1,000 nodes down, every search needs all 20, and no answer is complete.
[freshness.md](freshness.md) says why a witnessed pledge of area was chosen. This page is about its shape.

The target: with 2% down, bay searches are complete at least 0.8 times as often as under a planner that needs exactly the holders of any record in the bay.
Each node needed in vain costs a factor of 0.98, so a bay may lie in about 11 pledges more than it has holders.

## How fine, and how padded

`TestMeasurePledgedArea`, now `experiments/pledges`, built every pledge of the benchmark corpus with 1,000 archives, and counted the pledges and holders of 400 bay searches.
The ratio is worked out from those counts; it leaves out the moments in which a pledge is changing. "Outside" is the share of new
records that miss a pledge that is never widened, so it overstates the running rate.

At 5 million records (seed 1, 20.8 holders a bay):

| cell | padding of one cell | pledges a bay | ratio | bytes | outside |
| --- | --- | --- | --- | --- | --- |
| 1° | around a cell hit twice | 54.4 | 0.55 | 131 | 0.04% |
| 1/4° (first version) | likewise | 30.4 | 0.85 | 275 | 0.25% |
| 1/4° | none | 25.8 | 0.93 | 217 | 0.52% |
| 1/8° | around a cell hit twice | 25.7 | 0.93 | 384 | 0.43% |
| 1/16° | likewise | 25.5 | 0.92 | 524 | 0.72% |
| 1/8° (second version) | in a square degree hit twice | 26.8 | 0.91 | 418 | 0.26% |

We took the last row, and expected more records to help, since holders would catch up with pledges. That was wrong: at 100 million it missed the target.

At 100 million (seed 2, 39.5 holders a bay). The first row is that test. The others feed the same footprints to the sketch without making whole records, and reuse its holders:

| cell | padding | most runs | pledges a bay | ratio | bytes | outside |
| --- | --- | --- | --- | --- | --- | --- |
| 1/8° (second version) | in a square degree hit twice | 2,048 | 55.5 | 0.74 | 899 | 0.05% |
| 1/8° | likewise | no limit | 51.7 | 0.80 | 1,198 | 0.12% |
| 1/16° | likewise | 4,096 | 47.6 | 0.86 | 1,606 | 0.09% |
| 1/8° | none | 2,048 | 46.3 | 0.88 | 758 | 0.09% |
| 1/8° | none | no limit | 43.8 | 0.93 | 1,039 | 0.20% |
| 1/8° | in a square hit 2 to 47 times | 2,048 | 52.2 | 0.79 | 880 | 0.05% |
| 1/8° | in a square hit 2 to 15 times | 2,048 | 49.9 | 0.82 | 860 | 0.06% |
| **1/8°** | **only for archives in at most 32 squares** | **4,096** | **44.3** | **0.92** | **889** | **0.14%** |

Padding only thinly sampled squares looked right, as a well sampled one has found its cells. But worldwide archives are thin everywhere, and they are the
ones near every bay: their padding cost 7 pledges a bay, and that of all local archives 0.4. The local ones are also those that need it, when cut off.
The rule was chosen on this seed. [nodes-down.md](nodes-down.md) checks it on others, and on real processes.

A pledge is runs of cells along rows. Past the limit the narrowest gaps are filled, which needs no levels, and only ships on long voyages reach it.

In the running simulation, with the second version, 300 nodes, 1 million records, 10 records written a second per node, and three draws of 6 dead nodes:
1,044 of 1,200 bay searches were complete against an ideal 1,058, and none of 36,053 writes was refused. Bays have few holders at that size, so this shows that the machinery works, not the ratio at scale.

## Not a storm

A pledge costs three saves in a row, a manifest version from the owner and one from each witness.

- **Loading.** A write that breaks new ground runs up a debt: 0.4 s, and 5 ms for each record of its batch. A node that owes over 3 s pledges anything, and narrows when the
  debt has run out. So a bulk load made about two pledges ([no longer](#loading-within-an-area)). The price: a node that breaks new ground more than 2.5 times a second, without end, stays at anything.
- **Roaming.** The first version made room ahead only when a write was new to the sketch. The sketch's own padding always got there first, and a track through 40 cells made 40 pledges.
  Now a second outgrown pledge within 10 to 20 s makes 3/4° of room.
- **Narrowing waits for an echo.** A pending pledge binds at once. A new node that narrowed while cut off would refuse writes that its committed pledge allows.

## The window in which nothing helps

Once witnesses hold k+1, pledge k is useless, and k+1 is known only from the owner's manifest. An owner that dies in between spoils every search.
Were that version coalesced like others, the window would be up to 9 s. So a new pledge skips the pace of versions.

## Loading within an area

A node that died during a load, or within 3 s of it, had pledged anything. Loading and then killing a node is the first thing that anyone tries.

| option | verdict |
| --- | --- |
| Narrow sooner after the load | Only shortens the window. |
| A coarse area during a load | One stray record in a batch is outside any coarse area. |
| Publish a pledge while it is pending | Unsafe: a machine that is rolled back before any witness has heard can make another pledge of that number. |
| A pledge for every batch that needs one, without limit | A ship's load would be all pledges, and each is a version for every member. |
| **The same, within an allowance; then anything, as before** | Chosen. The rule by which planners judge is untouched. |

We had assumed that a load breaks new ground all the time. Most archives stop after a few batches: the loads below made three to five pledges a node.
The allowance is about 30 pledges in a row. A pledge that was slow costs eight times its wait, so a load over distant witnesses or slow disks soon goes back to anything.
An empty node's first records wait up to 1 s for their area. Batches get no room ahead, which would have stayed in the pledge.

100 processes on 8 shared cores, loading 3 million records over 8 connections, before and after in turn, five seeds. Other work stalled the disk for up to 20 s, so wall times say little.

| | before | after |
| --- | --- | --- |
| nodes seen at anything while they held records | 99, 99, 100, 98, 99 | 2, 5, 6, 5, 5 |
| the sum of those times, s | 355, 360, 908, 369, 393 | 15, 45, 79, 22, 53 |
| pledges | 79 to 124 | 327 to 486 |
| CPU of the nodes, s | 151, 134, 198, 170, 178 | 154, 156, 191, 176, 184 |
| load, s | 47, 48, 93, 67, 77 | 42, 53, 107, 57, 96 |
| versions that a node took in (three runs) | 1,040 to 1,115 | 1,397 to 1,449 |

That is 4% more CPU in sum, within the noise. On 260 processes with 1.5 million records it was 138 and 172 s before, and 162 and 195 after, with 5 nodes seen at anything in place of about 230.
Versions cost in proportion to the members, and a load of 1,000 processes was not compared.

Then 8 of 60 nodes were each killed the moment that their last batch was acknowledged, with a stray record in every batch, and a far bay was searched after the lease.
Before, all eight spoiled it. Now loads of 1 record to 25 batches do not, in 13 of 14 trials; in the other, a first write took 1.6 s and outwaited its hold. A load of 60 such batches still does.

- **Waking gossip is not enough.** At first the new pledge only skipped the pace. About one node in five still died with it unsent, since the write took the only thread and was acknowledged first.
  Now the version is in the neighbours' sockets before the gate opens. Only the owner's own links hurry: relays keep their rounds.
- **Waiting turned stalled disks into 503s.** With 3 s and then 8 s of patience, two of the loads above had 16 and 20 batches refused (one of the old ones had 26). A long write now waits while the witnesses' beats come, since those need no disk.
- A node that dies between its witnesses' save and its own still spoils every search. That is one round trip and one save for each pledge.

## A witness that restarts abstains

A witness must not vouch for k after it has stored k+1 and been rolled back. Its mark shows a rolled-back data folder, but nothing local shows a rolled-back machine.

| option | cost |
| --- | --- |
| Trust the disk unless the mark objects | Unsound when a whole machine is rolled back |
| Have the witness's own witnesses store each change first | Another round trip and five more saves for each of five witnesses |
| **After every start, abstain until the owner answers a fresh nonce** | A dead owner's pledge lapses once three of its witnesses have restarted |

Over minutes that is rare. A member that is dead for weeks should be removed anyway.
