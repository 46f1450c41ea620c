"""L5: a bulk of 63 MiB in which no word repeats takes far more than the 320 MiB that it is charged.

CONTROL=1 draws the words from a thousand."""
import random
from lib import *

os.environ["GOMEMLIMIT"] = "400MiB"  # so that the peak is not garbage
a, = cluster(1)
random.seed(1)
usual = [random.randbytes(16).hex() for _ in range(1000)]
word = lambda: random.choice(usual) if CONTROL else random.randbytes(16).hex()
r = a.bulk([feature("r%d" % i, description=" ".join(word() for _ in range(100))) for i in range(19_000)], timeout=300)
assert r.status == 200, r
time.sleep(5)  # for its segment to be written
verdict(a.peak > 480, "the bulk took the node to %d MiB" % a.peak)
