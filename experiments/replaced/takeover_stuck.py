"""After the way out of a stolen steward's key, the nodes that restart first stay `recovering` without end.

Follows docs/joining.md#ways-out: each operator copies in the new roster.pem and restarts, 2 s apart.
CONTROL=1 leaves out the thief's steps, so that the new file drops nothing.
"""
# Replaces operator/takeover_stuck.py: the file is copied in before the stop, as the manual says.
import sys
from os import environ
sys.path.insert(0, environ["FINDS"] + "/operator")
from lib import *


def scene():
    nodes = alliance("abcde")
    for n in nodes:
        n.write(n.archive + "1")
    os.mkdir("new")
    shutil.copy("steward/roster.pem", "new")  # the last file that the members trust
    if not CONTROL:
        for name in "xy"[:int(os.environ.get("STEPS", 2))]:
            steward("admit", Node(name).card, via=nodes[0])
    steward("init", dir="new", quiet=True)
    steward("set-stewards", dir="new")
    for n in nodes:
        hand(n, dir="new")
        n.stop()
        n.start()
        time.sleep(2)
    until(lambda: not any(n.why() for n in nodes), int(os.environ.get("WAIT", 75)), every=1)
    stuck = [n for n in nodes if n.why()]
    for n in nodes:
        same = call(n.http, "GET", "/roster")[1]["raw"].strip() == open("new/roster.pem", "rb").read().strip()
        say(n.dir, "has the new roster:", same, "| write:", n.send("POST", "/bulk", record("z"))[0], "|", n.why() or "ready")
    nodes[-1].show()
    if not stuck:
        return False, "every node is ready"
    steward("submit", "--wait", "3s", via=nodes[-1], dir="new", check=False)
    for n in stuck:
        n.stop().start()
    say("after a second restart, all are ready:", bool(until(lambda: not any(n.why() for n in nodes), 20)))
    return True, "all five run with the same roster, and %s stayed recovering" % ", ".join(n.dir for n in stuck)


main(scene)
