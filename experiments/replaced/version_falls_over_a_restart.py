# Replaces triage/version_falls_over_a_restart.py: a version may be left out, and none that is shown may fall.
import sys
from os import environ
__file__ = environ["FINDS"] + "/triage/version_falls_over_a_restart.py"
sys.path.insert(0, environ["FINDS"] + "/triage")
"""A member is down, and another restarts. The version that it shows of the first must not fall.
CONTROL=1 leaves out the restart."""
from lib import *


def scene(root):
    nodes = alliance(root, 5)
    up(nodes)
    shown = lambda: {m["archive"]: m.get("manifest_version") for m in http("GET", nodes[1].url + "/network")[1]["members"]}
    nodes[0].must_put(record("a", "erosion"))
    time.sleep(5)
    need(until(lambda: shown()["a0000"], 30), "no version")
    before = shown()
    nodes[0].kill()
    if not CONTROL:
        for n in nodes[1:]:
            n.stop()
        up(nodes[1:])
    time.sleep(5)
    if not shown()["a0000"]:
        need(not CONTROL, "it is left out with no restart")
        up(nodes)
        need(until(lambda: shown()["a0000"], 30), "it stays left out")
    after = shown()
    return after["a0000"] < before["a0000"], "the version of a0000 was %d, and is %d at a ready node" % (before["a0000"], after["a0000"])


main(scene)
