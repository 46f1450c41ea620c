"""D4, D5: with three of its six witnesses down, a node can neither write nor replace them. CONTROL=1 stops only two."""
from lib import *


def scene():
    a, b, *_ = nodes = up(alliance(7))
    a.must_put(record("one", "erosion"))
    b.must_put(record("two", "dredging"))
    for n in nodes[5 if CONTROL else 4:]:
        n.kill()
    time.sleep(75)
    write = need(a.put(record("three"))[0], "the write got no reply")
    a.kill()
    time.sleep(40)
    missing = [m["archive"] for m in b.search(q="dredging", min_coverage=0)[1]["coverage"]["missing"]]
    return write != 200, "a write after 75 s: %d; with the node down too, a search for another's word lacks %s" % (write, missing)


main(scene)
