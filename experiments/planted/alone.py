"""Faults of home leases and queued writes."""
from fault import Fault, Tests, sim

TESTS = (sim("HomeLease|Owe|Debt|WronglyVouched"), Tests("testing/alonetest"))
HOME, STEPS = "replication/witness/key_home.go", "replication/witness/key_home_steps.go"

FAULTS = [
    Fault("A delete does not wait", "node/core/home.go", "len(w.deleted) == 0 || w.registered", "true"),
    Fault("An earlier delete is forgotten", "node/core/home.go", "w.member.hasDeleted.Store(true)", "w.member.hasDeleted.Store(w.ops != nil && w.ops[0].MayBeAbsent == false)"),
    Fault("A copy is taken to have the folder's deletes", HOME, "h.foreign = c.Owed, true;", "h.foreign = c.Owed, c.Owed > 0;"),
    Fault("A home lease never ends", HOME, "max(v.length-age, 0)", "v.length"),
    Fault("Any reboot proves an end", HOME, " && h.hardware.shares(c.Hardware)", ""),
    Fault("No reboot proves an end", HOME, "h.hardware.shares(c.Hardware)", "false"),
    Fault("The folder does not keep the debt", HOME, "n.Last, n.Owed, n.Unheard", "n.Last, 0, n.Unheard"),
    Fault("The claim does not carry the debt", HOME, "homeTerms{h.length, h.carried, h.hardware}", "homeTerms{h.length, 0, h.hardware}"),
    Fault("A claim is not signed again when the debt grows", STEPS, "h.left(now) > h.carried", "false"),
    Fault("A debt that is paid comes back from the last claim", HOME, "{n.Last.Nonce: n.Last.Owed}", "{}"),
    Fault("Vouch waits for no witness", HOME, "h.unheard, h.among = h.feared(), among", "_ = among"),
    Fault("The start after a vouch passes over earlier claims", HOME, "h.settled, h.crashed = n.Settled, n.Crashed", ""),
    Fault("Vouch after a reset owes nothing", STEPS, 'w.evidence.doubts(false) == "" && ', ""),
    Fault("A new key owes nothing", STEPS, " && !w.inherited()", ""),
    Fault("A node pairs while it owes", "replication/witness/owner_pair.go", "w.Home.owed == 0 && ", ""),
    Fault("A home lease serves every ask", "search/answer/reader.go", "req.AtHome && from == a.cfg.Admission.Self().FirstMachine()", "true"),
    Fault("A home lease serves a cursor of changes", "search/planner/eliminate.go", " && el.MinCoverage < 1 && el.Since == nil", " && el.MinCoverage < 1"),
    Fault("An unconfirmed answer is complete", "search/planner/coverage.go", "c.RosterInDoubt = true // it", "// it"),
    Fault("A queued write gets a 200", "node/api/queue.go", "status = http.StatusAccepted", ""),
    Fault("A listing needs no lease", "node/api/list.go", "len(l.entries) > 0 &&", "false &&"),
    Fault("A write that is lost is confirmed", "node/api/queue.go", "return s.giveUp(w, r, token)", "return sendJSON(w, http.StatusOK, schema.Fate{Acknowledged: true})"),
]
