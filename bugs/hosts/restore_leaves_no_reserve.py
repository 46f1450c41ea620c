#!/usr/bin/env python3
"""A restore just fits on the node's disk, and succeeds. A full node should still start, search and take deletes.
It needs root, and makes a mount namespace of its own. CONTROL=1: the disk is as full, with no restore."""
from lib import *

if not os.environ.get("OWN_MOUNTS"):
    os.environ["OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])


def scene():
    os.mkdir("a")
    subprocess.run("mount -t tmpfs -o size=20m disk a".split(), check=True)
    try:
        a, b, c = alliance("abc")
        a.write("gone", *many("r", 8000))
        tw("backup", "--dir", "a", "--to", "backup")
        a.stop()
        need = sum(-(-os.path.getsize(f) // 4096) * 4096 for f in glob.glob("backup/**", recursive=True) if os.path.isfile(f))
        room = os.statvfs("a")
        with open("a/other", "wb") as f:
            f.write(bytes(room.f_bavail * room.f_frsize - 12288 - (0 if CONTROL else need)))
        if not CONTROL:
            tw("restore", "--dir", "a", "--from", "backup", check=False)
        why = a.start().settles(15)
        code = a.send("DELETE", "/items/gone")[0]
        return bool(why) or code != 204, "the node is %s, and a delete gives %d" % ("not ready" if why else "ready", code)
    finally:
        subprocess.run("umount --lazy a".split())


main(scene)
