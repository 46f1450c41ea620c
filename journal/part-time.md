# Members for which nobody waits

**Status: current.**

## The problem

Four servers and eight offices: with the offices off, no server wrote and no search was complete. Offices were most of each server's witnesses, and most of the half that confirms a roster.
[Shrinking](witnesses-at-night.md) helps only if they go one by one, and never with the half.

## Voters

A mark in the roster takes a member out of both. It cannot be a setting, since all members must agree on who counts.

The halves were already held to each roster's own size, because members come and go. So the change is to hold them to each roster's own voters, and a step may then change those at will.
That covers the moment at which a third full-time member makes all marks count at once, and the removal that undoes it.

| Option | Outcome |
| --- | --- |
| Leave part-time members out of "all that remain have moved on" too | Unsafe in the model. They have planners, which removed voters can go on confirming |
| Hold an earlier roster to today's marks | Unsafe in the model |
| Set the mark only at admission | The offices of an existing alliance would each have needed a new key |
| Hide the mark where 0.5.0 overlooks it, as `Used` is | Two releases would draw different first witnesses, and count different halves. So it is a step that 0.5.0 refuses. Such a member stays on its roster, and soon doubts that; this was tried on real processes |
| Keep part-time members from relaying | Not built. Few can be dialled, and a lost relay costs seconds |

The model is `roster.TestNoPlannerTrusts*`, over the real `Roster`. With `-deep` it has 10.9 million states of up to three steps, and 32.6 million of forks. It assumes honest members and no old disks.
It found one split that needs no marks: a side of a fork that removes every member of the other settles by itself. Stewards are already told not to.

| | Before | After |
| --- | --- | --- |
| Servers that work, with eight offices stopped one after the other | 0 of 4 | 4 of 4 |
| Searches that no office can match | 0 of 120 complete | 120 of 120 |
| The first office in the morning | Does not start | Writes after 0.3 s |

That is one run of real processes. 598 seeds of `TestOffices` pass, a third of them with forks, and so does `tidebench nemesis --night --nodes 12 --part-time 8`.

**The cost.** Four voters bear no lying witness, where twelve members did. A newcomer waits 30 s for an office that is off, which may only be cut off.

## The founder that was alone

Every search needs [such a member](bugs/founder-once-alone.md) while it is down. The plan was to give it a new key unasked. That was not built, for two reasons.

1. **A new key changes nothing that a client sees.** A snapshot from the lone time has the old key, the old roster and the old token. Cut off, it acknowledges a write, and another member's complete answer lacks that.
   A new key only lets us say that the writer was no member. Done unasked, it would weaken a promise by default.
2. **The manual's new key moved the trouble.** The founder was the only partner of the second member, so its removal marked that one. Nobody had looked at the second member afterwards.

What makes the founder safe is that no such snapshot runs, which only people know. So `steward make-ordinary` records that word, and the node goes on running.
The admission of a third member prints the command. To sign it there unasked would be one line, at the price of the first point.
