#!/usr/bin/env python3
"""The write token is replaced while tidewater.toml has a typing error. After the SIGHUP the file is mended. The connected mirror must get the new token.
CONTROL=1: the file has no error."""
from lib import *


def scene(root):
    nodes = alliance(root, 3)
    node, mirror = nodes[0], nodes[0].mirror
    up(nodes)
    node.must_put(record("nest", **{"tidewater:visibility": "own"}), record("tide"))
    look = lambda m: http("GET", m.url + "/search", headers={"Authorization": "Bearer " + node.token})
    need(until(lambda: "nest" in ids(look(mirror)), 20), "the mirror takes no token")
    settings = open(node.dir + "/tidewater.toml").read()
    save(node.dir, "tidewater.toml", ("" if CONTROL else "pubic = false\n") + settings)
    node.token = mirror.token = "a-new-write-token-0123456789"
    save(node.dir, "write.token", node.token + "\n")
    logged = os.path.getsize(node.log)
    node.process.send_signal(signal.SIGHUP)
    time.sleep(3)
    say(open(node.log).read()[logged:])
    need("nest" in ids(look(node)), "the node does not take the new token")
    save(node.dir, "tidewater.toml", settings)
    until(lambda: "nest" in ids(look(mirror)), 30, 1)
    wrote = mirror.put(record("more"))[0]
    return wrote != 200, "at the mirror, the new token's write gives %d, its search %s, and /readyz %s" % (wrote, brief(look(mirror)), mirror.why())


main(scene)
