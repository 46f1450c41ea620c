#!/usr/bin/env python3
"""A newcomer joins, and does not start. The steward removes it, and later invites it again. It runs `join` with the new code.
CONTROL=1: it has deleted its first folder."""
from lib import *


def join(via, addr, listen):
    name = "invitation-%d" % port()
    spawn([TW, "steward", "invite", "crew", "--dir", "steward", "--url", via.url, "--addr", "127.0.0.1:%d" % port()], stdout=open(name, "w"))
    code = until(lambda: re.search(r"tidewater join (\S+)\n", open(name).read()), 20, "a code").group(1)
    return tw("join", code, "--addr", addr, "--listen", listen, check=False, quiet=True)


def scene():
    a, b, c = alliance("abc")
    addr, listen = "127.0.0.1:%d" % port(), "127.0.0.1:%d" % port()
    if join(a, addr, listen)[0]:
        raise Setup("the first join")
    steward("remove", "crew", via=a)
    if CONTROL:
        shutil.rmtree("crew")
    code, said = join(a, addr, listen)
    say(said)
    member = until(lambda: any(m["archive"] == "crew" for m in call(a.http, "GET", "/network")[1]["members"]), 5)
    return code == 0 and not member, "join exits with %d, and crew is %s member" % (code, "a" if member else "no")


main(scene)
