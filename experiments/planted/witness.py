"""Faults of witnessed writes."""
from fault import STORIES, Fault, Tests

TESTS = (Tests("replication/witness"), STORIES)

FAULTS = [
    Fault("No write waits for its witnesses", "replication/register/sole.go", "\tif m.sole.Duty != Witnessed {\n\t\treturn nil", "\tif true {\n\t\treturn nil"),
    Fault("A write rides on a round that began before it", "replication/register/sole.go", "m.state == Serving)\n\treturn t", "m.state == Serving)\n\tt.after = min(t.after, m.reign.waitingAt-1)\n\treturn t"),
    Fault("One witness is a write quorum", "replication/register/quorum.go", "\t\treturn rules.WriteQuorum(witnesses), true", "\t\treturn 1, true"),
    Fault("A reply counts for ever", "replication/register/round.go", "by.fresh(now) && by.asked", "by.exists() && by.asked"),
    Fault("A witness confirms before it syncs", "replication/witness/witness.go", "w.wards.tryAddenda(now)", "w.wards.unlogged = false"),
    Fault("A witness confirms an outdated process", "replication/witness/ward.go", "w.owe(from, m)\n\t\treturn nil", "w.owe(from, m)\n\t\treturn d"),
    Fault("A listing outlives a higher addendum", "replication/witness/ward_listing.go", "d.listed, w.change = false, true", "_ = d"),
    Fault("A witness that starts does not abstain", "replication/witness/ward.go", "return w.openAddenda()", "for _, d := range w.state.Wards {\nd.confirmed, d.current = true, true\n}\nreturn w.openAddenda()"),
    Fault("A merge needs one other", "replication/witness/ward_merge.go", "len(others) < d.mergeQuorum(len(set))", "len(others) < 1"),
    Fault("A merge does not wait", "replication/rules/times.go", "MergeWait = ReplyTime + time.Second", "MergeWait = 0 * time.Second"),
    Fault("A planner takes any listing", "replication/vouching/vouching.go", " && !m.Edition().Before(h.Edition)", ""),
    Fault("A planner takes one witness too few", "replication/vouching/vouching.go", "p.Witnesses, ps.readQuorum(m)", "p.Witnesses, max(ps.readQuorum(m)-1, 1)"),
    Fault("A newcomer stays empty for ever", "replication/vouching/vouching.go", "ok && ps.now.Age(asOf) < manifest.Lease", "ok && manifest.Lease > 0"),
    Fault("A second admission shows a member empty", "replication/witness/ward_listing.go", "once := w.node.members()", "once := true || w.node.members()"),
    Fault("One beat shows a newcomer empty", "summary/view/newcomers.go", "need := old.Half()", "need := 1", (Tests("summary/view"),)),
    Fault("A lone member shows a newcomer empty", "summary/view/newcomers.go", " || len(old.Members) == 1", "", (Tests("summary/view"),)),
    Fault("A copy trusts its mark alone", "replication/witness/check_echo.go", "if c != nil && w.mayStillRun(rival) {", "if false {"),
    Fault("A copy trusts its witnesses alone", "replication/witness/owner.go", "w.rival = !w.cfg.Place.outlives(Place(w.place))", "w.rival = false"),
    Fault("A clean stop is not noted", "replication/witness/key_takeover.go", "w.place == 0 ||", "true ||"),
    Fault("A commit does not wait for the old witnesses to hold the manifest", "replication/witness/pledge_change.go", " && w.panel.holdsManifest(c, w.pledges.chosen)", ""),
    Fault("A witness vouches for a pledge that was handed over", "replication/witness/ward_addenda.go", "d.joint && committed(d.Stamps[header], m)", "false"),
]
