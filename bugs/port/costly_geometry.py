"""L2: a legal search whose area has many long edges is never answered over a footprint of the same kind, at any deadline.

CONTROL=1 gives both shapes 1,000 vertices in place of 100,000."""
from lib import *

a, b, c = cluster(3)
n = 1000 if CONTROL else 100_000
zigzag = lambda offset: {"type": "LineString", "coordinates": [[round(offset + i / 1e5 + i % 2 * 50, 6), i % 2 * 50] for i in range(n)]}
token = b.load([dict(feature("track"), geometry=zigzag(1.5))])
time.sleep(3)
r = a.search({"intersects": zigzag(0), "after": [token], "deadline_ms": 10_000})
assert r.status == 200 or r.json()["coverage"]["missing"][0]["reason"] == "timeout", r
verdict(r.status != 200, "%d after %.1f s" % (r.status, r.took))
