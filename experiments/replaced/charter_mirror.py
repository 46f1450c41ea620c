"""After a new charter, an admitted mirror answers no search, and its /readyz says that it is ready.

CONTROL=1 leaves out the new charter.
"""
# Replaces operator/charter_mirror.py: each moved node is vouched for, and the mirror gets the new roster, as the manual now says.
import sys
from os import environ
sys.path.insert(0, environ["FINDS"] + "/operator")
from lib import *


def vouch(*nodes):
    for n in nodes:
        until(lambda: "those of another charter" in n.why(), 30, lambda: "%s does not ask for vouch: %s" % (n.dir, n.why()))
        tw("vouch", "--dir", n.dir)


def scene():
    a, b, c = nodes = alliance("abc")
    m = add_mirror(a, b)
    a.write("a1")
    if not CONTROL:
        found(nodes, dir="steward2", name="New Commons")
        for n in nodes:
            n.stop()
            hand(n, dir="steward2")
            os.remove(n.dir + "/roster")
            n.start()
        m.stop()
        hand(m, dir="steward2")
        if os.path.exists(m.dir + "/roster"):
            os.remove(m.dir + "/roster")
        m.start()
        vouch(*nodes)
        for n in nodes:
            n.ready()
        steward("admit-mirror", m.card, via=b, dir="steward2")
    m.stop().start()
    time.sleep(10)
    a.write("a2")
    say("the mirror's /readyz:", m.why() or "200")
    a.stop()
    answered = until(lambda: b.search()[1] == ["a/a1", "a/a2"], 40, every=1)
    b.show()
    say(m.log(3))
    return not answered, "the mirror answers for its node" if answered else "the admitted mirror does not answer for its node"


main(scene)
