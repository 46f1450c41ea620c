"""A node with no mirror revokes a reader's token, is backed up, and then loses its machine. It is restored beside token files from before the change.
The revoked token works again. CONTROL=1 saves the files after the change."""
from lib import *

ANA, BEN = "ana-0123456789abcdef", "ben-0123456789abcdef"


def save(node):
    os.makedirs("saved", exist_ok=True)
    for name in "node.key", "write.token", "reader.tokens":
        shutil.copy(os.path.join(node.dir, name), "saved")


def scene():
    node, *_ = nodes = alliance(3)
    open(node.dir + "/reader.tokens", "w").write(f"{ANA}\n{BEN}\n")
    up(nodes)
    save(node)
    open(node.dir + "/reader.tokens", "w").write(f"{ANA}\n")
    node.process.send_signal(signal.SIGHUP)
    node.must_put(record("secret", **{"tidewater:visibility": "own"}))
    need(until(lambda: [node.get("secret", t)[0] == 200 for t in (ANA, BEN)] == [True, False], 20), "Ben's token was not revoked")
    if CONTROL:
        save(node)
    run("backup", "--dir", node.dir, "--to", "backup")

    shutil.rmtree(node.kill().dir)
    shutil.copytree("saved", node.dir)
    run("restore", "--dir", node.dir, "--from", "backup")
    if "token" in (why := node.start().settles(60)):
        return False, "the node asks about its tokens: " + why
    need(not why and until(lambda: node.get("secret", ANA)[0] == 200, 30), "the node was not restored: " + why)
    status = node.get("secret", BEN)[0]
    return status == 200, "Ben's revoked token gets %d for a hidden record" % status


main(scene)
