"""shelves.toml is saved once, with copies = 1. The operator later sets copies = 2. The node's disk is lost, and it is restored from a backup with every write.
The old file counts, with no word in `status`, and the shelves drop the second copies. CONTROL=1 runs a `shelf add` after the edit, so that the old file is ignored."""
from shelving import *


def copies(shelves):
    return sum(name.endswith(".seg") for s in shelves for _, _, names in os.walk(s.dir + "/data") for name in names)


def scene():
    node, *_ = up(found([new_node(name) for name in ("harbor", "survey", "crew")]))
    shelves = [add_shelf(node, n) for n in (1, 2)]
    node.set("shelves.toml", head_records=10, copies=1)
    need(until(lambda: shelves_of(node).get("copies") == 1, 20), "the first edit had no effect")
    node.must_put(*[record("r%d" % i) for i in range(2000)])
    await_shelved(node, 1900)
    os.mkdir("saved")
    for name in "node.key", "write.token", "tidewater.toml", "shelves.toml":
        shutil.copy(node.dir + "/" + name, "saved")
    node.set("shelves.toml", copies=2)
    if CONTROL:
        run("shelf", "add", "--dir", node.dir, "--addr", shelves[0].addr, "--key", shelves[0].key)
    need(until(lambda: shelves_of(node).get("copies") == 2, 20), "the second edit had no effect")
    await_shelved(node, 1900)
    run("backup", "--dir", node.dir, "--to", "backup")
    before = copies(shelves)

    node.kill()
    shutil.rmtree(node.dir)
    shutil.copytree("saved", node.dir)
    hand_roster([node])
    run("restore", "--dir", node.dir, "--from", "backup")
    need(not node.start().settles(40), node.why())
    node.must_put(record("later"))
    if until(lambda: shelves_of(node).get("copies") == 1, 15):
        until(lambda: copies(shelves) < before, 90)
    say(node.status())
    now = shelves_of(node)["copies"]
    return now == 1, "copies is %d, and the shelves have %d files, for %d" % (now, copies(shelves), before)


main(scene)
