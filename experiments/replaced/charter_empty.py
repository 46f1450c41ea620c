"""Under a new charter, a member that has records and has not yet switched is taken for empty.

Usage: charter_empty.py [late|newcomers]
  late       The new charter has four of the five old cards, and the fifth is admitted with its old card.
  newcomers  The new charter has both old cards and three new ones.
The member a is stopped for its switch. CONTROL=1 founds the new charter with exactly the old cards.
"""
# Replaces operator/charter_empty.py: each moved node and new founder is vouched for.
import sys
from os import environ
sys.path.insert(0, environ["FINDS"] + "/operator")
from lib import *


def vouch(*nodes, why="those of another charter"):
    for n in nodes:
        until(lambda: why in n.why(), 30, lambda: "%s does not ask for vouch: %s" % (n.dir, n.why()))
        tw("vouch", "--dir", n.dir)


def scene():
    late = (sys.argv[1:] + ["late"])[0] == "late"
    old = alliance("abcde" if late else "abc" if CONTROL else "ab")
    a, b = old[:2]
    for n in old:
        n.write(record(n.archive + "1", "wreck"))
    time.sleep(2)
    b.show(q="wreck")
    new = [] if late or CONTROL else [Node(name) for name in "cde"]
    founders = old[1:] if late and not CONTROL else old + new
    for n in old:
        n.stop()
        if os.path.exists(n.dir + "/roster"):
            os.remove(n.dir + "/roster")
    found(founders, dir="steward2", name="New Commons")
    for n in old[1:] + new:
        n.start()
    vouch(*old[1:])
    vouch(*new, why="from an earlier charter")
    if a not in founders:
        b.ready()
        steward("admit", a.card, via=b, dir="steward2")
    for _ in range(9):
        time.sleep(5)
        status, ids, c = b.show(q="wreck")
    hand(a, dir="steward2")
    vouch(a.start())
    a.ready()
    until(lambda: "a/a1" in b.search(q="wreck")[1], 30, "a's record is found once it runs")
    if status == 200 and c["status"] == "complete" and "a/a1" not in ids:
        return True, "45 s after its write, a is a member and is ruled out: the answer is complete and lacks a/a1"
    return False, "while a is down it is reported as missing"


main(scene)
