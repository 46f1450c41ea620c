"""After a restore, segments are merged, and a shelf is retired. It stays `retiring` with no segment, and status does not say why.
CONTROL=1 only restarts the node."""
from lib import *

node = lone(3, 200)
node.bulk([record("r%d" % i, i) for i in range(2000)])
node.settle(1000)
node.stop()
if not CONTROL:
    must("backup", "--dir", node.dir, "--to", WORK + "/backup")
    must("restore", "--dir", node.dir, "--from", WORK + "/backup")
assert node.start().ready()
for part in range(3):
    node.bulk([record("r%d" % i, i, version=part) for i in range(2000)])
    node.settle(1000)
files = lambda s: [n for n in os.listdir(s.dir + "/data") if n.endswith(".seg")]
shelf = max(node.shelves, key=lambda s: len(files(s)))
must("shelf", "retire", "--dir", node.dir, "--addr", shelf.addr)
row = lambda: next(s for s in node.status()["shelves"] if s["addr"] == shelf.addr)
until(lambda: row()["state"] == "retired", 75)
verdict(row()["state"] != "retired", "the shelf is %s, with %d segments and %d files; problems: %s" % (row()["state"], row()["segments"], len(files(shelf)), node.status().get("problems")))
