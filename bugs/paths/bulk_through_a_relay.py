#!/usr/bin/env python3
"""A mirror with an uplink of 0.25 Mbit/s reaches its leading node only through a relay. It is sent three bulks of 0.7 MB to forward,
and each must be acknowledged. CONTROL=1 gives the line 20 Mbit/s. Run it in a network namespace of its own; it needs `tc` with htb."""
from lib import *
import random


def scene(root):
    nodes = alliance(root, 8)
    node, mirror, mbit = nodes[0], nodes[0].mirror, 20 if CONTROL else 0.25
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1", shell=True, check=True)
    up(nodes)
    firewall()
    cut([node], [mirror])
    mirror.must_put(record("small"), seconds=90)
    paired(node)
    subprocess.run(f"tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit quantum 1500 && "
                   f"tc qdisc add dev lo parent 1:1 bfifo limit {int(mbit * 12500)} && "
                   f"tc filter add dev lo parent 1: protocol ip u32 match ip src {mirror.addr.split(':')[0]} flowid 1:1", shell=True, check=True)
    draw = random.Random(1)
    for bulk in range(1, 4):
        reply = mirror.put(*[record("r%d" % i, " ".join("%x" % draw.getrandbits(32) for _ in range(20))) for i in range(2000)], timeout=120)
        say(brief(reply))
        if reply[0] != 200:
            return True, "bulk %d got %s" % (bulk, brief(reply))
    return False, "each bulk was acknowledged"


main(scene)
