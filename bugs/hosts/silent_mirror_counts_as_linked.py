#!/usr/bin/env python3
"""The old mirror goes silent, and the pair goes on writing. The steward then admits the next one, SECONDS (by default 0) after the pause.
CONTROL=1: the old mirror is killed, so that its link closes."""
from lib import *


def scene():
    a, b, c, d = alliance("abcd")
    old = add_mirror(a, b)
    in_step(a)
    a.write("before")
    new = Hosted(c, a)
    old.proc.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    time.sleep(float((sys.argv + [0])[1]))
    new.admit(c)
    time.sleep(2)
    wrote = until(lambda: a.send("POST", "/bulk", record("after"))[0] == 200, 30, every=1)
    say("readyz:", a.why() or "ready")
    d.show()
    new.use()
    a.write("used", seconds=70)
    say("writes after mirror use")
    return not wrote, "writes go on" if wrote else "no write for 30 s, although the old mirror went away before the admission"


main(scene)
