"""The members take a new charter. One is behind NAT, and has a hosted mirror. Its mirror gets the new roster too, as stewards.md says.
With `admitted` the steward also admits the mirror again, and both get that roster. CONTROL=1: the member has an open port."""
from lib import *


def scene():
    a, b, c, d = nodes = up(found([new_node(name, outbound_only=name == "a" and not CONTROL) for name in "abcd"]))
    m, said = Machine("a", "b/hosted/a"), run("mirror", "host", "a", "--dir", b.dir).stdout
    steward("admit-mirror", m.card, via=c)
    need(until(lambda: run("mirror", "use", re.search(r"mirror use (\S+)", said)[1], "--dir", a.dir, check=False).returncode == 0, 20, 0.5), "mirror use fails")
    await_in_step(a)
    a.must_put(record("kept"))
    for n in nodes:
        n.stop()
    found(nodes, dir="new")
    hand_roster([m], dir="new")
    for n in nodes + [m]:
        if os.path.exists(n.dir + "/roster"):
            os.remove(n.dir + "/roster")
    for n in nodes:
        n.start()
    for _ in range(10):
        time.sleep(1)
        for n in nodes:
            if "tidewater vouch" in n.settles(0.2):
                run("vouch", "--dir", n.dir, check=False)
    up([b, c, d])
    if "admitted" in sys.argv:
        steward("admit-mirror", m.card, dir="new", via=c)
        hand_roster([a.stop(), b.stop(), m], dir="new")
        b.start()
        a.start()
    why = a.settles(35)
    return bool(why), "under the new charter the node " + ("is not ready after 35 s, beside its running mirror" if why else "is ready")


main(scene)
