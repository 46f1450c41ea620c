#!/usr/bin/env python3
"""The settings get another mirror and a client port that is in use, and the node a SIGHUP. CONTROL: only the port changes."""
from lib import *


def scene(root):
    import socket
    node = lone(root, mirrors=True)
    with socket.create_server(("127.0.0.1", PORT + 19)):
        node.set(listen="127.0.0.1:%d" % (PORT + 19), **({} if CONTROL else {"mirror": "127.0.0.1:%d" % (PORT + 18)}))
        node.signal(signal.SIGHUP)
        ended = until(lambda: not node.running(), 8)
    return ended, "the node %s" % ("has ended: " + open(node.log).read().splitlines()[-1] if ended else "runs on")


main(scene)
