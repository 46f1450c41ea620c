"""A paired node revokes a reader's token and its write token, and then loses its machine. It is rebuilt from the files that were saved once,
as the manual says. The revoked tokens work again, at the mirror too, though the archive's log has their successors' digests.
CONTROL=1 saves the files again after the change."""
from lib import *

SAVED = ["node.key", "write.token", "reader.tokens", "tidewater.toml", "roster.pem"]
ANA, BEN, NEW = "ana-0123456789abcdef", "ben-0123456789abcdef", "new-0123456789abcdef"


def copy(source, target):
    os.makedirs(target, exist_ok=True)
    for name in SAVED:
        shutil.copy(os.path.join(source, name), target)


def scene():
    node, *_ = nodes = alliance(4, mirrors=1)
    mirror, leaked = node.mirror, node.token
    open(node.dir + "/reader.tokens", "w").write(f"{ANA} # Ana\n{BEN} # Ben, who will leave\n")
    for m in [mirror, *nodes]:
        m.start()
    need(not any(m.settles(60) for m in [mirror, *nodes]), "not ready")
    need(until(lambda: "in step" in node.log(), 60), "no pair")
    copy(node.dir, "saved")

    open(node.dir + "/reader.tokens", "w").write(f"{ANA} # Ana\n")
    open(node.dir + "/write.token", "w").write(NEW + "\n")
    node.process.send_signal(signal.SIGHUP)
    node.token = NEW
    need(until(lambda: "stored the change of tokens" in node.log(), 30), "the change was not logged")
    node.must_put(record("secret", **{"tidewater:visibility": "own"}), record("kept"))
    need(until(lambda: [m.get("secret", t)[0] == 200 for m in (node, mirror) for t in (ANA, BEN)] == [True, False] * 2, 20), "Ben's token was not revoked")
    if CONTROL:
        copy(node.dir, "saved")

    node.kill()
    shutil.rmtree(node.dir)
    copy("saved", node.dir)
    lines = len(node.log().splitlines())
    why = node.start().settles(60)
    if why and "token" in why:
        return False, "the node asks about its tokens: " + why
    need(not why and until(lambda: node.get("secret", ANA)[0] == 200, 30), "the node was not rebuilt: " + why)
    until(lambda: mirror.get("secret", BEN)[0] == 200, 10)
    reads = [m.get("secret", BEN)[0] for m in (node, mirror)]
    deleted = http("DELETE", f"{mirror.url}/collections/{node.archive}/items/kept", token=leaked, timeout=40)[0]
    say("the log on tokens:", [line for line in node.log().splitlines()[lines:] if "token" in line])
    return 200 in reads or deleted == 204, "Ben's revoked token gets %d for a hidden record at the node, and %d at the mirror; a delete by the revoked write token gets %d" % (*reads, deleted)


main(scene)
