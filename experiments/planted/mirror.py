"""Faults of mirrors that answer."""
from fault import Fault, sim

TESTS = (sim("TestStories/mirror"),)

FAULTS = [
    Fault("A forgotten pledge named no mirror", "replication/witness/check_echo.go", "w.mirrors.drop(unknownMirror)", ""),
    Fault("A planner asks a mirror that nobody vouches for", "search/planner/eliminate.go", "!el.pledges.Newest(member.ID, p)", "false"),
    Fault("A delete waits only for the node's searches", "node/core/writewait.go", "max(w.receipt.Held, receipt.Held)", "time.Duration(0)"),
    Fault("A mirror answers without a check", "node/core/mirror.go", "!m.Follower.Current() && (!grant.Checked || req.Pledge < grant.Committed)", "false"),
    Fault("The check ignores how far the node has written", "replication/witness/released_inquirer.go", " || !r.lineage.explainsWith(log, m.stamps[progress].position(), reached)", ""),
    Fault("Witnesses may follow the mirror at any distance", "node/core/writewait.go", "now.Age(asked) >= witness.MirrorTime", "false && now.Age(asked) >= witness.MirrorTime"),
    Fault("A write does not wait for the mirror", "replication/mirror/ticket.go", "case !s.Awaited:", "case !s.Awaited || s.Problem == nil:"),
    Fault("A manifest shows a pledge that the mirror lacks", "replication/witness/pledge_change.go", "if w.mirrorLacksPending() {", "if false {"),
    Fault("Witnesses hear of a pledge that the mirror lacks", "replication/witness/released_mirror.go", "return w.phase == checked && w.pledges.handsOver() &&", "return false &&"),
    Fault("Receipts list no leases", "replication/witness/ward_addenda.go", "w.leasesFor(d, now.Mono)", "nil"),
    Fault("A delete waits only for the lease", "replication/witness/released_lease.go", "return l.at + leaseReach, true", "return l.at + rules.LeaseTime, true"),
    Fault("A witness forgets its leases at a start", "replication/witness/released_lease.go", ", {anyProcess, w.openedAt}", ""),
    Fault("A new process needs no new pledge", "replication/witness/released_lease.go", "p.unpledged || p.named && process != p.process", "false"),
    Fault("A node shows what its absent mirror lacks", "replication/witness/released_outdate.go", "if !s.MirrorNamed ||", "if true ||"),
    Fault("An outdated mirror's lease is not waited out", "replication/witness/released_outdate.go", "now.Mono + rules.LeaseTime", "now.Mono"),
    Fault("A lease is renewed under an old pledge", "replication/witness/released_inquirer.go", "!inForce && !pending || ", "!inForce && !pending && false || "),
]
