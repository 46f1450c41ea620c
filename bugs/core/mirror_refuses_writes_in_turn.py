"""One client patches one record again and again at the mirror, each time after the last reply, and by a new connection. There is no
fault and no other writer, yet patches get a 503 for "another request".

With CONTROL=1 the client uses the node.
"""
from lib import *


def scene(root):
    nodes = alliance(root, 3, mirrors=True)
    up(nodes)
    paired(*nodes)
    at = nodes[0] if CONTROL else nodes[0].mirror
    at.must_put(record("r"))
    time.sleep(1)
    replies = [at.write("PATCH", "items/r", {"properties": {"n": i}}) for i in range(400)][100:]  # the manual excuses the first
    refused = [r for r in replies if r[0] != 200]
    say({brief(r) for r in refused})
    return bool(refused), "%d of the last %d patches were refused" % (len(refused), len(replies))


main(scene)
