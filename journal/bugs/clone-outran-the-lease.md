# Four ways past the wait for a clone's original

**Found by** the simulation, once it had clones (seeds 99, 1221 and 5832 of `TestClones`), and by reading beside it.

**How it showed.** For up to 10 s the original of a cloned machine still answers. In that time:

| What happened | Effect | Now |
| --- | --- | --- |
| The clone, as a witness, stored another member's write or pledge | The original went on vouching for the state before it, so a planner ruled that member out wrongly | Until the original's lease is over, the clone confirms only what its disk knew at its start (`witness/key_overlap.go`) |
| The clone told a newcomer that it had stored its admission | The newcomer wrote at once, and the original would have given 404 for that record | An echo says that its sender is waiting out a predecessor, in a field that earlier releases skip. A newcomer counts only other echoes, and no manifest |
| The clone's folder was wiped or rolled back | It saw only a claim from its own boot, and wrote at once | A start also waits if the witnesses show a process that its folder has forgotten |
| The clone was given another `pledge` | Its wait ended with the new pledge | The wait goes by whether the predecessor had a lease, and `taking-over` keeps that |

**Cause.** The wait guarded only the clone's own writes, and rested on its folder and its settings.

**Cost.** After a loss of power a witness counts as off for new writes for 10 s. A witnessed node takes no writes for 20 s after its whole folder has gone back past a start. A newcomer asks every member, and waits while one of them does, within its 30 s.

**What failed.** Giving the clone no vote at all for that time would deadlock a joint restart while one member is down. A node whose own writes are not witnessed keeps no lease, so its original also vouches for others until a member tells it.

**Test.** `sim/clone_test.go`.
