"""A paired node revokes a reader's token, and loses its machine. It is rebuilt from token files from before the change, while its mirror is off.
It gets a SIGHUP before it has caught up, as for a renewed certificate. The revoked token works again. CONTROL=1 sends no signal."""
from lib import *

ANA, BEN = "ana-0123456789abcdef", "ben-0123456789abcdef"


def scene():
    node, *_ = nodes = alliance(3, mirrors=1)
    open(node.dir + "/reader.tokens", "w").write(f"{ANA}\n{BEN}\n")
    up(nodes)
    need(until(lambda: os.path.exists(node.dir + "/first-tokens"), 20), "the mirror took no tokens")
    os.mkdir("saved", 0o700)
    for name in "node.key", "write.token", "reader.tokens", "tidewater.toml", "roster.pem":
        shutil.copy(os.path.join(node.dir, name), "saved")
    open(node.dir + "/reader.tokens", "w").write(f"{ANA}\n")
    node.process.send_signal(signal.SIGHUP)
    need(until(lambda: "stored the change of tokens" in node.log(), 20), "the change was not logged")
    node.must_put(record("secret", **{"tidewater:visibility": "own"}))
    need(until(lambda: [m.get("secret", t)[0] == 200 for m in (node, node.mirror) for t in (ANA, BEN)] == [True, False] * 2, 20), "Ben's token was not revoked")

    shutil.rmtree(node.kill().dir)
    node.mirror.stop()
    shutil.copytree("saved", node.dir)
    node.start()
    need(until(lambda: http("GET", node.url + "/readyz")[0], 20), "the node does not listen")
    time.sleep(2)
    if not CONTROL:
        node.process.send_signal(signal.SIGHUP)
    time.sleep(1)
    node.mirror.start()
    until(lambda: not node.running() or node.get("secret", ANA)[0] == 200, 60)
    time.sleep(5)
    if not node.running():
        return False, need("revoked" in node.log(1) and node.log(1), node.log(1))
    need(node.get("secret", ANA)[0] == 200, "the node did not catch up: " + node.why())
    statuses = [m.get("secret", BEN)[0] for m in (node, node.mirror)]
    return 200 in statuses, "for a hidden record, Ben's revoked token gets %d at the node and %d at the mirror" % tuple(statuses)


main(scene)
