"""While its mirror is off, a node restores an older backup, and goes on by `accept-loss`. The mirror returns with the lost writes. As the message says,
the operator stops both, and moves away the data that it does not want: the node's. CONTROL=1: it moves away the mirror's."""
from lib import *


def scene():
    a, b, c, d = up(found([new_node(name) for name in "abcd"]))
    m = add_mirror(a, b)
    await_in_step(a)
    a.must_put(record("early"))
    run("backup", "--dir", "a", "--to", "backup")
    a.must_put(record("late"))
    a.must_put(record("later"))
    time.sleep(3)
    a.stop()
    m.stop()
    run("restore", "--dir", "a", "--from", "backup")
    run("accept-loss", "--dir", "a")
    up([a])
    m.start()
    need(until(lambda: "different histories" in a.log(10), 60), "the two do not diverge")
    a.stop()
    m.stop()
    os.rename((m if CONTROL else a).dir + "/data", "unwanted")
    m.start()
    why = a.start().settles(35)
    code = c.search()[0]
    return bool(why), "the node is %s, and a search at another member gives %d" % ("not ready after 35 s" if why else "ready", code)


main(scene)
