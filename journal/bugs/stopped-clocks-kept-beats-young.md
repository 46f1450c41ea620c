# Stopped or wrong clocks kept old beats young

**Found by** the designers, who recorded it as two limits (K131, K132).

**How it showed.** In the simulation, a planner whose clocks had stood still for a minute called an answer complete that lacked a write of that minute. A planner with a slow clock believed its only neighbour, which lied about a beat's age.

**Cause.** Nothing on a stopped machine shows that time has passed, and a search that ruled everybody out heard from no other. With fewer than three neighbours, a liar's own date decided the check of its word.

**Fix.**

- Every reply to a planner has its sender's date. A search keeps its verdicts only if one date from another machine puts its oldest beat within 30 s. If no reply does, it asks up to eight machines for the date. Failing that, every archive that it had ruled out is missing.
- A beat that has come through a relay is judged by at least the second lowest clock. Until two clocks have been read it is hearsay, and not fresh.
- No beat is judged by a time that all other machines have passed.

[A later fix](one-other-machine-stopped-a-server.md) excepts the members on the planner's own machine.

**Cost.** About eight bytes in each reply. One round trip for a search that needs no other machine, which fails if the deadline is shorter than that. A planner that is cut off refuses at once, where it answered for 29 s.
After a restart among three with one member just stopped, that member is silent up to 15 s before its witnesses list it.

**What failed.** Marking only the roster as in doubt left a partial answer that did not name what it lacked. Taking relayed beats for old whenever a node has one neighbour silenced the members behind a weak relay.

**What remains.** A reply of 0.4.0 has no date and passes, or an upgrade would stop all searches. An owner whose fast clock fewer than two honest members contradict can have its beats replayed by a liar.
A machine's lease on its own archive still goes by its own clocks alone.

**Test.** `sim.TestAPlannerWhoseClocksStoodStillRulesNobodyOutByOldBeats` and `gossip.TestALiarAmongFewNeighboursOfAWrongClockCannotMakeAnOldBeatYoung`. No test stops a real machine's clocks.
`gossip.TestKnownFastOwnerBehindALiar` and `sim.TestKnownLeaseOfAMachineWhoseClocksStoodStill` have what remains.

**Why a date cannot cure the home lease (K330).** A node answers under that only while it hears too few others, perhaps none. One whose clocks stood still for a week and one that has run for a second then have the same state and the same input.
Any rule that refuses the first refuses the second, so the only cure is `home_lease = "0"`. That is the default of a virtual machine, unless its member is part-time. For the lease of 10 s a date would help, at a round trip for each read of the own archive. That has not been built.
