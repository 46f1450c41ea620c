#!/usr/bin/env python3
"""Plants one fault of witnessed writes at a time in internal/membership/witness, and shows which tests find it.

Run from the root of the repository. Arguments go to the simulation, such as `-seeds 200`.
"""
from plant import plant

FAULTS = [
    ("No write waits for its witnesses", "rounds.go", "\tif len(r.sets) == 0 || r.draining {\n\t\treturn nil", "\tif true {\n\t\treturn nil"),
    ("A write rides on a round that began before it", "rounds.go", "round: r.round + 1, wake", "round: max(r.round, r.complete+1), wake"),
    ("One witness is a write quorum", "rounds.go", "len(stored) - pledge.WriteQuorum(len(set))", "len(stored) - 1"),
    ("A reply counts for ever", "holder.go", " && now.Age(h.askedAt) < quorumTime", ""),
    ("A witness confirms before it syncs", "witness.go", "w.saveAddenda(); err != nil", "error(nil); err != nil"),
    ("A witness confirms an outdated process", "wardship.go", "\t\tif current {\n\t\t\tw.hearAddendum", "\t\tif true {\n\t\t\tw.hearAddendum"),
    ("A listing outlives a higher addendum", "listing.go", "d.listed, w.wardship.change = false, true", "_ = d"),
    ("A witness that starts does not abstain", "wardship.go", "d.Doubt = d.Doubt || old", "d.confirmed, d.current = true, true"),
    ("A merge needs one other", "merge.go", "len(others) < pledge.ReadQuorum(len(set))", "len(others) < 1"),
    ("A merge does not wait", "merge.go", "mergeWait = quorumTime + time.Second", "mergeWait = 0 * time.Second"),
    ("A planner takes any listing", "standing.go", " && !m.Edition().Before(h.Edition)", ""),
    ("A planner takes one witness too few", "standing.go", "need := pledge.ReadQuorum(len(witnesses))", "need := max(pledge.ReadQuorum(len(witnesses))-1, 1)"),
    ("A copy trusts its mark alone", "recovery.go", "if c != nil && w.mayStillRun(rival) {", "if false {"),
    ("A copy trusts its witnesses alone", "recovery.go", "w.rival = !w.cfg.Place.outlives(Place(w.place))", "w.rival = false"),
    ("A claim replaces one that it has not seen", "wardship.go", "m.over == 0 ||", "true ||"),
    ("A clean stop is not noted", "takeover.go", "w.place == 0 ||", "true ||"),
    ("A commit does not wait for the old witnesses to hold the manifest", "pledging.go", " && w.rounds.shown(c, w.chosen)", ""),
    ("A witness vouches for a pledge that was handed over", "addenda.go", "d.joint && committed(d.Stamps[header], m)", "false"),
]

plant("internal/membership/witness", FAULTS)
