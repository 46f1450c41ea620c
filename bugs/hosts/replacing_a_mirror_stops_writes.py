#!/usr/bin/env python3
"""A paired node takes writes although its hosted mirror is gone. Another member hosts a new one, and the steward admits it, which must come before `mirror use`.
With `nat` the old mirror still runs, and the node is behind NAT. CONTROL=1: the new mirror is not admitted."""
from lib import *


def scene():
    nat = "nat" in sys.argv
    a, b, c, d = nodes = [Node(n, nat=nat and n == "a") for n in "abcd"]
    found(nodes)
    up(*nodes)
    old = Hosted(b, a).admit(c).use()
    in_step(a)
    if not nat:
        os.rename(old.dir, "old-mirror")
    time.sleep(4)
    a.write("before")
    new = Hosted(c, a)
    if not CONTROL:
        new.admit(c)
    time.sleep(3)
    last = []
    wrote = until(lambda: last.append(a.send("POST", "/bulk", record("after"))) or last[-1][0] == 200, 45, every=1)
    say(last[-1][:2], "readyz:", a.why() or "ready")
    return not wrote, "writes go on" if wrote else "every write of 45 s got a 503 after the steward had admitted the next mirror"


main(scene)
