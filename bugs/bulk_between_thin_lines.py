"""A paired node among eight members has an uplink of 0.8 Mbit/s with 100 ms of queue, and nothing fails. It is sent a bulk of 0.7 MB,
again 3 s after each 503, which must be acknowledged within 90 s. CONTROL=1 gives each line 20 Mbit/s.
    both     the mirror's uplink is as thin
    first    as both, but the first try must pass
Further arguments, if any: the members, the Mbit/s and the records. It needs `tc` with htb."""
from lib import *

CASE = (sys.argv[1:] or ["both"])[0]
MEMBERS, MBIT, RECORDS = map(float, sys.argv[2:] or (8, 0.8, 2000))


def scene():
    nodes = alliance(int(MEMBERS), mirrors=1)
    node, mbit = nodes[0], 20 if CONTROL else MBIT
    sh("ip link set lo mtu 1500 gso_max_segs 1")
    thin_uplinks([node, node.mirror], mbit)
    up(nodes)
    node.must_put(record("small"))
    time.sleep(5)
    draw = random.Random(1)
    records = [record("r%d" % i, " ".join("%x" % draw.getrandbits(32) for _ in range(20))) for i in range(int(RECORDS))]
    began, tries = time.time(), 0
    while time.time() < began + 87:
        reply, tries = node.put(*records, timeout=began + 90 - time.time()), tries + 1
        say(brief(reply), node.pair())
        if reply[0] == 200:
            return False, "try %d was acknowledged after %.0f s" % (tries, time.time() - began)
        if CASE == "first":
            return True, "the first try got " + brief(reply)
        time.sleep(3)
    return True, "%d tries in 90 s all failed" % tries


main(scene)
