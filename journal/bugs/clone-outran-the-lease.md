# Three ways past the wait for a clone's original

**Found by** the simulation, once it had clones (seeds 99 and 1221 of `TestClones`), and by reading beside it.

**How it showed.** For up to 10 s the original of a cloned machine still answers. In that time:

| What happened | Effect | Now |
| --- | --- | --- |
| The clone told a newcomer that it had stored its admission | The newcomer wrote at once, and the original would have given 404 for that record | An echo says that its sender is waiting out a predecessor, in a field that earlier releases skip. A newcomer counts only other echoes, and no manifest |
| The clone's folder was wiped or rolled back | It saw only a claim from its own boot, and wrote at once | A start also waits if the witnesses show a process that its folder has forgotten |
| The clone was given another `pledge` | Its wait ended with the new pledge | The wait goes by whether the predecessor had a lease, and `taking-over` keeps that |

**Cause.** The wait guarded only the clone's own writes, and rested on its folder and its settings.

**Cost.** A witnessed node takes no writes for 20 s after its whole folder has gone back past a start. A newcomer asks every member, and waits while one of them does, within its 30 s.

**Test.** `sim/clone_test.go`.
