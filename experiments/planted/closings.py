"""Faults of closings, juries and notices."""
from fault import Fault, Tests, sim

TESTS = (sim("^TestStories$/^(closing-|notice|witnesses-dwindle)"), Tests("replication/witness", "Clos"))
WITNESS = "replication/witness/"

FAULTS = [
    Fault("A closed witness confirms writes", WITNESS + "ward.go", "if d.closed() {", "if false {"),
    Fault("A closing is not saved", WITNESS + "ward_addenda.go", "c.closedIn = f.Uint()", "f.Uint()"),
    Fault("A closed witness parts", WITNESS + "pledge_parting.go", " && !d.closed()", ""),
    Fault("A lift needs no assent", WITNESS + "ward_closing.go", ">= rules.AssentQuorum(len(l.jury))", ">= 0"),
    Fault("A juror that assents goes on carrying", WITNESS + "ward_jury.go", "delete(j.carried, owner)", ""),
    Fault("A juror that assents is not barred", WITNESS + "ward_jury.go", "j.barred[owner] = now.Mono + rules.BarTime", ""),
    Fault("An owner warns no witness", WITNESS + "owner_tell.go", "w.panel.mayBeClosed(now)", "false"),
    Fault("A juror learns nothing from the others", "replication/vouching/jury.go", "_, ok = ps.carried(m)", ""),
    Fault("A node that has given notice goes at once", "node/core/member.go", " || needed", " || needed && false"),
    Fault("A node that has given notice closes nobody", WITNESS + "ward_notice.go", "return n.given() && max(", "return false && max("),
    Fault("A node with no witness to spare waits as usual", WITNESS + "panel.go", "else if hurries {", "else if hurries && false {"),
]
