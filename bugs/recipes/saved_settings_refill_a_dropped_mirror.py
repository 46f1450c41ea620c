"""A member ends the hosting of its mirror by dropping it, and changes its tokens. No steward has yet removed it, and the host has yet to move the folder away.
The member's disk is lost, and it restores its latest backup with the settings that it saved once, and its current tokens and roster.
The former host then gets the hidden records that were written since, and the new write token. CONTROL=1 saves the settings again after the drop."""
from lib import *

NEW = "new-0123456789abcdef"


def scene():
    node, host, *_ = up(found([new_node(name) for name in ("harbor", "lighthouse", "survey", "crew")]))
    key = re.search(r"mirror use (\S+)", run("mirror", "host", "harbor", "--dir", host.dir).stdout)[1]
    hosted = host.dir + "/hosted/harbor"
    steward("admit-mirror", hosted + "/card.json", via=node)
    run("mirror", "use", key, "--dir", node.dir)
    await_in_step(node)
    node.must_put(record("early"))
    os.mkdir("saved")
    for name in "node.key", "tidewater.toml":
        shutil.copy(node.dir + "/" + name, "saved")

    node.stop().set(mirror="", mirror_key="")
    open(node.dir + "/write.token", "w").write(NEW + "\n")
    node.token = NEW
    up([node])
    node.must_put(record("secret", "written after the drop", **{"tidewater:visibility": "own"}))
    run("backup", "--dir", node.dir, "--to", "backup")
    for name in ["write.token"] + ["tidewater.toml"] * CONTROL:
        shutil.copy(node.dir + "/" + name, "saved")

    def leaks():
        text = subprocess.run(["grep", "-rlaF", "written after the drop", hosted], capture_output=True).stdout
        return [what for what, has in [("the hidden record", text), ("the new write token", NEW in open(hosted + "/write.token").read())] if has]

    need(not leaks(), "the dropped mirror has them already")
    node.kill()
    shutil.rmtree(node.dir)
    shutil.copytree("saved", node.dir)
    hand_roster([node])
    run("restore", "--dir", node.dir, "--from", "backup")
    say("the node:", node.start().settles(40) or "ready")
    until(lambda: len(leaks()) == 2, 20)
    say(node.status())
    return bool(leaks()), "the former host's folder has " + (" and ".join(leaks()) or "neither the hidden record nor the new token")


main(scene)
