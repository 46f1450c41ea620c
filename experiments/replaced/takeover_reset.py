"""After new stewards have dropped a `reset-witnesses`, that node cannot come back from an older backup, and the documented remedies do not help.

CONTROL=1 makes the thief's last step another admission.
"""
# Replaces operator/takeover_reset.py: the file is copied in before the stop, as the manual says.
import sys
from os import environ
sys.path.insert(0, environ["FINDS"] + "/operator")
from lib import *


def scene():
    a, b, *_ = nodes = alliance("abcde")
    b.write("b1")
    tw("backup", "--dir", "b", "--to", "backup")
    os.mkdir("new")
    shutil.copy("steward/roster.pem", "new")  # the last file that the members trust
    for _ in range(4):
        steward("move", "e", nodes[4].addr, via=a, quiet=True)
    steward(*(["admit", Node("x").card] if CONTROL else ["reset-witnesses", "b"]), via=a)
    time.sleep(3)
    steward("init", dir="new", quiet=True)
    steward("set-stewards", dir="new")
    hand(*nodes, dir="new")
    for n in nodes:
        n.stop()
    up(*nodes)

    b.write("b2")
    b.stop()
    shutil.rmtree("b/data")  # the disk is lost
    tw("restore", "--dir", "b", "--from", "backup")
    tw("accept-loss", "--dir", "b")
    b.start()

    def writes(after):
        done = until(lambda: b.send("POST", "/bulk", record("b3"))[0] == 200, 15, every=1)
        say("after %s, b takes writes: %s | %s | %s" % (after, done, b.why() or "ready", b.send("POST", "/bulk", record("b3"))[1]))
        return done
    if writes("the restore"):
        return False, "the restored node is ready and takes writes"
    steward("reset-witnesses", "b", via=a, dir="new", check=False)
    if writes("reset-witnesses"):
        return False, "reset-witnesses is a way out"
    b.stop().start()
    time.sleep(1)
    tw("vouch", "--dir", "b")
    if writes("a restart and vouch"):
        return False, "vouch is a way out"
    a.show()
    return True, "the restored node takes no writes, after reset-witnesses and vouch too"


main(scene)
