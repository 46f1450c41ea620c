"""A copy of the folder of a mirror that cannot be dialled is started beside its original. One of the two must exit within 45 s.
CONTROL=1 gives the mirror an address."""
from lib import *


def scene():
    node, other, _ = up(found([new_node(name) for name in "abc"]))
    mirror, copy = add_mirror(node, other, outbound_only=not CONTROL), Machine(node.archive, "copy")
    mirror.stop()
    shutil.copytree(mirror.dir, copy.dir)
    copy.set("mirror.toml", listen=free_addr(), client_listen=free_addr())
    mirror.start()
    node.must_put(record("first"))
    await_in_step(node)
    copy.start()
    gone = until(lambda: [m for m in (mirror, copy) if not m.running()], 45)
    if not gone:
        return True, "both processes still run after 45 s"
    return False, "%s has exited: %s" % (gone[0].dir, gone[0].log(1))


main(scene)
