"""An archive with records is admitted to another alliance by a copy of its card from before it ever ran, and has yet to start there.
It must be missing from searches. CONTROL=1 admits it by the card in its folder."""
from lib import *


def scene(root):
    nodes = alliance(root, 3)
    up(nodes)
    mover = Machine("crew", root + "/crew", "http://127.0.0.1:%d" % (PORT + 20), "127.0.0.1:%d" % (PORT + 21))
    run("node", "init", "--dir", mover.dir, "--archive", mover.name, "--addr", mover.addr, "--listen", mover.url[7:])
    mover.token = open(mover.dir + "/write.token").read().strip()
    shutil.copy(mover.dir + "/card.json", root)
    run("steward", "init", "--dir", root + "/former")
    run("steward", "found", "--dir", root + "/former", "--name", "Former", mover.dir + "/card.json")
    shutil.copy(root + "/former/roster.pem", mover.dir)
    up([mover])
    mover.must_put(record("wreck", "wreck"))
    mover.stop()
    run("steward", "admit", "--dir", root + "/net", (mover.dir if CONTROL else root) + "/card.json", "--url", nodes[0].url)
    time.sleep(40)
    reply = nodes[0].search(q="wreck")
    return reply[0] == 200 and not reply[1]["features"], "40 s after its admission, a search for its record: " + brief(reply)


main(scene)
