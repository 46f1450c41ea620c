# A lying relay and a wrong clock made an old beat young

**Found by** the designers, who recorded it as a limit (K11).

**How it showed.** A planner with a slow clock restarted. A relay gave it a dead member's last beat with an age of zero, and it ruled that member out by an old manifest. An owner's fast clock did the same.
A planner whose hypervisor had stopped both of its clocks needed no liar.

**Cause.** A beat's age is the greater of the relays' sum and the time since its date. Each machine took its own word for the date. And Go's monotonic clock leaves out a suspension, which only `Instant.Age` made up for.

**Fix.** Each frame carries its sender's date, in a field that earlier releases skip. An owner dates its beats no later, and a planner judges them at no earlier a time, than half of its neighbours and at least two show.
The echo bounds when a frame was made, so delay never causes a correction. When the neighbours' time jumps ahead, every entry of the view ages at once. An addendum never makes its owner fresh, whatever age it comes with.
The monotonic clock now adds the time that the kernel has spent suspended.

**Cost.** Seven bytes a frame. A node most of whose neighbours have fast clocks takes members for silent, as if its own were fast, and one among slow clocks is taken for silent.

**What failed.** Believing any one neighbour would let one wrong clock silence every member for six others. Measuring each owner's clock directly needs a link to each, which two members behind NAT never have.

That left a liar among few neighbours, and the first moments after clocks had stood still. [A later fix](stopped-clocks-kept-beats-young.md) refuses there.

**Test.** `gossip/dates_test.go` and `clock.TestTheMonotonicClockCountsASuspension`. No test suspends a real machine.
