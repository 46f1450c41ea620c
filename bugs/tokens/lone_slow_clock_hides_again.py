#!/usr/bin/env python3
"""A lone node has a record whose embargo ended a year ago. Its clock goes back two years, and nobody writes. CONTROL=1 leaves the clock."""
from lib import *

YEAR = 365 * 86400


def scene(root):
    n, = nodes = alliance(root, 1, 0)
    n.set_clock(0)
    up(nodes)
    n.must_put(record("nest", **{"tidewater:embargo_until": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - YEAR))}), record("tide"))
    f = Follower(n)
    need(until(lambda: f.poll() == 200 and f.ids() == ["nest", "tide"], 20), "the record is not public")
    n.set_clock(0 if CONTROL else -2 * YEAR)
    shown = until(lambda: ids(n.search()) == ["tide"], 25, 1)
    reply = n.search()
    say("a reader of /changes:", f.poll(), f.ids())
    n.set_clock(0)
    until(lambda: len(ids(n.search())) == 2, 25, 1)
    say("once the clock is right:", brief(n.search()), "and the reader of /changes:", f.poll(), f.ids())
    return shown, "the search gave " + brief(reply)


main(scene)
