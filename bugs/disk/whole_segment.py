"""Damage that touches no record should cost none. With `footers`, the last page of a segment of 3b1e79d is zeroed before the node has written it anew.
With `checksums`, the page on which its checksums begin is.
With `book`, the first five pages of a new segment are, which hold its phrase book. CONTROL=1 zeroes one page among the records."""
from lib import *
import zipfile


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return struct.pack("<I", crc ^ 0xFFFFFFFF)


def scene(root):
    (a,) = nodes = alliance(root, 1)
    if sys.argv[1] != "book":
        with zipfile.ZipFile("cmd/tidewater/testdata/releases/0.3.0-dev.2.zip") as released:
            released.extractall(root + "/released")
        shutil.copytree(root + "/released/backup/store", a.dir + "/data/store")
    else:
        up(nodes)
        a.must_put(*[wordy("r%d" % i) for i in range(20000)])
        time.sleep(2)
        a.stop()

    def records():
        run("accept-loss", "--dir", a.dir)
        return len(run("export", "--dir", a.dir, "--format", "ndjson", check=False).stdout.splitlines())
    before, segment = records(), max(store_files(a, ".seg"), key=os.path.getsize)
    need(before > 10000, "the records were not counted")
    if CONTROL:
        overwrite(segment, 100 * 4096, 4096)
    elif sys.argv[1] == "footers":
        overwrite(segment, (os.path.getsize(segment) - 1) // 4096 * 4096, 4096)
    elif sys.argv[1] == "checksums":
        data = open(segment, "rb").read()
        overwrite(segment, data.rindex(crc32c(data[:4096]) + crc32c(data[4096:8192])) // 4096 * 4096, 4096)
    else:
        overwrite(segment, 0, 5 * 4096)
    lost = before - records()
    return lost > 2000, "accept-loss gave up %d of %d records" % (lost, before)


main(scene)
