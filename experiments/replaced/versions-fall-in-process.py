# Replaces history/versions-fall-in-process.py: a version may be left out, and none that is shown may fall.
import sys
from os import environ
__file__ = environ["FINDS"] + "/history/versions-fall-in-process.py"
sys.path.insert(0, environ["FINDS"] + "/history")
#!/usr/bin/env python3
"""C7, B6: manifest_version in /network falls within one process, when a node reopens itself to copy from its mirror.

A node is started from an old folder while its mirror is away. It shows the others' versions.
Then the mirror returns. The node copies from the mirror and goes on, under the same process id.
CONTROL=1 starts it from its current folder.
"""
import shutil, signal, time
from lib import *

A = "a0000"
net = Alliance(4, mirrors=True)
net.bulk(A, [feature("one")])
net.stop(A, signal.SIGTERM)
shutil.copytree(net.path(A), net.path("old"))
net.start(A)
net.bulk(A, [feature("two")])
net.stop(A + "-mirror")
net.stop(A)
if not CONTROL:
    shutil.rmtree(net.path(A))
    shutil.move(net.path("old"), net.path(A))
net.start(A)


def versions():
    reply = net.call(A, "GET", "/network")
    return {m["archive"]: m.get("manifest_version") for m in reply.json()["members"]} if reply.status == 200 else {}


highest = net.until("every version", lambda: (v := versions()) and all(v.values()) and v)
net.start(A + "-mirror")
fell, end = {}, time.monotonic() + 8
while time.monotonic() < end:
    try:
        for archive, version in versions().items():
            if version is None:
                continue
            if version < highest[archive]:
                fell[archive] = (highest[archive], version)
            highest[archive] = max(highest[archive], version)
    except (OSError, http.client.HTTPException):
        pass
if net.procs[A].poll() is not None:
    finish(2, "the node has ended")
finish(1 if fell else 0, "versions that fell in one process: %s" % fell)
