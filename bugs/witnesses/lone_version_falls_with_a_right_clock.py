#!/usr/bin/env python3
"""A lone node is restarted eight times in a row, and its whole disk then goes back to a snapshot. No clock is touched.
CONTROL=1 leaves out the restarts."""
from lib import *


def scene(root):
    a, = alliance(root, 1)
    up([a])
    version = lambda: http("GET", a.url + "/network")[1].get("members", [{}])[0].get("manifest_version")
    a.must_put(record("first"))
    a.stop()
    anchor = lambda path: re.fullmatch(r"original\.\d", os.path.basename(path))  # a snapshot of the disk keeps their inodes
    shutil.copytree(a.dir, root + "/snapshot", copy_function=lambda x, y: (os.link if anchor(x) else shutil.copy2)(x, y))
    for _ in range(1 if CONTROL else 8):
        a.stop()
        up([a])
    before = need(until(version, 60), "it shows no version")
    a.stop()
    shutil.rmtree(a.dir)
    os.rename(root + "/snapshot", a.dir)
    up([a])
    after = need(until(version, 60), "it shows no version after the rollback")
    return after < before, "its own version went from %d to %d" % (before, after)


main(scene)
