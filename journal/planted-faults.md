# Planted faults, and a second look at changed fault tests

**The problem.** A day of refactors changed about 60 stories, the simulation's write and start, and the depth of CI. Each author said that the tests were as strict as before.
The way to know is to break the product and see a test fail, but nothing ran the scripts that do so. Of their 133 faults, 12 no longer applied, 2 no longer compiled, and 5 applied and were caught by nothing.

## One list, one runner

| Option | Outcome |
| --- | --- |
| Five scripts, one fault at a time, each through all of a package's tests and 48 seeds | What we had. It stops at the first fault that has rotted |
| A list for each subject, and one runner. Each fault names its tests, and as many run as there are cores | Chosen |
| One program with every fault behind a switch, so that it compiles once | Not built. Compiling is about 10 CPU s a fault, but a text cannot be switched without parsing Go, nor can a constant |

- **Seeds do not count.** Any change gives them other histories, so one that catches a fault today pins nothing.
- **The tests run first with no fault.** Otherwise a broken test would catch everything.
- **`--check` takes under a second**, and is in `.ci/run`. It finds a text that has moved, or a test that is gone. It does not compile, so only the full run finds a replacement that no longer does.
- **Each fault gets a copy of the build cache made of hard links**, which goes when it is done.

What went wrong on the way:

- `-failfast` does not stop subtests that are parallel, so each fault of a manifest ran all 32 seeds. The runner now reads `go test -json`, and ends the tests at the first failure.
- Six faults seemed to be missed, since the tests of `cmd` build the program themselves and never saw `-overlay`. It goes in `GOFLAGS`.
- Two made a `serve` that should fail run for ever. They have a test in `witness` now.

## What nothing caught

To find a story we played a grid of timings against both builds, and took the middle of the range in which they differ.

| Fault | Why it was missed | Now |
| --- | --- | --- |
| No witnesses during a change of kind | The story cuts at 160 ms, and the window is now 210 to 300 ms | A block at 250 ms |
| Stale witnesses during a change of kind | Under `manifest` the story no longer reaches that code | A block under `anything` |
| A witness that has just started | The owner has told it by the time that it is ready, even without the fix | A block that stops the owner after 600 ms |
| A witness that cannot reply | None of 150 timings tells the builds apart | A test in `witness` |
| An addendum behind slow gossip | Nor does any of 51 | A test in `gossip` |
| Witnesses hear of a pledge that the mirror lacks | **Its story was deleted with areas**, though a node that has yet to leave a pledge of 0.3.0 needs the rule | `mirror-lacks-a-pending-pledge` |
| A manifest shows a pledge that the mirror lacks | Its test pauses the node, and the mirror still gets what was on its way | The same |
| The witnesses' failure is ignored | **No story fenced a node while a write waited.** With the fault that write is acknowledged | `witnessed-write-outlives-its-claim` |
| A batch is tried again after it had its place in the queue | No test of `core` had a store that turns one away | A test in `core` |
| A later record gives an earlier one more time (two faults) | No test had two records on their way | A test in `delivery` |
| Any note covers any step; a header settles a missed change of stewards | No story had a second step | A block each in `snapshot-across-*` |
| The watch looks at no socket | Its test counted calls of a stand-in | A test in `arrival` |

One fault was dropped: a delete's review that trusts another process of the mirror. We woke an old process in place of the one that had answered, and it held the delete for 10.1 s, as after any start. We found no run in which the rule matters.

## The limit on events

A seed is given up after 150,000 events, and proportionally more above 32 nodes. That had been changed to 16 nodes when two seeds passed it.

| | Runs | Over 16 nodes | Highest share of the limit at 32 |
| --- | --- | --- | --- |
| Seeds that once failed, in four kinds, and 250 of `TestMixed` | 557 | 6 | 84% |
| Seeds that start with the most members, in five kinds | 417 | 3 | 81% |
| Most of the same at 0.3.0 | 379 | 3 | 88% |

So nothing needs the change any more, and it is undone. The check that every run ends quiet stays.
The limit is still crude: sound runs of `TestMirrors` have reached it in 2 of 22,000 seeds ([last-check](last-check.md)), with a mirror for most nodes, which it does not count. A limit for each machine and second would suit both ends better.

## The two seeds that were expected to fail

Both used `area`, and now play other histories. 700003587 had three snapshots at once, which `TestKnownIssues` keeps.
In 800008770 a node and the only witness that stored its wider area both lost their data folders. We expected the same under `manifest`, and did not get it:
in about 1,400 variants, with newcomers, cuts and losses of power, no planner ruled the node out before it had accepted the loss and answered again.
`TestANodeAndItsOnlyStoringWitnessLoseTheirData` keeps that.

## The other changed tests

| Change | Verdict |
| --- | --- |
| 500 seeds of each kind in `.ci/run`; the rest, the plants of 1,000, the races and the seeds that once failed in `.ci/deep/run` | Looser at each run, and no kind of check is gone. No planted fault needs the deep run |
| `.ci/upgrade` | Stricter by a real release, but the load ended 20 s after the last restart, which is less than a beat lasts. Now 50 s |
| Stories that gained `vouch` or `accept-loss`, or stop where they killed; the order in `wayout_test`; the operator's excuse for a missed reset | Looser on waiting, which is the cure's price. Stricter on loss. The old order has its own block in `snapshot-across-new-stewards` |
| Stories and seeds without `area` | As strict, but for the deleted story above |
| Three in four clients of the seeds are remote | As strict: the old checks stay, and a story still catches a delete that waits for no search |
| A bulk's memory under a target of 300 MiB, in place of a hard limit of 400 | As strict. The old limit gave that target, and also capped the heap |
| Both judges, the recorder, the real write and start in the simulation | Stricter |
