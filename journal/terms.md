# Ruling a member out after its witnesses have gone

**Status: current.** [The manual](../docs/pledges.md#long-absences) has the rules. [A trial](trial-of-closings.md) found three faults that stop writes.

## The problem

One absent archive that has lost three of its six witnesses may match anything, so no search is complete. And a running one that has lost three takes no write.
[Regions](witnesses-at-night.md) cure both for the loss of a coast, and for nothing else.

`go test ./internal/testing/sim -run MeasureOff -v -off 10,20,30 -members N` has these. Each is one seed, with tiny archives and no load, 90 s after the last member went.
A cell gives the percent of searches that were complete, for 10, 20 and 30% off. *Best* means that exactly those were complete which no absent archive matches.
Writes are the percent of running archives that took one. A dash was not run. Crashes in turn among 1,000 did not finish in the time allowed.

| How they go | Members | Complete, before | After | Writes, before | After |
| --- | --- | --- | --- | --- | --- |
| Crashes, 25 s apart | 120 | best, best, 0 | best | 100, 100, 98.8 | 100 |
| Clean stops within 1 s | 120 | best, 0, 0 | best | 99.1, 95.8, 71.4 | 100 |
| | 1,000 | –, –, 0 | best | –, –, 64.3 | 100 |
| Clean stops within 10 s, or 2 minutes | 120 | – | best | – | 100 |
| One region | 120 | best | best | 100 | 100 |
| | 1,000 | –, –, best | best | –, –, 100 | 100 |
| Scattered crashes at once | 120 | best, 0, 0 | the same | 99.1, 95.8, 71.4 | the same |
| | 1,000 | – | 0, 0, 0 | – | 98.2, 87.1, 64.3 |
| The same, and every mirror runs | 120 | 100, 0, 0 | the same | 99.2, 90.8, 61.7 | the same |

Among 120 real processes, 36 got SIGTERM at once. Before, none of 84 searches was complete, and 57 of the 84 nodes wrote. Now all were, and all wrote, in both of two runs.

## What was drafted, and what was built

The draft was *terms*: every start and take-over lodges a new set of witnesses with more than half of all voters, whose manifests show a table of them.
Three smaller parts meet the same rows, except the last, and leave every start and every fail-over as it was.

| Part | What it gains by itself | Safety rests on it |
| --- | --- | --- |
| Notice of a clean stop | The writes after clean stops. Wards replace their witnesses by the usual handover while those still run | No |
| Closings, which a jury carries | The searches after absences in turn, and those for a member that stops just before its witnesses | Yes |
| A node with no witness to spare replaces two after 30 s | The writes after crashes in turn: 100% for 98.8 | No |

| Option | Why it lost |
| --- | --- |
| A certificate that never expires, and a table of reopenings | A forgetful voter would then be unsafe, so the table needs a disk, and a handover at each step of the roster. A jury states only what it *carries*, so forgetting is safe, and nothing is saved |
| All voters as the jury | With 300 away, each of 700 manifests would have 2.5 KB of closings. Of 128, each has about 30 |
| A closing that the owner signs as it stops | A rollback forgets it, so every start would need the jury |
| Four closers | Unsafe in the model, with a liar and an old folder |
| Close only once a witness has gone | All five others must then last until they have noticed. Calculated: the cliff in a third of the nights among 1,000 |
| Write only while half of the voters hear the node | Slow gossip would stop writes |
| A witness that stops gives its consent in advance | After a joint restart a start would need all six |

A healthy alliance sends no further message, and its manifests have no further byte. Each voter passes over its view every few seconds.
An absence of over a minute costs each of six witnesses a sync and a version. Jurors sign one only if two of those go. A return costs up to 6 times 128 small exchanges.

**A stop of all members is slower.** Among 120 processes on three shared cores it took 5 to 6 s for 2 to 3, and the next start about 21 s for 14, with 25 to 130 lifts. The cores were busier in the later runs.
A node closes nobody once its survey finds that nearly all are stopping, but some have done so by then.

## Evidence

- `experiments/juries`: six cases are safe over 20 million states, and all 12 planted faults are found. It has liars, old folders, restarts and a step of the roster, but not all at once.
  It leaves out forks, clones, removals, changes of the pledge and two lifts at a time. It needs the rule that a folder is old until its replies have lapsed, which we had left out at first.
- `seeds.TestAbsences`: 598 seeds, with clones, copies and forks. `experiments/planted/closings.py` has the faults of the code. The first stories caught none of those against safety: their witnesses were cut off, and so refused writes anyway.
- `tidebench nemesis --absences --nodes 24 --rounds 2` held every promise. An earlier run, beside compilers on the same three cores, had six late replies in stalls of the machine, and no wrong one.

## Seeds that other changes turned up

- `TestMixed` 57: a node was refilled from a mirror that had gone back to the very end of a register. It reported a loss, and kept that up after it had fetched the next register, which a restart would have accepted. It now checks again.
- `TestAbsences` 350 healed, but was 3% over its budget of events. A node that had given notice called each ward four times a second, and now calls one that has answered at most twice. That kind has little room: its 27 machines get the budget of 10.
- `TestCopies` 242: a witness that has rebooted drops appends for 10 s, and its ward stopped just before its next retry. It now keeps one, and stores that when the wait ends.
- `TestSeeds` 1022752 healed, but took 162,000 events of the 150,000 allowed, with 646 starts among 29 members. A starting node asked its witnesses every second while it waited for others, and now does every 2 s.
  That saves 2.8% of the events of 100 seeds. The seed also takes another course now, so its 97,000 show no cure: such a history can still exceed the budget.

## What stands in the way

- **Scattered crashes at once.** A closing needs five witnesses that outlive their ward. The calculated cure is 14 of 16 witnesses for each write.
- **Pairs.** A mirror answers with four witnesses and leads with five, as before. With fewer it cannot know that its node has not written alone, and the node cannot know that no clone has taken over.
  Going on needs every take-over to tell the jury, a table that outlasts steps of the roster, and planners that all read it. None of that was modelled. A pair is never closed either, since its register would need the same gate.
- **A running node that has lost three at once** waits for one of them, for the same reasons.
- **A step of the roster** draws new juries, which take a closing up only from five witnesses.
