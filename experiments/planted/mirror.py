#!/usr/bin/env python3
"""Plants one fault of mirrors that answer at a time, and shows which stories and seeds find it.

Run from the root of the repository. Arguments go to the simulation, such as `-seeds 200`.
"""
import sys
from plant import plant

FAULTS = [
    ("No wait after a drop", "../witness/naming.go", "manifest.Lease + ask.MaxDeadline + time.Second", "0*manifest.Lease + 0*ask.MaxDeadline + time.Second"),
    ("A forgotten pledge named no mirror", "../witness/recovery.go", "w.drop(unknownMirror)", ""),
    ("A planner asks a mirror that nobody vouches for", "../planner/eliminate.go", "p == nil || e.Fresh(el.start)", "p == nil || e != nil"),
    ("A delete waits only for the node's searches", "ticket.go", "max(t.held, receipt.Held)", "0"),
    ("A mirror's start forgets the searches before", "../mirror/follower.go", "f.inherited-now.Mono", "0"),
    ("A mirror answers without a check", "mirror.go", "!m.Follower.Current() && (p == nil || p.Number != req.Pledge)", "p != nil && false"),
    ("The check ignores how far the node has written", "../witness/replica.go", " || !q.replica.lineage.explains(m.stamps[progress].position(), q.reached)", ""),
    ("Witnesses may follow the mirror at any distance", "ticket.go", "now.Age(t.asked) < witness.MirrorTime", "true"),
    ("A write does not wait for the mirror", "../mirror/ticket.go", "case !s.Awaited:", "case !s.Awaited || s.Problem == nil:"),
]

sys.argv[1:1] = ["-run", "TestMirrors|TestStories/mirror"]
plant("internal/node/core", FAULTS)
