#!/usr/bin/env python3
"""The members take a new charter. One is behind NAT, and has a hosted mirror. Its mirror gets the new roster too, as stewards.md says.
With `admitted` the steward also admits the mirror again, and both get that roster. CONTROL=1: the member has an open port."""
from lib import *


def scene():
    a, b, c, d = nodes = [Node(n, nat=n == "a" and not CONTROL) for n in "abcd"]
    found(nodes)
    up(*nodes)
    m = Hosted(b, a).admit(c).use()
    in_step(a)
    a.write("kept")
    for n in nodes:
        n.stop()
    found(nodes, dir="new")
    hand(m, dir="new")
    for n in nodes + [m]:
        if os.path.exists(n.dir + "/roster"):
            os.remove(n.dir + "/roster")
    for n in nodes:
        n.start()
    for _ in range(10):
        time.sleep(1)
        for n in nodes:
            if "tidewater vouch" in (n.settles(0.2) or ""):
                tw("vouch", "--dir", n.dir, check=False)
    for n in b, c, d:
        n.ready()
    if "admitted" in sys.argv:
        steward("admit-mirror", m.card, dir="new", via=c)
        hand(a.stop(), b.stop(), m, dir="new")
        b.start()
        a.start()
    why = a.settles(35)
    return bool(why), "under the new charter the node " + ("is not ready after 35 s, beside its running mirror" if why else "is ready")


main(scene)
