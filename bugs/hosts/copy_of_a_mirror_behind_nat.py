#!/usr/bin/env python3
"""A copy of the folder of a mirror that cannot be dialled is started beside its original. One of the two must exit within 45 s.
CONTROL=1 gives the mirror an address."""
from lib import *


def scene():
    node, other, _ = alliance("abc")
    mirror, copy = Mirror(node), Mirror(node, "copy")
    shutil.rmtree(copy.dir)
    if not CONTROL:
        shutil.rmtree(mirror.dir)
        said = tw("mirror", "init", "--dir", mirror.dir, "--card", node.card, "--outbound-only", quiet=True)[1]
        mirror.addr, mirror.key = (re.search(name + r' = "(.*)"', said).group(1) for name in ("mirror", "mirror_key"))
        hand(mirror)
    mirror.start()
    node.stop()
    mirror.attach()
    up(node)
    steward("admit-mirror", mirror.card, via=other, quiet=True)
    until(lambda: mirror_answers(other, node.archive), 60, "the mirror answers")
    mirror.stop()
    shutil.copytree(mirror.dir, copy.dir)
    copy.set(listen=copy.addr, client_listen="127.0.0.1:%d" % copy.http)
    mirror.start()
    node.write(record("first"))
    in_step(node)
    copy.start()
    gone = until(lambda: [m for m in (mirror, copy) if m.proc.poll() is not None], 45)
    if not gone:
        return True, "both processes still run after 45 s"
    return False, "%s has exited: %s" % (gone[0].dir, gone[0].log(1))


main(scene)
