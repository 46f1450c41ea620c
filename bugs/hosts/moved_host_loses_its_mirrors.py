#!/usr/bin/env python3
"""A host whose `peer_listen` names its address gets another, by the steps of joining.md. It needs root, and makes a network namespace of its own.
CONTROL=1: the machine keeps the old address too."""
from lib import *

if not os.environ.get("OWN_NETWORK"):
    os.environ["OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])


def ip(*args):
    subprocess.run(["ip", *args], check=True)


def scene():
    ip("link", "set", "lo", "up")
    for n in range(1, 6):
        ip("addr", "add", "192.0.2.%d/32" % n, "dev", "lo")
    nodes = []
    for n, name in enumerate("abcd"):
        at = "192.0.2.%d:%d" % (n + 1, port())
        nodes.append(Node(name, more=["--addr", at, "--peer-listen", at]))
    a, b, c, d = nodes
    found(nodes)
    up(*nodes)
    Hosted(b, a).admit(a).use()
    in_step(a)
    b.stop()
    if not CONTROL:
        ip("addr", "del", "192.0.2.2/32", "dev", "lo")
    at = "192.0.2.5:%d" % port()
    b.set(peer_listen=at)
    steward("move", "b", at, via=c)
    b.start().ready()
    time.sleep(5)
    good = in_step(a, 25, must=False)
    say(b.log(2), "\n", status(b))
    return not good, "the moved host is ready, and its mirror " + ("is in step" if good else "fails at every start")


main(scene)
