"""Faults by which a record reaches a client after its delete was acknowledged."""
from fault import Fault, Tests, sim

REMOTE = sim("TestADeleteWaitsForARemoteClient")
OWNER = (Tests("search/answer"), REMOTE)
PLANNER = (Tests("search/planner", "Release|Recall"), REMOTE)
HANDED = (Tests("search/planner", "Handed|OnlyItsOwnNode"),)
REAL = Tests("command", "TestNoByteOfAReplyIsSentAgain|TestADeleteWaitsUntilAClient")
SOCKET = (Tests("node/port/delivery"), REAL)

FAULTS = [
    Fault("A connection is not reset when its records are due", "node/port/delivery/flights.go", "err != nil || overdue ||", "err != nil || overdue && false ||", SOCKET),
    Fault("The kernel resends for a paused process without limit", "node/port/delivery/flights.go", "out.patienceLocked(due.Sub(now))-resetAhead", "time.Hour+out.patienceLocked(due.Sub(now))", SOCKET),
    Fault("A later flight lengthens the kernel's limit", "node/port/delivery/flights.go", "least = min(least, f.due.Sub(f.sent))", "_ = f", SOCKET),
    Fault("Joined flights are due with the later", "node/port/delivery/flights.go", "clock.Sooner(out.flights[last].due, f.due)", "f.due", SOCKET),
    Fault("Bytes count as delivered once the kernel has them", "node/port/delivery/flights.go", "written-int64(state.Queued)", "written", SOCKET),
    Fault("A follow ends without waiting for the client", "node/port/delivery/flights.go", "w.await(end, due, nil); delivered != nil", "_, _ = end, due; delivered != nil", SOCKET),
    Fault("A delete does not wait for a listing's client", "node/permit/local.go", "o.far.Await(o.forgotten)", "", (REAL,)),
    Fault("A remote client's search does not linger", "node/permit/lease.go", "req.Linger = l.far != nil || ", "req.Linger = ", (REAL,)),
    Fault("A search is released when its hold expires", "node/permit/lease.go", "l.far.Await(nil)", "", (Tests("node/permit"), REAL)),
    Fault("A remote client's search outlasts an owner's restart", "node/permit/lease.go", "min(req.Deadline, longestFarSearch)", "req.Deadline + 0", (Tests("node/permit"),)),
    Fault("A delete does not wait for lingering records", "search/answer/handouts.go", "until = max(until, h.inherited, h.wholeHold)", "until = max(h.inherited, h.wholeHold)", OWNER),
    Fault("A crowded owner lets a record go", "search/answer/handouts.go", "\t\tuntil += ask.Linger\n", "", OWNER),
    Fault("An ask releases the one at its mark too", "search/answer/lingering.go", "held.id < of.below", "held.id <= of.below", OWNER),
    Fault("A cancel releases every ask of its planner", "search/answer/lingering.go", "(held.id == req.ID || named)", "(true || named)", OWNER),
    Fault("Another process of the planner may release", "search/answer/lingering.go", "l.byPlanner[planner{from, req.Released.Planner}]",
          "func() *lingerers { for p, of := range l.byPlanner { if p.machine == from && p.process != req.Released.Planner { return of } }; return l.byPlanner[planner{from, req.Released.Planner}] }()", OWNER),
    Fault("The mark passes a search that is not released", "search/planner/release.go", "first = u.searches[0].serial", "", PLANNER),
    Fault("The mark passes all but the last search", "search/planner/release.go", "first = u.searches[0].serial", "first = u.searches[len(u.searches)-1].serial", PLANNER),
    Fault("Every reply passes for one with no hits", "search/planner/calls.go", "!ask.HasHits(reply.Payload)", "true", PLANNER),
    Fault("A recall releases whatever it names", "search/planner/release.go", "return lingers || id>>callBits > u.last", "return lingers && false", PLANNER),
    Fault("A planner answers another process's recall", "search/planner/release.go", "req.Released.Planner != p.unreleased.planner", "false", PLANNER),
    Fault("A handed search holds records only until the mirror's deadline", "search/planner/calls.go", "cs.job.deadline+cs.job.early-now", "cs.job.deadline-now", HANDED),
    Fault("A handed search is released when the mirror replies", "search/planner/deputy.go", "d.held = append(d.held, e)", "e.release()", HANDED),
    Fault("A handed search misses the node's latest writes", "search/planner/handover.go", "own != nil {", "own != nil && false {", HANDED),
    Fault("A handed search may come from any member", "search/planner/deputy.go", "from.Machine != leaderOf(d.planner.cfg.Self.Member())", "false", HANDED),
    Fault("A search is released when it ends", "search/planner/release.go", "\tif !held {\n", "\tif p.unreleased.remove(serial); !held {\n", PLANNER),
]
