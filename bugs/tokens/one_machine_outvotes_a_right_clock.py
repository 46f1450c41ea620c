#!/usr/bin/env python3
"""Four members, of which two run on one machine, as a node and a portal may, and share its clock. It goes two years ahead.
The other two machines' clocks are right, and a record there with a year's embargo must stay hidden. With `slow`, the clock goes back instead, and a record
whose embargo ended a year ago must stay public. CONTROL=1: each has a machine, and a clock, of its own."""
from lib import *

YEAR = 365 * 86400
SIGN = -1 if "slow" in sys.argv else 1


def scene(root):
    a, b, c, _ = nodes = alliance(root, 4, 0)
    wrong = [b] if CONTROL else [a, b]
    for m in wrong:
        m.set_clock(0)
    up(nodes)
    c.must_put(record("nest", **{"tidewater:embargo_until": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + SIGN * YEAR))}), record("tide"))
    look = lambda: c.search(collections=c.archive)
    right = ["tide"] if SIGN > 0 else ["nest", "tide"]
    need(until(lambda: ids(look()) == right, 20), "the first answer is wrong")
    for m in wrong:
        m.set_clock(SIGN * 2 * YEAR)

    def differs():
        reply = look()
        return reply[0] == 200 and ids(reply) != right
    shown = until(differs, 25, 1)
    return shown, "with no token, the member whose clock is right answers " + brief(look())


main(scene)
