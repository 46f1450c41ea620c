# Members that shared a wrong clock ended another's embargo

**Found by** the independent tester of rights (rights-1). [An earlier fix](wrong-clock-moved-embargoes.md) caused it.

**How it showed.** Two of four members went two years ahead. A third, whose clock was right, published a record with a year's embargo. With slow clocks, an ended embargo came back.

**Cause.** Neighbours could overrule a node's own clock, and they were counted by member, although the members of one machine have one clock.

**Fix.** An embargo ends only when the own clock has reached its end, and half of the other machines' have. The archive's clock never goes back below the own one.
`Roster.Clocks` tells machines apart by their addresses. A node whose neighbours are on fewer than three other machines pings further members, and a pong now has a date.

**Cost.** An archive whose own clock is slow is missing from 50 s after an embargo's end until that clock gets there. After a start, no embargo ends until another machine is heard, if the roster has one. Up to three more pings every 1.4 s.

**Considered, and left out.** Waiting for every neighbour's clock. One slow clock would then make six archives missing.

**Test.** `sim.TestOtherMembersClocksNeitherEndAnEmbargoNorBringOneBack` and `gossip.TestMembersOnOneMachineDoNotConfirmItsClock`.
