#!/usr/bin/env python3
"""An addition, and no replacement. A pair is stuck at 0.4.0 ($LAST) by a delete of argv[1] thousand ids of 1,000 bytes. Once upgraded it must take writes, with all or none of the records."""
from os import environ
import sys; sys.path.insert(0, environ["FINDS"] + "/pairs")
from lib import *
import lib
N = int(sys.argv[1]) * 1000
def scene(root):
    new, lib.BIN = lib.BIN, os.environ["LAST"]
    nodes = alliance(root, 3)
    for m in nodes + [nodes[0].mirror]:
        m.flags = ["--memory-mib", "4000"]
    up(nodes)
    node, mirror = nodes[0], nodes[0].mirror
    node.must_put(record("kept"))
    for at in range(0, N, 10000):
        node.must_put(*[record(("%07d" % i).rjust(1000, "x")) for i in range(at, at + 10000)])
    listed, more = [], {}
    while more is not None:
        status, body, _ = node.write("POST", "list", {"all": True, **more})
        listed += [{"id": r["id"], "etag": r["etag"]} for r in body["records"] if r["id"] != "kept"]
        more = {"token": body["next"]} if body.get("next") else None
    say(brief(node.write("POST", "delete", {"records": listed}, timeout=30)))
    need(node.put(record("new"), timeout=12)[0] != 200, "not stuck")
    lib.BIN = new
    for m in nodes + [mirror]:
        m.kill()
        m.start()
    if not until(lambda: node.put(record("new"), timeout=12)[0] == 200, 90):
        return True, "still stuck: " + brief(node.put(record("new"), timeout=12))
    got = [nodes[1].get(node.archive, id)[0] for id in ("kept", listed[0]["id"], listed[-1]["id"])]
    node.kill()
    mirror.must_put(record("later"))
    return got[0] != 200 or got[1] != got[2], "it takes writes; %s" % got
main(scene)
