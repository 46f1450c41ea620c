"""Damage that touches few records should cost few. A store of 3b1e79d, which has no spares, loses the first five pages of each segment
before this release has run on it. They hold the phrase books. CONTROL=1 runs the node first."""
from lib import *
import zipfile


def scene(root):
    (a,) = alliance(root, 1)
    with zipfile.ZipFile("cmd/tidewater/testdata/releases/0.3.0-dev.2.zip") as released:
        released.extractall(root + "/released")
    shutil.copytree(root + "/released/backup/store", a.dir + "/data/store")

    def records():
        run("accept-loss", "--dir", a.dir)
        return len(run("export", "--dir", a.dir, "--format", "ndjson", check=False).stdout.splitlines())
    before = records()
    need(before > 10000, "the records were not counted")
    if CONTROL:
        up([a])
        time.sleep(3)
        a.stop()
    for segment in store_files(a, ".seg"):
        overwrite(segment, 0, 5 * 4096)
    lost = before - records()
    return lost > 2000, "accept-loss gave up %d of %d records" % (lost, before)


main(scene)
