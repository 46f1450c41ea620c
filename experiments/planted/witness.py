"""Faults of witnessed writes."""
from fault import STORIES, Fault, Tests

TESTS = (Tests("membership/witness"), STORIES)

FAULTS = [
    Fault("No write waits for its witnesses", "membership/witness/rounds.go", "\tif len(r.sets) == 0 || r.draining {\n\t\treturn nil", "\tif true {\n\t\treturn nil"),
    Fault("A write rides on a round that began before it", "membership/witness/rounds.go", "round: r.round + 1, wake", "round: max(r.round, r.complete+1), wake"),
    Fault("One witness is a write quorum", "membership/witness/rounds.go", "len(stored) - pledge.WriteQuorum(len(set))", "len(stored) - 1"),
    Fault("A reply counts for ever", "membership/witness/holder.go", " && now.Age(h.askedAt) < quorumTime", ""),
    Fault("A witness confirms before it syncs", "membership/witness/witness.go", "w.saveAddenda(); err != nil", "error(nil); err != nil"),
    Fault("A witness confirms an outdated process", "membership/witness/wardship.go", "\t\tif current {\n\t\t\tw.hearAddendum", "\t\tif true {\n\t\t\tw.hearAddendum"),
    Fault("A listing outlives a higher addendum", "membership/witness/listing.go", "d.listed, w.wardship.change = false, true", "_ = d"),
    Fault("A witness that starts does not abstain", "membership/witness/wardship.go", "d.Doubt = d.Doubt || old", "d.confirmed, d.current = true, true"),
    Fault("A merge needs one other", "membership/witness/merge.go", "len(others) < d.mergeQuorum(len(set))", "len(others) < 1"),
    Fault("A merge does not wait", "membership/witness/merge.go", "mergeWait = quorumTime + time.Second", "mergeWait = 0 * time.Second"),
    Fault("A planner takes any listing", "membership/witness/standing.go", " && !m.Edition().Before(h.Edition)", ""),
    Fault("A planner takes one witness too few", "membership/witness/standing.go", "need := pledge.ReadQuorum(len(witnesses))", "need := max(pledge.ReadQuorum(len(witnesses))-1, 1)"),
    Fault("A copy trusts its mark alone", "membership/witness/recovery.go", "if c != nil && w.mayStillRun(rival) {", "if false {"),
    Fault("A copy trusts its witnesses alone", "membership/witness/recovery.go", "w.rival = !w.cfg.Place.outlives(Place(w.place))", "w.rival = false"),
    Fault("A clean stop is not noted", "membership/witness/takeover.go", "w.place == 0 ||", "true ||"),
    Fault("A commit does not wait for the old witnesses to hold the manifest", "membership/witness/pledging.go", " && w.rounds.shown(c, w.chosen)", ""),
    Fault("A witness vouches for a pledge that was handed over", "membership/witness/addenda.go", "d.joint && committed(d.Stamps[header], m)", "false"),
]
