"""A mirror behind NAT knows its node's address only from its own roster.pem, and asks no member for a later one.
With `add`, the node has moved since its admission, and the mirror gets the node's roster.pem, as mirrors.md says. It never connects, even once it is admitted.
With `move`, the node of an unadmitted mirror is moved as joining.md says, and takes no write again. CONTROL=1 gives the mirror the steward's current roster.pem."""
from lib import *


def scene():
    node, other, _ = up(found([new_node(name) for name in ("harbor", "survey", "crew")]))
    node.must_put(record("before"))
    mirror, adding = Machine("harbor", "spare"), sys.argv[1] == "add"

    def move():
        node.addr = free_addr()
        node.stop().set(peer_listen=node.addr)
        steward("move", "harbor", node.addr, via=other)
        if CONTROL and mirror.running():
            hand_roster([mirror.stop()])
            mirror.start()
        node.start().settles(20)

    def add():
        said = run("mirror", "init", "--dir", mirror.dir, "--card", node.card, "--outbound-only").stdout
        shutil.copy(("steward" if CONTROL else node.dir) + "/roster.pem", mirror.dir)
        mirror.start()
        node.stop().set(**dict(re.findall(r'(mirror|mirror_key) = "(.*)"', said)))
        node.start().settles(20)

    def in_step():
        return until(lambda: "the mirror is in step" in node.log(), 45)

    if adding:
        move()
        add()
        steward("admit-mirror", mirror.card, via=other)
        joined = in_step()
        return not joined, "the admitted mirror is %sin step, and its log ends: %s" % ("" if joined else "not ", mirror.log(1))
    add()
    need(in_step(), "the mirror is not in step")
    move()
    wrote = until(lambda: node.put(record("after"))[0] == 200, 45)
    return not wrote, "after the move a write gets %s. The mirror's log ends: %s" % (brief(node.put(record("after"))), mirror.log(1))


main(scene)
