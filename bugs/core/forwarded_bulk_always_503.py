"""Node and mirror have a line of 8 Mbit/s between them, and no fault. A bulk of 6 MB at the mirror gets a 503 every time, though it is stored.

With CONTROL=1 the bulk goes to the node.
"""
from lib import *


def scene(root):
    nodes = alliance(root, 3, mirrors=True)
    node, mirror = nodes[0], nodes[0].mirror
    slow_line(PORT + 50, mirror.addr)
    node.set(mirror="127.0.0.1:%d" % (PORT + 50))
    up(nodes)
    paired(*nodes)
    mirror.must_put(record("small"))
    bulk, got = [dict(record("r%d" % i), scan=os.urandom(3000).hex()) for i in range(1000)], []
    for _ in range(3):
        reply = (node if CONTROL else mirror).put(*bulk)
        time.sleep(4)
        got.append(reply[0])
        say(brief(reply), "; a get of its last record:", node.get(node.name, "r999")[0])
    return got != [200] * 3, "three attempts at one bulk got %s" % got


main(scene)
