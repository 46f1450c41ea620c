#!/usr/bin/env python3
"""Plants one fault of mirrors that answer at a time, and shows which stories and seeds find it.

Run from the root of the repository. Arguments go to the simulation, such as `-seeds 200`.
"""
import sys
from plant import plant

FAULTS = [
    ("No wait after a drop", "../../membership/witness/naming.go", "manifest.Lease + ask.MaxDeadline + time.Second", "0*manifest.Lease + 0*ask.MaxDeadline + time.Second"),
    ("A forgotten pledge named no mirror", "../../membership/witness/recovery.go", "w.drop(unknownMirror)", ""),
    ("A planner asks a mirror that nobody vouches for", "../../search/planner/eliminate.go", "p == nil || e.Fresh(el.start)", "p == nil || e != nil"),
    ("A delete waits only for the node's searches", "ticket.go", "max(t.held, receipt.Held)", "0"),
    ("A mirror answers without a check", "mirror.go", "!m.Follower.Current() && (!grant.Checked || req.Pledge < grant.Committed)", "false"),
    ("The check ignores how far the node has written", "../../membership/witness/replica.go", " || !r.lineage.explains(m.stamps[progress].position(), reached)", ""),
    ("Witnesses may follow the mirror at any distance", "ticket.go", "now.Age(t.asked) >= witness.MirrorTime", "false"),
    ("A write does not wait for the mirror", "../../storage/mirror/ticket.go", "case !s.Awaited:", "case !s.Awaited || s.Problem == nil:"),
    ("A mirror answers after its lease", "mirror.go", " || !grant.Leased(m.cfg.Clock())", ""),
    ("Receipts list no leases", "../../membership/witness/addenda.go", "w.wardship.leasesFor(d, now)", "leases{}"),
    ("A delete waits only for the lease", "../../membership/witness/lease.go", "return l.at + leaseReach, true", "return l.at + leaseTime, true"),
    ("A witness forgets its leases at a start", "../../membership/witness/lease.go", ", {anyProcess, k.openedAt}", ""),
    ("A new process needs no new pledge", "../../membership/witness/lease.go", "p.unpledged || p.named && process != p.process", "false"),
    ("A lease is renewed under an old pledge", "../../membership/witness/replica.go", "!inForce && !pending || ", ""),
]

sys.argv[1:1] = ["-run", "TestMirrors|TestStories/mirror"]
plant("internal/node/core", FAULTS)
