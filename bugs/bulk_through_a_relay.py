"""A mirror with an uplink of 0.25 Mbit/s reaches its leading node only through a relay. It is sent three bulks of 0.7 MB to forward,
and each must be acknowledged. CONTROL=1 gives the line 20 Mbit/s. It needs `tc` with htb."""
from lib import *


def scene():
    nodes = alliance(8, mirrors=1)
    node, mirror, mbit = nodes[0], nodes[0].mirror, 20 if CONTROL else 0.25
    sh("ip link set lo mtu 1500 gso_max_segs 1")
    up(nodes)
    cut([node], [mirror])
    mirror.must_put(record("small"), seconds=90)
    paired(node)
    thin_uplinks([mirror], mbit)
    draw = random.Random(1)
    for bulk in range(1, 4):
        reply = mirror.put(*[record("r%d" % i, " ".join("%x" % draw.getrandbits(32) for _ in range(20))) for i in range(2000)], timeout=120)
        say(brief(reply))
        if reply[0] != 200:
            return True, "bulk %d got %s" % (bulk, brief(reply))
    return False, "each bulk was acknowledged"


main(scene)
