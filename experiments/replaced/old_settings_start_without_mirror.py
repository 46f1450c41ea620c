#!/usr/bin/env python3
"""M1, B2, D1. A node with a mirror goes back to a snapshot from when it pledged `manifest`. Since then it has pledged `anything`, and taken writes
while the other members were off. It starts while its mirror is away, goes by the old setting, and answers from the old disk.
CONTROL=1 takes the snapshot after the change to `anything`, so the node waits for its mirror.
SHRINK=1 changes no setting: the third member leaves, so the other two pledge `anything`. If they then need each other, the writes are made with both on."""
# Replaces members-9: the pair runs 0.4.0 until the rollback, since no later release writes unwitnessed.
import sys
from os import environ
sys.path.insert(0, environ["FINDS"] + "/members")
from lib import *


def scene(root):
    nodes = alliance(root, 3, mirrors=True)
    only_first_has_mirror(nodes)
    node, mirror, others = nodes[0], nodes[0].mirror, nodes[1:]
    new, node.binary, mirror.binary = node.binary, *[environ["LAST"]] * 2
    up(nodes)
    node.must_put(record("withdrawn", "erosion"))
    if not CONTROL:
        disk_snapshot(node)
    if os.environ.get("SHRINK") == "1":
        run("steward", "remove", "--dir", root + "/net", others[1].name, "--url", node.url)
        others.pop().stop()
        nodes, wanted = nodes[:2], "anything"
    else:
        node.stop()
        node.set(pledge="anything")
        up(nodes)
        wanted = "anything"
    pledge = lambda: [m.get("pledge") for m in http("GET", others[0].url + "/network")[1]["members"]][0]
    need(until(lambda: pledge() == wanted, 40), "the node does not pledge " + wanted)
    time.sleep(3)
    if CONTROL:
        disk_snapshot(node)

    for other in others:
        other.stop()
    if len(nodes) == 2 and not until(lambda: node.put(record("new", "erosion"))[0] == 200, 15):
        up(nodes)
    node.must_put(record("new", "erosion"))
    need(until(lambda: node.delete("withdrawn")[0] in (204, 404), 30), "the delete is not acknowledged")
    for other in others:
        other.kill()

    mirror.kill()
    roll_back(node)
    node.binary = mirror.binary = new
    for n in nodes:
        n.start()
    until(node.ready, 45)
    reply = node.search(q="erosion")
    say("mirror away. The node:", node.why()[:90], "| search:", brief(reply), "| GET new:", brief(node.get(node.name, "new"))[:60])
    old = "withdrawn" in [f["id"] for f in reply[1].get("features", [])] or node.get(node.name, "new")[0] == 404
    mirror.start()
    if CONTROL:  # that folder last ran under anything
        need(until(lambda: "an earlier release" in node.why(), 30), node.why())
        run("vouch", "--dir", node.dir)
    need(until(lambda: node.get(node.name, "new")[0] == 200, 40) or old, "the node is not refilled: " + node.why())
    say("mirror back:", brief(node.search(q="erosion")))
    return old, "before its mirror returned, the rolled-back node answered: " + brief(reply)


main(scene)
