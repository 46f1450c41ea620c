#!/usr/bin/env python3
"""While its mirror is off, a node restores an older backup, and goes on by `accept-loss`. The mirror returns with the lost writes. As the message says,
the operator stops both, and moves away the data that it does not want: the node's. CONTROL=1: it moves away the mirror's."""
from lib import *


def scene():
    a, b, c, d = alliance("abcd")
    m = add_mirror(a, b)
    in_step(a)
    a.write("early")
    tw("backup", "--dir", "a", "--to", "backup")
    a.write("late")
    a.write("later")
    time.sleep(3)
    a.stop()
    m.stop()
    tw("restore", "--dir", "a", "--from", "backup")
    tw("accept-loss", "--dir", "a")
    a.start().ready()
    m.start()
    until(lambda: "different histories" in a.log(), 60, "the two diverge")
    a.stop()
    m.stop()
    os.rename((m if CONTROL else a).dir + "/data", "unwanted")
    m.start()
    why = a.start().settles(35)
    code = c.show()[0]
    return bool(why), "the node is %s, and a search at another member gives %d" % ("not ready after 35 s" if why else "ready", code)


main(scene)
