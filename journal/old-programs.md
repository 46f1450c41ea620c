# Deleting the code for old programs

**Status: current.**

## The problem

Every release had left its forms beside the next one's: two versions of the link's exchanges, two writers of heads, frames, addenda, logs and segments, and branches for peers that misread a search.
About 95 comments named an old release. Work on any of those packages had to keep both ways alive.

## The choice

An alliance upgrades one node at a time from the last release, 0.5.0, and from no earlier one. Stored data of every release still opens.

| What | Fate | Why |
| --- | --- | --- |
| Version 3 of the link | Gone | 0.5.0 speaks 4 |
| Writers of old heads, gossip frames, addenda, logs and format 4 segments | Gone | 0.5.0 reads the new forms whatever it takes its peer for |
| Their readers | Stay | 0.5.0 signs the old head at a start, sends old frames to a neighbour that it has not heard, and old addenda to a witness that has not greeted it |
| Offers, the frame's format and the mirror's flags | Still sent | Without them 0.5.0 would take this release for 0.3.0 or 0.4.0 |
| Coarse ranks, strict pages, misplaced cursors, and `forward` without positions | Gone | Only 0.4.0 needed them. An ask for coarse ranks is `unsupported`, and never answered with fine ones |
| The mirror that answers without being paired, and the seeds that play it | Stay | Both releases name one while a witness has yet to greet them. It goes with the next change of leases |
| The writer of the old catalogue | Stays | The copy of a store that was never migrated needs it |

0.4.0 speaks version 4 of the link too, so the version cannot refuse it. It is known by an offer that it lacks, and is answered with a range of no version, so that its own `status` also says `UNSUPPORTED`.

## What it cost, and wrong guesses

- The writers were also what tested the readers. Thirteen segments of format 4 and two old heads are now files, and the old frames and addenda are written in the tests. Searches of format 4 are now compared with a scan only for records that are points.
- We took the deletion to change no behaviour between current programs. But a node's first head now leaves at once, which moved the simulation's timing, and showed [a race in a new register](bugs/README.md#mirrors-and-fail-over) that the order of two replies had hidden from its test.
- The refusal of 0.4.0 is tested by its greeting alone, and not against a build of that release.

## The parts of `Witness`

The role of witnessing others became `Wards`, with 50 methods, and the quorums and times of safety became package `rules`. The traces of 48 seeds, four of each kind, were the same before and after.
That left `Witness` 234 methods, against an aim of 150. [witness-parts](witness-parts.md) has the rest.
