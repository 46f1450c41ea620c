"""The steward removes a1, which hosts a0's mirror, and gives a1's own node as --url. CONTROL: another member's node."""
from members import *


def scene(root):
    book, (a, host, c, d, e) = found(root, 5, mirrored=0)
    made = run("mirror", "host", a.name, "--dir", host.dir)
    steward(book, "admit-mirror", "%s/hosted/%s/card.json" % (host.dir, a.name), via=d)
    run("mirror", "use", re.search(r"mirror use (\S+)", made.stdout + made.stderr).group(1), "--dir", a.dir)
    paired(a)
    done = tell("steward", "remove", host.name, "--dir", book, "--url", (d if CONTROL else host).url)
    time.sleep(10)
    members = {m["archive"]: m for m in http("GET", d.url + "/network")[1]["members"]}
    need(host.name not in members, "the host was not removed")
    stays = bool(members[a.name].get("mirror"))
    warned = "can search through" in done.stderr
    return stays and not warned, "the hosted mirror is %s; exit %d, warned: %s" % ("still admitted" if stays else "removed", done.returncode, warned)


main(scene)
