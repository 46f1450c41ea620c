# Losses and wrong answers that have no cure (open)

**Found by** the developers, and by comparing the manual's promises. Two runs that look alike prove nothing where a node can refuse in both. So for each we asked what refusing would cost. Here it would refuse all ordinary work, or come too late.

| Bug | The sound run that looks the same | Why refusing is no cure | Test, expected to fail |
| --- | --- | --- | --- |
| A lone node [misses a snapshot or a clone](unwitnessed-rollback.md) (K103) | Any reboot | Every start would need an operator, who knows no more after an automatic restore. A snapshot with its memory has no start at all | `sim.TestKnownIssues` |
| A founder [goes back to when it was alone](founder-once-alone.md) (K104) | The same | The same. Its disk is from before it could learn that it has anything to doubt | `sim.TestKnownIssues` |
| [Too many witnesses go back or lie](bare-quorum.md) (K106) | There was no write | If all who stored a write go back, no quorum finds it. Waiting for every witness would stop work whenever one is off | `sim.TestKnownIssues` |
| [A process is cloned with its memory](clone-beside-a-liar.md) (K113) | One process, whose messages come twice | Each clone knows only what the original knew | `witness.TestKnownCloneOfAProcessThatKeepsItsLease` |
| Members that were removed while cut off go on (K114) | The others are down, and nobody was removed | Under half already doubt their roster. If more did too, one member that is down would stop every search, since a steward may have handed it any step | `sim.TestKnownIssues` |
| A proxy delivers a write late (K125) | The client has just sent it | The bytes are those of any write. Only the client can add what tells them apart, as `If-Match` does | `bugs/run held-write` |
| The network [holds a reply for over 9 s](record-waits-in-the-uplink.md) (K127) | The client or planner is dead | The record has left before the delete comes. A delete that waited for word of it would never end, and any bound can be passed | `bugs/run held-packet` |
| A proxy buffers a reply (K128) | The client has it | The proxy acknowledges the bytes as a client does | `bugs/run buffered-reply` |
| [Damage from before the spares](segment-lost-whole.md) (K129) | | The bytes are nowhere. The node does refuse, and says what is lost | `bugs/run damage-before-the-upgrade` |
| A disk with no mirror is lost (K130) | | The same. Only a second copy helps, and no member may store another's records unasked | `sim.TestKnownOutages` |
| [False statistics sway an order](weights-not-of-one-index.md) (K141) | The member has such records | Any bound changes some honest page, and the liar could store the records | `planner.TestFalseStatisticsCannotHalveAWeight` |

## Where the reasoning did not stand

- K106 and K113 could be narrowed, and were, by wider quorums.
- K128 also names planners of 0.3.0, whose kernel sends a lost reply again however late. No wait of the owner's is long enough. It could refuse their asks, but that would split an alliance during its upgrade, which ends the bug. `bugs/run old-planner` shows it.
- K128's guard needs Linux 5.4, and has never run on macOS. That is untested, and not shown to be incurable.
- K103 and K104 would shrink to snapshots of memory if a lone node needed `vouch` at every start. The manual promises that a reboot needs no operator, so we kept them.
