"""L2: a legal `within` whose area has parts that cross each other many millions of times is never answered, at any deadline.

CONTROL=1 gives the area 40 parts in place of 19,000."""
from lib import *

a, b, c = cluster(3)
n = 20 if CONTROL else 9500
box = lambda west, south, east, north: [[[west, south], [east, south], [east, north], [west, north], [west, south]]]
edges = [(round(10 * i / n, 6), round(10 * (i + 1.5) / n, 6)) for i in range(n)]
strips = [box(low, 0, high, 10) for low, high in edges] + [box(0, low, 10, high) for low, high in edges]
token = b.load([dict(feature("plot"), geometry={"type": "Polygon", "coordinates": box(1, 1, 9, 9)})])
time.sleep(3)
r = a.search({"within": {"type": "MultiPolygon", "coordinates": strips}, "after": [token], "deadline_ms": 10_000})
assert r.status == 200 or r.json()["coverage"]["missing"][0]["reason"] == "timeout", r
verdict(r.status != 200, "%d after %.1f s" % (r.status, r.took))
