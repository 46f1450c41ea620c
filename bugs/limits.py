"""Known issues that each take a few steps. The argument names the scene, and each scene says what its control leaves out."""
from lib import *


def held_write():
    """A proxy holds a whole write, whose client has given up, and passes it on after a delete. The control's proxy drops it."""
    node, = up(alliance(1))
    held = record("a")
    node.must_put(held)  # the client's second try
    need(node.delete("a")[0] == 204, "the delete failed")
    if not CONTROL:
        node.put(held)
    back = need(until(lambda: (status := node.get("a")[0]) in (200, 404) and status, 20), "the record cannot be read") == 200
    return back, "the deleted record is %s" % ("back" if back else "gone")


def backup_keeps_purged():
    """A purge does not reach a backup. The control backs up after it."""
    node, = up(alliance(1))
    node.must_put(record("a", title="withdrawn"))
    backup = "backup"
    if not CONTROL:
        run("backup", "--dir", node.dir, "--to", backup)
    need(node.delete("a")[0] == 204, "the delete failed")
    run("purge", "--dir", node.dir)
    if CONTROL:
        run("backup", "--dir", node.dir, "--to", backup)
    kept = subprocess.run(["grep", "-rq", "withdrawn", backup]).returncode == 0
    return kept, "the backup %s the purged text in the clear" % ("has" if kept else "lacks")


main(globals()[sys.argv[1]])
