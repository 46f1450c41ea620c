"""An office's line fails, so its last imports are refused or queued. Its machine is replaced: the last backup is restored on another, which acknowledges a write and a delete, and backs up.
The former machine is switched on once more. Its node gives way, and its nightly backup runs. That counts as the latest, so --keep removes the one with those writes, and `restore` takes the stale one.
With `queued`, the last writes got a 202. CONTROL=1 leaves those writes out."""
from lib import *

QUEUED = sys.argv[1:] == ["queued"]


def back_up(dir):
    done = run("backup", "--dir", dir, "--into", "vault", "--keep", 1, check=False)
    say(dir, done.stdout.replace("\n", " "), done.stderr)
    return done


def scene():
    node, *others = up(alliance(3, hosts=["127.0.0.%d" % n for n in (11, 12, 13)]))
    node.must_put(record("kept"), record("taken-down"))
    need(back_up(node.dir).returncode == 0, "no backup")
    cut([node], others)
    for i in range(0 if CONTROL else 4):
        request = urllib.request.Request(f"{node.url}/collections/{node.archive}/bulk", json.dumps(record("unsaved-%d" % i)).encode(),
                                         {"Authorization": "Bearer " + node.token} | ({"Prefer": "respond-async"} if QUEUED else {}))
        try:
            status = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).status
        except urllib.error.HTTPError as refusal:
            status = refusal.status
        need(status == (202 if QUEUED else 503), status)
    node.kill()
    sh("nft flush ruleset")

    os.rename(node.dir, "former")
    os.mkdir(node.dir)
    for name in "node.key", "write.token", "tidewater.toml", "roster.pem":
        shutil.copy("former/" + name, node.dir)
    run("restore", "--dir", node.dir, "--from", "vault")
    need(not node.start().settles(60), node.why())
    node.must_put(record("later"))
    need(until(lambda: node.delete("taken-down")[0] in (204, 404), 60), "no delete")
    need(back_up(node.dir).returncode == 0, "no backup")
    former = Machine(node.archive, "former", "http://127.0.0.1:%d" % (PORT + 300))
    former.set(listen=former.url[7:], peer_listen="127.0.0.14:%d" % (PORT + 301))
    say("the former machine:", need(former.start().settles(10), "it is ready"))
    back_up(former.dir)
    former.stop()

    shutil.rmtree(node.kill().dir + "/data")
    say(run("restore", "--dir", node.dir, "--from", "vault").stdout)
    if why := node.start().settles(15):
        say(why)
        run("accept-loss", "--dir", node.stop().dir)
        up([node])
    ids = sorted(f["id"] for f in need(until(lambda: node.search()[1].get("features"), 30), "no answer"))
    return ids != ["kept", "later"], "the vault has %d backups, and the restored archive has %s" % (len(os.listdir("vault/backups")), ids)


main(scene)
