#!/usr/bin/env python3
"""W10, M3: a paired node's disk fills, and 4 MB more are offered.
mirror: its mirror is then stopped. The full node must go on answering and taking deletes.
free:   all of its 30 MB of earlier records are then deleted. That must free its disk.
CONTROL=1: the disk is as full, but nothing more is offered."""
from lib import *

free = sys.argv[1:] == ["free"]
nodes = alliance(4, mirrors=1)
a, b = nodes[:2]
a.small_disk("size=200m")
up(nodes)
a.must_put(*[record("old%d" % i, pad=os.urandom(100000 if free else 1).hex()) for i in range(150)])
if free:
    must("purge", "--dir", a.dir)  # which puts them in a segment
    time.sleep(3)
a.fill()
CONTROL or say([a.put(record("n%d" % i, description=os.urandom(50000).hex()))[0] for i in range(40)])
time.sleep(3)
if free:
    segments = lambda: sum(size for name, size in a.files().items() if name.endswith(".seg")) >> 20
    before = segments()
    for i in range(150):
        assert until(lambda: a.delete("old%d" % i)[0] in (204, 404), 30)
    freed = until(lambda: segments() < before / 2 and a.ready(), 35, 1)
    verdict(not freed, "segments took %d MiB, and take %d. /readyz: %s" % (before, segments(), a.why()))
a.mirror.stop()
time.sleep(25)
deleted, found = a.delete("old0"), b.search(collections=a.archive, limit=1)
verdict(deleted[0] != 204 or found[0] != 200, "25 s later a delete gets %s, and a search %s" % (brief(deleted), brief(found)))
