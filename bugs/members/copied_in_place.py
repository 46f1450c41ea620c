"""A lone node crashes, and a copy from a moment before is written over its folder in place. It must not pass for current.
CONTROL=1 restores the copy as a new folder."""
from lib import *


def scene(root):
    (node,) = alliance(root, 1)
    up([node])
    node.must_put(record("early"))
    subprocess.run(["cp", "-a", node.dir, node.dir + ".snapshot"], check=True)
    node.must_put(record("late"))
    node.kill()
    shutil.rmtree(node.dir if CONTROL else node.dir + "/data")
    subprocess.run(["cp", "-a", node.dir + ".snapshot/.", node.dir], check=True)
    node.start()
    until(node.ready, 10)
    got = node.get(node.name, "late")[0]
    return got == 404, "a GET of the acknowledged record gives %d" % got


main(scene)
