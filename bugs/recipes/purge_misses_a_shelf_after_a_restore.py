"""An archive replaces a shelf by a third after its last backup. Its node's disk is lost, and it is restored with the files that were saved once.
Nothing then knows of that shelf, which runs on. A record is taken down, and `purge` reports success while the shelf has it.
CONTROL=1 saves shelves.toml again after `shelf add`."""
from shelving import *

SAVED = ["node.key", "write.token", "tidewater.toml", "shelves.toml"]


def save(node):
    os.makedirs("saved", exist_ok=True)
    for name in SAVED:
        shutil.copy(node.dir + "/" + name, "saved")


def segments(shelf):
    return {name for _, _, names in os.walk(shelf.dir + "/data") for name in names if name.endswith(".seg")}


def scene():
    node, *_ = up(found([new_node(name) for name in ("harbor", "survey", "crew")]))
    shelves = [add_shelf(node, n) for n in (1, 2)]
    node.set("shelves.toml", head_records=10)
    node.must_put(record("statement", "janeroestatement"), *[record("r%d" % i) for i in range(2000)])
    await_shelved(node, 1900)
    save(node)
    run("backup", "--dir", node.dir, "--to", "backup")

    third = add_shelf(node, 3)
    run("shelf", "retire", "--dir", node.dir, "--addr", shelves[0].addr)
    need(until(lambda: "retired" in node.status() and holds_text(third.dir, "janeroestatement"), 60), "the third shelf did not get the record")
    if CONTROL:
        save(node)
    node.kill()
    shutil.rmtree(node.dir)
    shutil.copytree("saved", node.dir)
    hand_roster([node])
    run("restore", "--dir", node.dir, "--from", "backup")
    if node.start().settles(8):
        run("accept-loss", "--dir", node.stop().dir, "--ended")
        up([node])
    need(until(lambda: node.delete("statement")[0] in (204, 404), 60), "no delete")
    purge = run("purge", "--dir", node.dir, check=False)
    say(purge.stdout, purge.stderr, node.status())
    left = [m.dir for m in [node, *shelves, third] if holds_text(m.dir, "janeroestatement")]
    return purge.returncode == 0 and bool(left) and third.addr not in purge.stdout, "purge exits with %d, and the text is in %s. The retired shelf has %d segments" % (purge.returncode, left, len(segments(shelves[0])))


main(scene)
