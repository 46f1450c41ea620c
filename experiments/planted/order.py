"""Faults by which a write that its client gave up on undoes a later one, or the sweeps of sockets fail to spare writers a refusal."""
from fault import Fault, Tests

TESTS = (
    Tests("node/writeorder"),
    Tests("node/port/arrival"),
    Tests("node/api", "Undo|Dated|NeverRefused|GetThrough|WaitsOnlyForEarlier|Contend|Sweep"),
)

FAULTS = [
    Fault("An overtaken write runs", "node/writeorder/order.go", "if other.arrived.After(t.arrived) {", "if false {"),
    Fault("A write goes second however long the node looked away", "node/writeorder/order.go", ".Sub(t.earliest) > Glance {", ".Sub(t.earliest) > time.Hour {"),
    Fault("A write goes second after its client has left", "node/writeorder/order.go", " || unsure && p.from.HungUpBy(t.arrived)", ""),
    Fault("An abandoned write passes a listing", "node/writeorder/order.go", "len(t.ids) > 0 && p.fencedLocked() || ", ""),
    Fault("What is forgotten overtook nothing", "node/writeorder/order.go", "t.earliest.Before(p.order.forgotten)", "false"),
    Fault("A sweep takes a socket with bytes for empty", "node/port/arrival/listener.go", "\tcase !unread:\n", "\tcase true:\n"),
    Fault("Bytes are dated by their last packet", "node/port/arrival/inbound.go", "state.Packets == in.packets+1 && !state.HungUp", "true"),
    Fault("No sweep comes before a write", "node/writeorder/order.go", "p.from.AwaitEarlier(t.arrived)", ""),
    Fault("Contention is not reported", "node/writeorder/order.go", "p.from.Contended()", ""),
    Fault("The watch looks at no socket", "node/port/arrival/watch.go", "l.sweepSince(time.Now().Add(-watchEvery/2), 0)", ""),
]
