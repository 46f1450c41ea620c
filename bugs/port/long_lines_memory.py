"""L5: a bulk of 8 MiB of lines, each 10 to 20 degrees long, takes far more than the 40 MiB that it is charged.

CONTROL=1 makes them a thousandth as long."""
import random
from lib import *

os.environ["GOMEMLIMIT"] = "100MiB"  # so that the peak is not garbage
a, = cluster(1)
random.seed(1)


def line():
    x, y, scale = random.randint(-150, 150), random.randint(-60, 60), 0.001 if CONTROL else 1
    return {"type": "LineString", "coordinates": [[x, y], [x + random.randint(10, 20) * scale, y + random.randint(10, 20) * scale]]}


r = a.bulk([feature("r%d" % i, line()) for i in range(55_000)], timeout=300)
assert r.status == 200, r
verdict(a.peak > 160, "the bulk took the node to %d MiB" % a.peak)
