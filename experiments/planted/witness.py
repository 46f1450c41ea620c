"""Faults of witnessed writes."""
from fault import STORIES, Fault, Tests

TESTS = (Tests("membership/witness"), STORIES)

FAULTS = [
    Fault("No write waits for its witnesses", "membership/register/sole.go", "\tif m.sole.Duty != Witnessed {\n\t\treturn nil", "\tif true {\n\t\treturn nil"),
    Fault("A write rides on a round that began before it", "membership/register/sole.go", "m.state == Serving)\n\treturn t", "m.state == Serving)\n\tt.after = min(t.after, m.reign.waitingAt-1)\n\treturn t"),
    Fault("One witness is a write quorum", "membership/register/quorum.go", "\t\treturn write, true", "\t\treturn 1, true"),
    Fault("A reply counts for ever", "membership/register/round.go", "by.fresh(now) && by.asked", "by.exists() && by.asked"),
    Fault("A witness confirms before it syncs", "membership/witness/witness.go", "w.saveAddenda(); err != nil", "error(nil); err != nil"),
    Fault("A witness confirms an outdated process", "membership/witness/wardship.go", "w.wardship.owe(from, m)\n\t\treturn nil", "w.wardship.owe(from, m)\n\t\treturn d"),
    Fault("A listing outlives a higher addendum", "membership/witness/listing.go", "d.listed, w.wardship.change = false, true", "_ = d"),
    Fault("A witness that starts does not abstain", "membership/witness/wardship.go", "d.Doubt = d.Doubt || old", "d.confirmed, d.current = true, true"),
    Fault("A merge needs one other", "membership/witness/merge.go", "len(others) < d.mergeQuorum(len(set))", "len(others) < 1"),
    Fault("A merge does not wait", "membership/witness/merge.go", "mergeWait = quorumTime + time.Second", "mergeWait = 0 * time.Second"),
    Fault("A planner takes any listing", "membership/witness/standing.go", " && !m.Edition().Before(h.Edition)", ""),
    Fault("A planner takes one witness too few", "membership/witness/standing.go", "need := pledge.ReadQuorum(len(witnesses))", "need := max(pledge.ReadQuorum(len(witnesses))-1, 1)"),
    Fault("A copy trusts its mark alone", "membership/witness/recovery.go", "if c != nil && w.mayStillRun(rival) {", "if false {"),
    Fault("A copy trusts its witnesses alone", "membership/witness/recovery.go", "w.rival = !w.cfg.Place.outlives(Place(w.place))", "w.rival = false"),
    Fault("A clean stop is not noted", "membership/witness/takeover.go", "w.place == 0 ||", "true ||"),
    Fault("A commit does not wait for the old witnesses to hold the manifest", "membership/witness/pledging.go", " && w.holdsManifest(c, w.chosen)", ""),
    Fault("A witness vouches for a pledge that was handed over", "membership/witness/addenda.go", "d.joint && committed(d.Stamps[header], m)", "false"),
]
