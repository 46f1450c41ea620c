"""L5: a bulk of 63 MiB in which no property name repeats takes far more than the 315 MiB that it is charged.

CONTROL=1 gives every record the same names."""
import random
from lib import *

SERVE_FLAGS += ["--memory-mib", "300"]  # so that the peak is not garbage
a, = cluster(1)
random.seed(1)
usual = [random.randbytes(14).hex() for _ in range(100)]


def names():
    return {name if CONTROL else random.randbytes(14).hex(): 1 for name in usual}


r = a.bulk([feature("r%d" % i, **names()) for i in range(17_500)], timeout=300)
assert r.status == 200, r
time.sleep(5)  # for its segment to be written
verdict(a.peak > 480, "the bulk took the node to %d MiB" % a.peak)
