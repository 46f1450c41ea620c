"""A node with no mirror is killed and restarted 60 times in quick succession, with a write in each life. Every old token must still hold.
Its disk is then lost. The operator follows the manual: saved key and settings in a new folder, restore, start, accept-loss when asked, start.
That must bring it back. CONTROL=1 has one restart. This replaces triage-N3, which ran accept-loss before the first start."""
import sys
from os import environ
sys.path.insert(0, environ["FINDS"] + "/triage")
from lib import *


def scene(root):
    nodes = alliance(root, 3)
    up(nodes)
    a, tokens = nodes[0], []
    a.must_put(record("first"))
    run("backup", "--dir", a.dir, "--to", root + "/backup")
    for i in range(1 if CONTROL else 60):
        a.kill(), a.start()
        tokens.append(need(until(lambda: a.put(record("r%d" % i, "word%d" % i))[2].get("Tidewater-Write"), 30, 0.05), "no write"))
    time.sleep(2)
    bad = [i for i, t in enumerate(tokens) if [f["id"] for f in nodes[1].search(q="word%d" % i, after=t)[1].get("features", [])] != ["r%d" % i]]
    say(len(tokens), "lives, and", len(bad), "tokens failed")
    a.kill()
    accept_at = time.time() + 15  # an operator is not that quick
    time.sleep(10)
    os.rename(a.dir, root + "/dead")
    os.mkdir(a.dir)
    for name in "node.key", "write.token", "tidewater.toml", "roster.pem":
        if os.path.exists(root + "/dead/" + name):
            shutil.copy(root + "/dead/" + name, a.dir)
    run("restore", "--dir", a.dir, "--from", root + "/backup")
    a.start()
    need(until(lambda: "accept-loss" in a.why(), 20), "the restored node does not ask for accept-loss")
    say(a.why())
    a.stop()
    time.sleep(max(0, accept_at - time.time()))
    tries = 0
    while tries < 3:
        tries += 1
        run("accept-loss", "--dir", a.dir)
        a.start()
        if until(a.ready, 20):
            break
        say(a.why())
        a.stop()
    return bool(bad) or tries > 1, "%d old tokens failed, and it was ready after %d runs of accept-loss" % (len(bad), tries)


main(scene)
