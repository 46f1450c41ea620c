#!/usr/bin/env python3
"""`mirror host --addr` says to move the former folder out of `hosted` first. The host does so, and repeats the command at once.
CONTROL=1: it waits 5 s between the two."""
import fcntl
from lib import *


def scene():
    a, b, c = alliance("abc")
    old, addr = Hosted(b, a), "127.0.0.1:%d" % port()
    until(lambda: os.path.exists(old.dir + "/pid"), 20, "the first mirror starts", 0.02)
    time.sleep(1.1)
    tw("mirror", "host", "a", "--dir", "b", "--addr", addr, check=False)
    os.rename(old.dir, "old-mirror")
    if CONTROL:
        time.sleep(5)
    new = Hosted(b, a, "--addr", addr)
    say(new.said.splitlines()[0])
    new.admit(a).use()
    good = in_step(a, 25, must=False)
    try:
        runs = fcntl.lockf(open("old-mirror/lock", "a"), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        runs = True
    return not good or runs, "the new mirror is %s, and the old one %s" % ("in step" if good else "not running after 25 s", "still runs" if runs else "has ended")


main(scene)
