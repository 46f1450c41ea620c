#!/usr/bin/env python3
"""The members move to a new charter one by one, as stewards.md says. The first has a paired mirror, and a client that has both addresses.
While that node waits for the others, the mirror takes a write and a delete under the old charter.
The mirror then stops, and the others move. With "drop", the node's operator then drops the mirror, which the new charter does not have.
No complete answer may lack the write, or have the deleted record. In the control both are made before the node moves."""
# Replaces rosters-2. The mirror may now refuse the write and the delete; whichever it acknowledges must hold, as before.
from os import environ
import sys; sys.path.insert(0, environ["FINDS"] + "/rosters")
from lib import *

DROP = sys.argv[1:] == ["drop"]


def scene(root):
    book, nodes = found(root, 5)
    a, mirror = nodes[0], nodes[0].mirror
    a.must_put(record("gone"), record("kept"))
    new = os.path.join(root, "new-steward")
    steward(new, "init")
    steward(new, "found", "--name", "New Commons", *map(card, nodes))

    def move(n):
        n.stop()
        give_roster(n, new)
        if os.path.exists(n.dir + "/roster"):
            os.remove(n.dir + "/roster")
        n.start()

    told = {}

    def change():
        told["saved"] = until(lambda: mirror.put(record("saved"))[0] == 200, 20)
        told["deleted"] = until(lambda: mirror.delete("gone")[0] in (204, 404), 20)
        need(not CONTROL or all(told.values()), "the write or the delete failed")
        say("acknowledged:", told)

    time.sleep(2)
    if CONTROL:
        change()
    move(a)
    time.sleep(4)
    if not CONTROL:
        change()
    mirror.stop()
    wrong, done = [], []

    def watch():
        while not done:
            for n in (a, nodes[1]):
                r = n.search(collections=a.name)
                if complete(r) and ("kept" not in ids(r) or told["saved"] and "saved" not in ids(r) or told["deleted"] and "gone" in ids(r)):
                    wrong.append((time.time(), r))
            time.sleep(0.05)

    watcher = threading.Thread(target=watch, daemon=True)
    watcher.start()
    for n in nodes[1:]:
        move(n)

    def vouch():  # which a new charter needs; without it no answer would be complete
        for n in nodes:
            until(lambda: run("vouch", "--dir", n.dir, check=False) and "vouch" not in n.why(), 10, 0.5)

    time.sleep(3)
    vouch()
    if DROP:
        time.sleep(5)
        a.stop()
        a.set(mirror="", mirror_key="")
        a.start()
        time.sleep(3)
        vouch()
        say("the mirror is dropped; a write gets", until(lambda: a.put(record("kept"))[0] == 200, 50) and 200)
        wrong.clear()
    time.sleep(10 if DROP else 35)
    done.append(True)
    watcher.join()
    say("the node:", a.why()[:200])
    if not wrong:
        return False, "no wrong answer; the last was " + brief(nodes[1].search(collections=a.name))
    return True, "%d complete answers over %.1f s lacked the saved record, and had the deleted one: %s" % (len(wrong), wrong[-1][0] - wrong[0][0], brief(wrong[-1][1]))


main(scene)
