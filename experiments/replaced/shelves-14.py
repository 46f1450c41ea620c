"""Both shelves of an archive with a mirror lose their disks. The manual says to restore a backup.
The restore succeeds, but the mirror's log then replaces the backup's, and the restored segments are not used.
CONTROL=1 has no mirror. This replaces shelves-14: restore may refuse, but the steps that it names must then bring every record back.
With the argument "wiped" the node has lost its data too."""
import sys
from os import environ
sys.path.insert(0, environ["FINDS"] + "/shelves")
from lib import *

node = cluster(3, 2, 200, *([] if CONTROL else ["--mirrors"]))[0]
node.bulk([record("r%d" % i, i, keywords=["saved"]) for i in range(2000)])
node.settle(1000)
backup = os.path.join(WORK, "backup")
must("backup", "--dir", node.dir, "--to", backup)
for part in range(1, 4):
    node.bulk([record("s%d-%d" % (part, i), 3000 * part + i) for i in range(2000)])
    node.settle(2000 * part + 1000)
for shelf in node.shelves:
    shelf.kill()
for shelf in node.shelves:
    shutil.rmtree(os.path.join(shelf.dir, "data"))
    shelf.start()
node.stop()
time.sleep(1)
if sys.argv[1:] == ["wiped"]:
    shutil.rmtree(node.dir + "/data")
    time.sleep(10)
code, out = run("restore", "--dir", node.dir, "--from", backup)
print(out)
if code:
    assert not CONTROL and "stop both machines, move the data folder of each away, run restore and then accept-loss" in out, out
    node.mirror.stop()
    for machine in node, node.mirror:
        shutil.rmtree(machine.dir + "/data", ignore_errors=True)
    must("restore", "--dir", node.dir, "--from", backup)
    print(must("accept-loss", "--dir", node.dir, *re.search(r"and then accept-loss((?: --[a-z-]+)*)", out)[1].split()))
    node.mirror.start()
    assert node.start().ready(60), node.log()[-2000:]
    node.stop()
if not node.start().ready(15 if CONTROL else 40):
    node.stop()
    must("accept-loss", "--dir", node.dir)
    assert node.start().ready(), node.log()[-2000:]
saved = lambda: node.count(keywords="saved")
until(lambda: saved() is not None, 20)
first = saved()
if first is None:
    print(must("shelf", "accept-loss", "--dir", node.dir))
    until(lambda: saved() is not None, 30)
verdict(saved() != 2000, "of the backup's 2000 records, a count after the restore gives %s, and in the end %s" % (first, saved()))
