#!/usr/bin/env python3
"""`export --url http://:TOKEN@NODE,http://MIRROR` while the node is down. It must have the hidden record, or fail. CONTROL=1: the node is up."""
from lib import *


def scene(root):
    nodes = alliance(root, 3)
    node, mirror = nodes[0], nodes[0].mirror
    up(nodes)
    node.must_put(record("nest", **{"tidewater:visibility": "own"}), record("tide"))
    if not CONTROL:
        node.stop()
    need(until(lambda: ids(mirror.search()) == ["tide"], 20), "the mirror does not answer")
    done = run("export", "--url", node.url.replace("//", "//:%s@" % node.token) + "," + mirror.url, "--output", root + "/all.ndjson", check=False)
    return done.returncode == 0 and "nest" not in open(root + "/all.ndjson").read(), "of 2 records: exit %d, %r" % (done.returncode, done.stdout + done.stderr)


main(scene)
