#!/usr/bin/env python3
"""A paired node's `data` is put back to an older copy, and `accept-loss` is run. The mirror takes a later write, and is paused for the node's first 20 s.
The node then says that it "catches up by itself once the mirror is connected". It must do so. CONTROL=1 leaves `accept-loss` out."""
from lib import *


def scene(root):
    _, nodes = found(root, 3)
    a = nodes[0]
    a.must_put(record("gone"))
    a.stop()
    shutil.copytree(a.dir + "/data", root + "/old")
    a.start()
    paired(a)
    a.must_put(record("saved"))
    a.stop()
    shutil.rmtree(a.dir + "/data")
    os.rename(root + "/old", a.dir + "/data")
    if not CONTROL:
        run("accept-loss", "--dir", a.dir)
    time.sleep(2)
    a.mirror.must_put(record("late"))
    a.mirror.pause()
    a.start()
    time.sleep(20)
    a.mirror.resume()
    until(a.ready, 35)
    say("connected:", a.metric("mirror_connected"), open(a.log).read().splitlines()[-3:])
    return not a.ready(), "with the mirror back, the node says: " + a.why()[:120]


main(scene)
