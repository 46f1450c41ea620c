"""A mirror cannot reach its node, which is cut off. The node's write token is replaced, and the node gets a SIGHUP.
A minute later the old token must no longer read an `own` record, or delete one, at the mirror. CONTROL=1 cuts nothing."""
from lib import *


def scene():
    nodes = alliance(4, mirrors=1)
    node, mirror = nodes[0], nodes[0].mirror
    up(nodes)
    node.must_put(record("nest", **{"tidewater:visibility": "own"}), record("tide"))
    revoked = node.token
    need(until(lambda: mirror.get("nest", revoked)[0] == 200, 30), "the mirror does not take the token")
    if not CONTROL:
        cut([node], nodes[1:] + [mirror])
    node.token = "a-new-write-token-0123456789"
    open(node.dir + "/write.token", "w").write(node.token + "\n")
    node.process.send_signal(signal.SIGHUP)
    time.sleep(60)
    need(http("DELETE", "%s/collections/%s/items/none" % (node.url, node.archive), token=revoked)[0] in (401, 403), "the node takes the old token")
    got, deleted = mirror.get("nest", revoked)[0], mirror.delete("tide")[0]
    say("the node's log:", [line for line in node.log().splitlines() if "token" in line])
    return got == 200 or deleted == 204, "after a minute, the revoked token gets %d for an `own` record at the mirror, and %d for a delete" % (got, deleted)


main(scene)
