"""Another program fills a mirror's disk just before a bulk arrives. Deletes should go on. CONTROL=1 waits until the mirror has reported that it is full."""
from lib import *
import lib
own_mounts()


def scene(root):
    (a,) = nodes = alliance(root, 1, True)
    disk = root + "/disk"
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk], check=True)
    lib._mounts.append(disk)
    a.mirror.dir = shutil.move(a.mirror.dir, disk + "/m")
    up(nodes)
    a.must_put(record("statement"))
    bulk = [wordy("r%d" % i, 60) for i in range(3000)]
    time.sleep(14)  # deletes wait for that long after a start
    if not CONTROL:
        a.mirror.pause()  # for a moment, so that its next report cannot come first
    subprocess.run("cat /dev/zero > " + disk + "/filler", shell=True, stderr=subprocess.DEVNULL)
    if CONTROL:
        time.sleep(3)
    threading.Timer(1, a.mirror.resume).start()
    need(a.put(*bulk)[0] == 503, "the bulk was not refused")
    deleted = until(lambda: a.delete("statement")[0] in (204, 404), 20, 1)
    return not deleted, "with the mirror's disk full, a delete is %s" % ("taken" if deleted else "refused for 20 s")


main(scene)
