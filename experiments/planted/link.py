"""Faults by which a link delivers twice, can be turned against a third party, or feeds an overload."""
from fault import Fault, Tests

TESTS = (Tests("transport/link", "^Test"), Tests("testing/simlink"))

FAULTS = [
    Fault("A datagram is taken twice", "transport/link/datagram.go", "in.packets.has(packet) || ", ""),
    Fault("A retry is delivered as a new request", "transport/link/reply.go", "if s.seen.has(p.number) {", "if false {"),
    Fault("A reply that is sent again is delivered again", "transport/link/request.go", " && !s.answered.has(p.number)", ""),
    Fault("A reply is lost with no word", "transport/link/request.go", "said == forgotten && r.deadline == never", "false"),
    Fault("Retries have no budget", "transport/link/retry.go", "if q.spent+retryCost > int64(requests) {", "if false {"),
    Fault("A retry joins the queue that holds the first try", "transport/link/reply.go", "case queued == nil && s.resendLocked", "case s.resendLocked"),
    Fault("A relay takes data beyond the credit", "transport/link/relay.go", "h.credit.Add(-int64(len(data))) < 0", "h.credit.Add(-int64(len(data))) < -1<<40"),
    Fault("A relay passes on any number of envelopes", "transport/link/relay.go", " || !m.admitsEnvelope(s.link, in.now, int64(len(datagram)))", ""),
    Fault("A busy process passes for a queue", "transport/link/ping.go", "micros(in.at), micros(in.now - in.at)", "micros(in.now), 0"),
]
