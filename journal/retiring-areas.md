# Two pledges in place of four

**Status: current.**

## The problem

Under `area`, `sealed` and `anything` a node acknowledged writes that no witness had stored. So it could not tell a snapshot of its disk from a reboot,
and the original of a clone went on answering ([the two runs](bugs/unwitnessed-rollback.md)). Nothing cures that while writes are taken cut off.
On real processes, release 0.3.0 brought a deleted record back after a snapshot, and its original gave a record that its clone had deleted, under both `area` and `sealed`.

`area` bought writes while cut off for a node that could still be ruled out of distant searches, and writes of 2.4 ms against 3.8. It had no clear gain in search rate:
with 100 nodes on 6 cores, `manifest` passed 1,250, 1,100 and 1,250 searches a second, and `area` 850, 1,100 and at least 1,400. `sealed` bought only deletes while cut off.

## The decision

Both settings now pledge `manifest`, and `sealed` also refuses records. `anything` stayed in release 0.4.0, and was then [retired too](bugs/anything-lost-writes.md).
This supersedes [pledges](pledges.md) and the parts of [nodes-down](nodes-down.md) about areas. Their code, and `experiments/pledges`, are in commit 551b8b8.

**Another member's `area`.**

| Read it as | Outcome |
| --- | --- |
| `manifest` | Wrong. An old node writes inside its area while cut off. Planted, a new planner called its answer complete without such a record |
| An area | Right, but keeps all the geometry of cells in every planner |
| `anything` (chosen) | Right. A silent old member with that setting spoils every search of a new planner until it is upgraded |

**Another member's `sealed`** is still judged by its manifest. Cut off, it only deletes, and a manifest that covered its records covers fewer too.
It cannot take a record before a write quorum has its next pledge. Reading it as `anything` would save one comparison, and let the archives that are least looked after spoil every search.

**A node's own old pledge.** Its witnesses go on vouching for it, and old planners rule the node out by it.

| Option | Outcome |
| --- | --- |
| Load it as `anything` or `manifest` | Wrong: the node would write outside what others hold. It would also lose the sign that its earlier writes were unwitnessed, by which a copied folder waits |
| Treat it as a forgotten pledge | Right, by reading. But the node answers nothing until two more pledges are stored, and drops its mirror on the way |
| Keep it as it is, and write no record until the next is committed (chosen) | The ordinary handover, which was already tested. Planted without the wait, a node that was upgraded to `anything` while cut off took a record that an old planner ruled out |

## A wrong guess

The plan was to skip an area's cells when reading a pledge. But a witness knows that a handover has ended when the digest of a manifest's pledge is the one in the header.
A new witness that dropped the cells would never see that, would give its receipt all the same, and would go on vouching to old planners for the narrower area.
So the cells stay as a list of numbers that is decoded and encoded again, and never looked at. A test pins that to bytes which 0.3.0 made.

## Tests

`.ci/old-pledges` plays 26 scenes with the real 0.3.0. Its snapshots and clones must fool that release, and must not fool this one.
A snapshot is a copy in which the anchors are hard links. The first version of that scene was caught even by 0.3.0, in one run of two.
Most likely the kernel of the killed node kept the report of the write, and delivered it when the cut healed. The scene now waits for the links to go down.

Most stories had used `area` for a side effect: such nodes need no lease, so they go on vouching on the far side of a cut. Under `manifest` several still passed, but only because
those witnesses had fallen silent. They now give the others `anything`. The simulation can also make the two old kinds, so seeds upgrade nodes among all other faults.
