"""Two boats are both named `boat`. One is given the other's backup, which was made with --to. `restore` puts it in place, and the node then asks for `accept-loss`,
after which it serves the other's records. CONTROL=1 makes the backup with --into, which `restore` refuses."""
from lib import *


def boat(dir):
    clients, addr = free_addr(), free_addr()
    run("node", "init", "--dir", dir, "--archive", "boat", "--addr", addr, "--listen", clients)
    node = Machine("boat", dir, "http://" + clients, addr, open(dir + "/write.token").read().strip())
    up(found([node], dir + "-steward"))
    node.must_put(record("of-" + dir))
    return node


def scene():
    ours, theirs = boat("ours"), boat("theirs")
    run("backup", "--dir", theirs.dir, "--into" if CONTROL else "--to", "backup")
    done = run("restore", "--dir", ours.stop().dir, "--from", "backup", check=False)
    say(done.stdout + done.stderr)
    if why := ours.start().settles(5):
        say(why)
        run("accept-loss", "--dir", ours.stop().dir)
        up([ours])
    ids = [f["id"] for f in ours.search()[1]["features"]]
    return ids != ["of-ours"], "restore exits with %d, and the archive then has %s" % (done.returncode, ids)


main(scene)
