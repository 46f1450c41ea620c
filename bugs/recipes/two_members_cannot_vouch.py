#!/usr/bin/env python3
"""Of two members, one is down. The other's paired node and mirror both run, and reach each other. Its /readyz says that `vouch` lets it answer.
It must then answer for its own archive. CONTROL=1 gives it no mirror."""
from lib import *


def scene(root):
    _, (a, b) = found(root, 2, mirrored=0 if CONTROL else 1)
    a.must_put(record("kept"))
    b.kill()
    time.sleep(14)
    say("before:", a.why())
    run("vouch", "--dir", a.dir)
    answers = until(lambda: complete(a.search(collections=a.name)), 20)
    say("after:", a.why())
    return not answers, "after vouch, a search of its own archive gets " + brief(a.search(collections=a.name))


main(scene)
