#!/usr/bin/env python3
"""K142. A mirror is paused while its node's write token is replaced. The node reaches its witnesses for 10 s more, and is cut off from all before the mirror resumes.
A minute later the old token must no longer read an `own` record, or delete one, at the mirror. CONTROL=1 cuts nothing."""
import sys
from os import environ
sys.path.insert(0, environ["FINDS"] + "/seeds")
from lib import *


def scene(root):
    nodes = alliance(root, 4)
    node, mirror = nodes[0], nodes[0].mirror
    firewall()
    up(nodes)
    node.must_put(record("nest", **{"tidewater:visibility": "own"}), record("tide"))
    read = lambda m, token: http("GET", "%s/collections/%s/items/nest" % (m.url, node.archive), headers={"Authorization": "Bearer " + token})[0]
    revoked = node.token
    need(until(lambda: read(mirror, revoked) == 200, 30), "the mirror does not take the token")
    if not CONTROL:
        mirror.process.send_signal(signal.SIGSTOP)
        time.sleep(10)  # until the node has given up the link
    node.token = "a-new-write-token-0123456789"
    save(node.dir, "write.token", node.token + "\n")
    node.process.send_signal(signal.SIGHUP)
    time.sleep(10)
    if not CONTROL:
        cut([node], nodes[1:] + [mirror])
        mirror.process.send_signal(signal.SIGCONT)
    time.sleep(50)
    need(http("DELETE", "%s/collections/%s/items/none" % (node.url, node.archive), headers={"Authorization": "Bearer " + revoked})[0] in (401, 403), "the node takes the old token")
    got, deleted = read(mirror, revoked), mirror.delete("tide")[0]
    say("the node's log:", [line for line in open(node.log).read().splitlines() if "token" in line])
    return got == 200 or deleted == 204, "after a minute, the revoked token gets %d for an `own` record at the mirror, and %d for a delete" % (got, deleted)


main(scene)
