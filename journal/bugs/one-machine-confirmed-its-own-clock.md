# Members on one machine confirmed its fast clock for the shelves

**Found by** the independent tester of the fixes to disks and clocks (wardens-1).

**How it showed.** Three members had one host, whose clock was a year ahead during a load. An embargoed record went to the shelves, and stayed public once the clock was right.

**Cause.** [An earlier fix](shelves-kept-an-embargo-ended.md) asked whether any other clock had been heard. Where all members have one host, each counts as a clock, or no embargo could end. A leading mirror did not ask at all.

**Fix.** At a node and at a mirror, such a record leaves only if a member at another host has been heard, and the archive's clock is not ahead of the confirmed time.

**Cost.** An alliance on one machine keeps every record that has had an embargo off its shelves.

**Test.** `core.TestOnlyAClockAtAnotherHostLetsAnEmbargoedRecordGoToShelves` and `gossip.TestAnAllianceOnOneMachineHearsNoClockElsewhere`. The mirror's case has none.
