# Deletes at healthy nodes take over 5 s while planners are killed or paused

**The question** was whether they must. For a record that the stopped planner had in hand, they must.

**How it shows.** `experiments/writeorder/holds.py` deletes four records a second at a healthy node, while one busy planner after another is stopped. Each cell is the deletes of over 5 s among about 119, and the slowest, in one run.

| records that searches return | no fault | paused for 2 s | paused for 12 s | killed |
| --- | --- | --- | --- | --- |
| Clients on the planner's machine | 0; 1.1 s | 0; 1.0 s | 0; 1.1 s | 0; 1.1 s |
| Remote clients, 0.3.0 | 0; 1.1 s | 0; 2.2 s | 4; 9.7 s | 8; 9.8 s |
| Remote clients, with [resets](record-sent-again-after-delete.md) | 0; 1.1 s | 0; 2.1 s | 0; 1.1 s | 8; 9.9 s |
| The same, with releases that wait for the next ask or a recall | 0; 1.0 s | 0; 2.1 s | 12; 9.8 s | 28; 9.8 s |

Records that no search returned took at most 0.3 s throughout. A run has only three long pauses, so the zero in that column is chance.
Our first two set-ups searched every planner lightly, and found slow deletes in one phase of 18: the fault has to meet an ask that is not released.

**Cause.** An owner holds a record for [9 s past the search's hold](record-waits-in-the-uplink.md) unless the planner says that its client has it. A planner that is dead or paused says nothing.

**Why it stays.** The owner cannot tell a planner that stopped before it wrote the record from one that stopped after, with the record in its kernel or its uplink's queue.

| shorter way | why not |
| --- | --- |
| End the hold when the planner's link closes | A link also closes while its planner lives |
| End it when the planner starts again | Its sockets were reset at its death, but a packet in a queue cannot be taken back, and the kernel of a planner of 0.3.0 goes on sending |
| Hold for 4 s in place of 9 | Every client whose link is down for 3 s would be reset, and a queue of 4 s would break the promise |

**What need not wait** is the difference between the last two rows: asks whose records had arrived, but whose release had not been sent. That is a trade against messages, which [releases](../releases.md) settles: only a planner over its budget leaves such asks.
