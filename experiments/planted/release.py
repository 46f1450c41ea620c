#!/usr/bin/env python3
"""Plants one early release of a remote client's records at a time, and shows which tests find it.

Run from the root of the repository. Arguments go to the simulation, such as `-seeds 200`.
"""
from plant import plant

FAULTS = [
    ("An ask releases all earlier searches", "release.go", "first = u.searches[0].serial", "first = u.searches[len(u.searches)-1].serial"),
    ("A recall releases whatever it names", "release.go", "return lingers || id>>callBits > u.last", "return lingers && false"),
    ("A search is released when it ends", "release.go", "\tif !held {\n\t\tp.unreleased.remove(serial)\n", "\tif p.unreleased.remove(serial); !held {\n"),
    ("Every reply passes for one with no hits", "calls.go", "!ask.HasHits(reply.Payload)", "true"),
]

plant("internal/search/planner", FAULTS)
