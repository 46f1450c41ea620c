"""W10, M3: a paired node's disk fills, and 4 MB more are offered.
mirror: its mirror is then stopped. The full node must go on answering and taking deletes.
free:   all of its 30 MB of earlier records are then deleted. That must free its disk.
CONTROL=1: the disk is as full, but nothing more is offered."""
from lib import *
import glob


def scene():
    free = sys.argv[1:] == ["free"]
    nodes = alliance(4, mirrors=1)
    a, b = nodes[:2]
    sh(f"mv {a.dir} made && mkdir {a.dir} && mount -t tmpfs -o mode=700,size=200m disk {a.dir} && cp -a made/. {a.dir}")
    up(nodes)
    a.must_put(*[record("old%d" % i, pad=os.urandom(100000 if free else 1).hex()) for i in range(150)])
    if free:
        run("purge", "--dir", a.dir)  # which puts them in a segment
        time.sleep(3)
    sh(f"! cat /dev/zero >>{a.dir}/filler 2>/dev/null")
    CONTROL or say([a.put(record("n%d" % i, description=os.urandom(50000).hex()))[0] for i in range(40)])
    time.sleep(3)
    if free:
        segments = lambda: sum(map(os.path.getsize, glob.glob(a.dir + "/**/*.seg", recursive=True))) >> 20
        before = segments()
        for i in range(150):
            need(until(lambda: a.delete("old%d" % i)[0] in (204, 404), 30), "a delete fails")
        freed = until(lambda: segments() < before / 2 and a.ready(), 35, 1)
        return not freed, "segments took %d MiB, and take %d. /readyz: %s" % (before, segments(), a.why() or "ready")
    a.mirror.stop()
    time.sleep(25)
    deleted, searched = a.delete("old0"), b.search(collections=a.archive, limit=1)
    return deleted[0] != 204 or searched[0] != 200, "25 s later a delete gets %s, and a search %s" % (brief(deleted), brief(searched))


main(scene)
