"""A lone node is restarted again and again, and then its machine is lost. It is restored on a new one.
Its shelves run, but refuse it as a deposed leader, so it shows them as lost and can neither hand over nor repair.
CONTROL=1 leaves the quick restarts out. This replaces shelves-13: the restored node must now ask for `vouch`, and gets it once."""
import sys
from os import environ
sys.path.insert(0, environ["FINDS"] + "/shelves")
from lib import *

node = lone(2, 200)
node.bulk([record("r%d" % i, i) for i in range(2000)])
node.settle(1000)
backup = os.path.join(WORK, "backup")
must("backup", "--dir", node.dir, "--to", backup)
node.kill()
for _ in range(0 if CONTROL else 60):
    node.start()
    time.sleep(0.25)
    node.kill()
assert node.start().ready()
node.settle(1000)
node.kill()
for name in set(os.listdir(node.dir)) - {"node.key", "write.token", "tidewater.toml", "shelves.toml", "roster.pem"}:
    path = os.path.join(node.dir, name)
    shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)
time.sleep(10)
must("restore", "--dir", node.dir, "--from", backup)
node.start()
assert until(lambda: "vouch" in str(node.call("GET", "/readyz")[1]), 30), node.log()[-2000:]
print(node.call("GET", "/readyz")[1])
must("vouch", "--dir", node.dir)
assert node.ready(), node.log()[-2000:]
node.bulk([record("s%d" % i, 3000 + i) for i in range(2000)])
until(lambda: node.status().get("shelved_records", 0) > 3000, 45)
status = node.status()
verdict(status["shelved_records"] <= 3000, "the shelves are %s, and the node has kept %d records for itself; %s" %
        ([s["state"] for s in status["shelves"]], status["head_records"], status["problems"][:1]))
