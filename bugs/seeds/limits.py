"""Known issues that each take a few steps. The argument names the scene, and each scene says what its control leaves out."""
from lib import *


def lone(root):
    node, = alliance(root, 1, mirrors=0)
    up([node])
    return node


def held_write(root):
    """A proxy holds a whole write, whose client has given up, and passes it on after a delete. The control's proxy drops it."""
    node = lone(root)
    held = record("a")
    node.must_put(held)  # the client's second try
    need(node.delete("a")[0] == 204, "the delete failed")
    if not CONTROL:
        node.put(held)
    back = node.title(node.archive, "a") is not None
    return back, "the deleted record is %s" % ("back" if back else "gone")


def long_numbers(root):
    """An order by whole numbers near 2^64. The control has small ones."""
    node = lone(root)
    top = 1000 if CONTROL else 2**64 - 1
    node.must_put(record("a", serial=top - 2), record("b", serial=top), record("c", serial=top - 1))
    order = [f["id"] for f in node.search(sortby="-serial")[1]["features"]]
    return order != ["b", "c", "a"], "the order by -serial is %s" % order


def backup_keeps_purged(root):
    """A purge does not reach a backup. The control backs up after it."""
    node = lone(root)
    node.must_put(record("a", title="withdrawn"))
    backup = os.path.join(root, "backup")
    if not CONTROL:
        run("backup", "--dir", node.dir, "--to", backup)
    need(node.delete("a")[0] == 204, "the delete failed")
    run("purge", "--dir", node.dir)
    if CONTROL:
        run("backup", "--dir", node.dir, "--to", backup)
    kept = subprocess.run(["grep", "-rq", "withdrawn", backup]).returncode == 0
    return kept, "the backup %s the purged text in the clear" % ("has" if kept else "lacks")


def portal_metrics(root):
    """A visitor of a public node, through a proxy, reads its metrics. The control's node is not public."""
    node, = alliance(root, 1, mirrors=0)
    node.set(public=not CONTROL)
    up([node])
    status = http("GET", node.url + "/metrics", headers={"X-Forwarded-For": "192.0.2.1"})[0]
    return status == 200, "/metrics gives a visitor with no token %d" % status


def versions_after_rollback(root):
    """A node whose folder has gone back, and which reaches nobody, shows lower versions of others. The control keeps its folder."""
    nodes = alliance(root, 3, mirrors=0)
    first, second, _ = nodes

    def shown():
        members = http("GET", first.url + "/network")[1].get("members")
        return members and [m.get("manifest_version") for m in members if m["archive"] == second.archive]

    up(nodes)
    first.stop()
    shutil.copytree(first.dir, first.dir + ".old")
    time.sleep(5)
    second.stop()
    up(nodes)
    second.must_put(record("a", title="eelgrass"))
    time.sleep(5)
    high, = need(until(shown, 20), "no version is shown")
    for node in nodes:
        node.stop()
    if not CONTROL:
        shutil.rmtree(first.dir)
        os.rename(first.dir + ".old", first.dir)
    first.start()
    low, = need(until(shown, 20), "no version is shown after the start")
    return low is not None and low < high, "/network showed version %s, and then %s" % (high, low)


main(globals()[sys.argv[1]])
