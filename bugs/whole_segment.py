"""Damage that touches few records should cost few. A store of 3b1e79d, which has no spares, loses the first five pages of each segment
before this release has run on it. They hold the phrase books. CONTROL=1 runs the node first."""
from lib import *
import glob, zipfile


def scene():
    (a,) = alliance(1)
    with zipfile.ZipFile(HERE + "/../cmd/tidewater/testdata/releases/0.3.0-dev.2.zip") as released:
        released.extractall("released")
    shutil.copytree("released/backup/store", a.dir + "/data/store")

    def records():
        run("accept-loss", "--dir", a.dir)
        return len(run("export", "--dir", a.dir, "--format", "ndjson", check=False).stdout.splitlines())
    before = records()
    need(before > 10000, "the records were not counted")
    if CONTROL:
        up([a])
        time.sleep(3)
        a.stop()
    for segment in glob.glob(a.dir + "/data/store/*.seg"):
        with open(segment, "r+b") as file:
            file.write(bytes(min(5 * 4096, os.path.getsize(segment))))
    lost = before - records()
    return lost > 2000, "accept-loss gave up %d of %d records" % (lost, before)


main(scene)
