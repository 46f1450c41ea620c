# The write and the start as steps in `core`

**Status: current.**

## The problem

The simulation ran the real parts of a node, but not what joins them. A write's waiting loop was in `node`, its hold in `api`, and a simpler copy of both in `sim`.
The restorer was wired in `node`, and again in `sim` without three of its hooks. Coverage showed the price: `witness.NoteBehind` and the holds of deletes never ran under a seed.
Each write also ran whole, so no task ever came between its admission and its sync. Take-over will rewrite exactly this code.

## The choice

| Option | Verdict |
| --- | --- |
| Run the goroutines of `node` under `testing/synctest` | Its tests do. But the scheduler picks the order, so a seed does not replay |
| Complete the simulation's copies | They had drifted once, and would again |
| Return all I/O to the caller, as raft's `Ready` does | Every part syncs and sends inline, so this means rewriting them all |
| **One value with named states, and a `Step` that does one state's work and says when it is due again** | The node's loop and the simulation's are each about 20 lines, and decide nothing |

`core.Write` goes through `Admitting`, `Storing`, `Stored`, `AwaitingMirror`, `AwaitingWitnesses`, `AwaitingLeases` and `Holding`, and is `TurnedAway` while a refusal passes.
`core.Process` goes through `Starting`, `Restoring`, `Opening`, `Stalled` and `Running`, and back to `Starting` after a fork, a move, or a mirror that is ahead.
What it opens is a `core.Role`, which both `Member` and `Mirror` are. A machine that changes from following to leading can close one and open the other by the same way back.
A mirror's own start does not use `Process` yet, since its `Follower` opens and mends the store itself.

Statements that the stories and 48 seeds of each kind run:

| | Before | Now |
| --- | --- | --- |
| The holds of deletes | None | 24 of 24 |
| A write's waits for other machines | Those of the ticket; the loop was a copy | 56 of 56 |
| The restorer's wiring, with `NoteBehind` | None | 20 of 23 |
| `core.Process` | None | 41 of 57. The rest is full and damaged disks, which the simulation lacks |

## What the copies had hidden

- A story gave a write a minute of patience while its witnesses were cut off. A real one gives up after 3 s, since it waits on only for witnesses that it hears from.
- A member that restarted after a fork was killed in the simulation, and closed cleanly for real.
- A removed node ran the planner in the simulation, which no real one does.
- Two stories expected a delete to wait where nothing held it. The threshold had left out the mirror's round trip, so the line was decided by chance.

The real write polls where the copy did not, and histories shifted. Two pinned seeds that grow to 27 and 29 nodes had used 88% and 93% of the 150,000 events after which a run is given up, and now passed that.
For a while the limit grew with the alliance from 16 nodes, not 32; [it is back](planted-faults.md#the-limit-on-events). Every run must now also end quiet, with under 50 events a second for each machine; the most seen is 20.

## Seeds that mix everything

`TestMixed` has mirrors, forks, clones beside a mirror that hears one or both, old disks at either machine or both, and power cuts during a refill. Writes stand still for up to 300 ms between their steps.
We expected it to find bugs in the product, and it found none in about 11,000 runs, the last 5,400 with all of its faults. Nor did 700 fresh seeds of each older kind.
Its five failures were the model's: it lost track of a mirror's last write when a session timed out, and its operator did not know what to do once both disks were gone.

To see whether it can notice anything, we planted faults and played 160 seeds:

| Planted fault | `TestMirrors` | `TestMixed` |
| --- | --- | --- |
| The publisher is told that a write has ended before the store has it | 0 | 4 |
| A write does not wait out the leases of the mirror's other processes | 0 | 2 |
| A node with an old disk does not copy from its mirror | 6 | 22 |
| A reply does not wait for the mirror | 0 | 0, and 5 once we added bursts of searches beside a write |
| The pledge's admission is given up before the store has the write | 0 | 0 |
| The mirror lets a second process take its session | 0 | 0 |
| A write goes on after its mirror has failed | 0 | 0 |

So the seeds are no net for the last three rules. We did not find out whether other rules cover for them, or the seeds are too gentle.
