#!/usr/bin/env python3
"""Replaces pairs-7, record-2 and tools-1, which is the argument.
A paired node gets a new key, and its mirror acknowledges a write and a delete once the node has stopped. The operator leaves out the manual's
first step, which drops the mirror. The new node must not go on without the two. If accept-loss refuses, the manual's way out must keep them.
CONTROL=1 follows every step of docs/recovery.md, and none may be refused. With a second argument `late`, its writes too come after the stop.
Every run must end with a new pair that takes a write, and a complete answer."""
from os import environ
import sys; sys.path.insert(0, environ["FINDS"] + "/rosters")
from lib import *

CASE = sys.argv[1]


def scene(root):
    book, nodes = found(root, 5 if CASE == "record-2" else 4, mirrored={"pairs-7": 4, "record-2": 5, "tools-1": 1}[CASE])
    node, mirror, other = nodes[0], nodes[0].mirror, nodes[1]
    node.must_put(record("kept"), record("gone"))
    if not CONTROL or sys.argv[2:] == ["late"]:
        node.stop()
    at = node if CASE == "record-2" and node.running() else mirror
    at.must_put(record("late"))
    need(until(lambda: at.delete("gone")[0] in (204, 404), 40), "no delete")
    if CASE == "pairs-7":
        time.sleep(2)
    node.stop()
    if CONTROL:  # step 1
        node.set(mirror="", mirror_key="")
        node.start()
        node.must_put(record("kept"))
        steward(book, "remove-mirror", node.name, via=other)
        node.must_put(record("kept"))
        node.stop()
    steward(book, "remove", node.name, via=other)  # step 2
    new = new_node(root, node.name)  # step 3
    os.rename(node.dir + "/data", new.dir + "/data")
    done = run("accept-loss", "--dir", new.dir, check=CONTROL)
    if done.returncode:
        need("mirror" in done.stderr, done.stderr)
        mirror.stop()
        shutil.rmtree(new.dir + "/data")
        os.rename(mirror.dir + "/data", new.dir + "/data")
        run("accept-loss", "--dir", new.dir, "--without-mirror")
    steward(book, "admit", card(new), via=other)  # step 4
    give_roster(new, book)
    up([new])
    answer = lambda: ids(need(until(lambda: complete(r := other.search(collections=new.name)) and r, 40), "no complete answer"))
    if (got := answer()) != ["kept", "late"]:
        return True, "after the new key a complete answer has %s" % got
    replies = {id: need(until(lambda: (r := other.get(new.name, id))[0] in (200, 404) and r, 20), "cannot read " + id) for id in ("kept", "late", "gone")}
    if (titles := {id: r[1]["properties"]["title"] for id, r in replies.items() if r[0] == 200}) != {"kept": "report", "late": "report"}:
        return True, "after the new key the titles are %s" % titles
    new.stop()
    new.mirror = new_mirror(root, new)
    new.set(mirror=new.mirror.addr, mirror_key=new.mirror.key)
    up([new])
    steward(book, "admit-mirror", card(new.mirror), via=other)
    paired(new)
    new.must_put(record("next"))
    got = answer()
    return got != ["kept", "late", "next"], "accept-loss %s, and a complete answer has %s" % ("refused the node's data" if done.returncode else "went on", got)


main(scene)
