"""L2: a legal `within` whose area has thin parts that cross each other in all directions, many millions of times, is never answered, at any deadline.

CONTROL=1 gives the area 40 parts in place of 19,000."""
from lib import *

n = 20 if CONTROL else 9500
box = lambda west, south, east, north: [[[west, south], [east, south], [east, north], [west, north], [west, south]]]
random.seed(1)


def strip():
    """It runs from one side of the square to the other, in any direction."""
    start, end, width = random.uniform(-10, 20), random.uniform(-10, 20), 200 / n
    ring = [[0, start], [10, end], [10, end + width], [0, start + width], [0, start]]
    return [[p[::-1] for p in ring] if random.random() < 0.5 else ring]


def scene():
    a, b, _ = up(alliance(3))
    strips = [strip() for _ in range(2 * n)]
    token = b.must_put(dict(record("plot"), geometry={"type": "Polygon", "coordinates": box(1, 1, 9, 9)}))
    time.sleep(3)
    began = time.monotonic()
    status, body, _ = http("POST", a.url + "/search", {"within": {"type": "MultiPolygon", "coordinates": strips}, "after": [token], "deadline_ms": 10_000}, timeout=60)
    need(status == 200 or body["coverage"]["missing"][0]["reason"] == "timeout", body)
    return status != 200, "%d after %.1f s" % (status, time.monotonic() - began)


main(scene)
