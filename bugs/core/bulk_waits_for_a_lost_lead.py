"""A bulk of 300 records is on its way to a leading mirror as the node comes back and takes the lead. The mirror holds it for a minute,
and then gives a 503, though both machines are well.

With CONTROL=1 the upload is as slow, but begins after the node has taken the lead.
"""
from lib import *


def scene(root):
    nodes = alliance(root, 3, mirrors=True)
    up(nodes)
    paired(*nodes)
    node, mirror = nodes[0], nodes[0].mirror
    upload = lambda: begin(mirror, "POST", "bulk", "\n".join(json.dumps(record("r%d" % i)) for i in range(300)), 5)
    node.stop()
    mirror.must_put(record("first"))
    if not CONTROL:
        client, rest = upload()
    node.start()
    paired(node)
    if CONTROL:
        client, rest = upload()
        time.sleep(3)
    client.sendall(rest)
    began = time.time()
    say("another write at the mirror:", brief(mirror.put(record("second"))))
    reply = status_of(client, 70)
    took = time.time() - began
    return took > 15, "%.0f s after its last byte, the bulk got %d %s" % (took, *reply)


main(scene)
