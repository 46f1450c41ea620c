"""Plays one scene with the pledges area, sealed and anything of release 0.3.0, on real processes. .ci/old-pledges runs each in a network of its own.

Usage: old-pledges.py SCENE ARGUMENT..., with the two programs in $OLD and $NEW.
"""
import os
import shutil
import subprocess
import sys
import time
import uuid
from datetime import datetime

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "bugs", "disk"))
import lib
from lib import Machine, need, record, until, up

OLD, NEW = os.environ["OLD"], os.environ["NEW"]
HOME, NEARBY, FAR, SEA = (-76.3, 37.1), (-76.301, 37.101), (10.5, 55.5), (-120.0, -40.0)
SILENT_AFTER = 35  # seconds, by when a member's last beat has run out


def brief(reply):
    status, body, _ = reply
    if "coverage" in body:
        c = body["coverage"]
        return "%d %s, missing %s, ids %s" % (status, c["status"], [(m["archive"], m["reason"]) for m in c.get("missing") or []], [f["id"] for f in body.get("features", [])][:12])
    return "%d %s" % (status, body.get("description", body.get("id", "")))


def start(machine, program, prefix=()):
    lib.BIN = program
    machine.start(prefix)


def found(root, programs, pledges, mirrored=False):
    """Starts an alliance whose first nodes have these settings and the record "first". Only the first may have a mirror."""
    lib.BIN = OLD
    nodes = lib.alliance(root, len(programs), mirrors=mirrored)
    for node in nodes[1:]:
        node.set(mirror="", mirror_key="")
        node.mirror = None
    for node, pledge in zip(nodes, pledges):
        node.set(pledge="area" if pledge == "sealed" else pledge)
    for node, program in zip(nodes, programs):
        for machine in filter(None, (node.mirror, node)):
            start(machine, program)
    up(nodes)
    for node, program, pledge in zip(nodes, programs, pledges):
        node.must_put(record("first", "survey", HOME, instruments=["lidar"]), record("second", "survey", HOME))
        if pledge == "sealed":
            node.stop()
            node.set(pledge=pledge)
            start(node, program)
            up([node])
        shows(node, node, pledge)
    return nodes


def member(planner, node):
    return next((m for m in lib.http("GET", planner.url + "/network")[1].get("members", []) if m["archive"] == node.name), {})


def shows(planner, node, pledge):
    need(until(lambda: member(planner, node).get("pledge") == pledge, 30), f"{planner.name} does not show {pledge} for {node.name}")


def upgrade(node, others, prefix=()):
    node.stop()
    start(node, NEW, prefix)
    up([node])
    for planner in node, *others:
        shows(planner, node, "manifest")


def host(machine):
    return machine.addr.split(":")[0]


def cut(these, those):
    """Drops all peer traffic between two groups of machines. Clients still reach both."""
    a, b = ("{%s}" % ",".join(map(host, group)) for group in (these, those))
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""add table ip t
        add chain ip t c {{ type filter hook input priority 0; }}
        add rule ip t c ip saddr {a} ip daddr {b} drop
        add rule ip t c ip saddr {b} ip daddr {a} drop\n""")


def heal():
    subprocess.run(["nft", "flush", "ruleset"], check=True)


def around(place):
    return ",".join(str(degrees + margin) for margin in (-0.01, 0.01) for degrees in place)


def expect(planner, missing, ids, **conditions):
    """Waits a moment for a search to lack just these nodes, and to find just these records."""
    def right():
        right.reply = _, page, _ = planner.search(min_coverage=0, **conditions)
        lacks = sorted(m["archive"] for m in page.get("coverage", {}).get("missing", []))
        return "features" in page and lacks == [n.name for n in missing] and sorted(f["id"] for f in page["features"]) == ids
    need(until(right, 10), f"{planner.name} searched {conditions}: {brief(right.reply)}")


def never_hidden(planners, node, written, **conditions):
    """Searches until the node is silent. No answer that counts it may lack a write from before its as_of."""
    while time.time() < written + SILENT_AFTER:
        for planner in planners:
            reply = _, page, _ = planner.search(min_coverage=0, **conditions)
            counted = node.name not in [m["archive"] for m in page["coverage"].get("missing", [])]
            as_of = datetime.fromisoformat(page["coverage"]["as_of"]).timestamp()
            need(not counted or page.get("features") or as_of <= written, f"{planner.name} hides a write: {brief(reply)}")
        time.sleep(0.25)


def deletes(node, id):
    return node.delete(id)[0] in (204, 404)


def copy_disk(node, to, shared):
    """Copies a folder as a snapshot of its disk would: the files that tell a folder from its copy stay the same files."""
    def copy(source, target):
        (os.link if os.path.basename(source) in shared else shutil.copy2)(source, target)
    node.pause()
    shutil.copytree(node.dir, to, copy_function=copy)
    node.resume()


def take_snapshot(node):
    copy_disk(node, node.dir + ".snapshot", ("original.0", "original.1", "lock"))


def roll_back(node):
    node.kill()
    shutil.rmtree(node.dir)
    os.rename(node.dir + ".snapshot", node.dir)


def boot(root):
    """Returns a prefix that runs a program under one machine id, and in a boot of its own."""
    etc = os.path.join(root, str(uuid.uuid4()))
    os.mkdir(etc)
    for name, text in ("machine-id", "0123456789abcdef" * 2), ("boot", uuid.uuid4()):
        with open(os.path.join(etc, name), "w") as file:
            print(text, file=file)
    return ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0/boot" /proc/sys/kernel/random/boot_id; mount --bind "$0" /etc; exec "$@"', etc]


def old_members_cut_off(root, size):
    """Old nodes write while cut off. New planners rule out the sealed one and never the other, and new witnesses still serve an old planner."""
    area, sealed, old_planner, *new = nodes = found(root, [OLD, OLD, OLD, NEW, NEW, NEW][:int(size)], ["area", "sealed"])
    for step in range(40):  # so that its manifest has the pledge as a list of changes
        area.must_put(record(f"wider{step}", "survey", (step * 2.0, 20.0)))
        time.sleep(1.3 if step > 30 else 0)
    shows(old_planner, area, "area")
    shows(new[0], area, "anything")
    time.sleep(5)
    cut([area, sealed], nodes[2:])
    need(area.put(record("inside", "erosion", NEARBY, instruments=["sonar"]))[0] == 200, "the old node takes no write inside its area")
    written = time.time()
    need(area.put(record("outside", "erosion", FAR))[0] == 503, "the old node takes a write outside its area")
    need(deletes(sealed, "first"), "the old sealed node takes no delete")
    never_hidden([old_planner, *new], area, written, q="erosion")
    if size == "6":  # among five the upgraded nodes lose their leases, and are missing too
        for planner in new:
            expect(planner, [area], [], instruments="sonar")
            expect(planner, [area, sealed], [], instruments="lidar")
            expect(planner, [area, sealed], [], q="erosion")  # neither release reads the other's words
            expect(planner, [area], [], bbox=around(SEA))
            expect(planner, [area, sealed], [], q="survey", bbox=around(HOME))
        expect(old_planner, [], [], bbox=around(SEA))
        expect(old_planner, [area], [], bbox=around((78.0, 20.0)))
    heal()
    time.sleep(10)
    for planner in nodes:
        expect(planner, [], ["inside"], q="erosion")


def upgraded(root, pledge, witnesses, mirror):
    """An old folder comes to pledge its manifest, and planners of both releases judge it by that."""
    programs = {"old": [OLD] * 3, "new": [NEW] * 3, "mixed": [OLD, NEW, NEW]}[witnesses]
    node, *others = found(root, [OLD, *programs], [pledge], mirror == "mirror")
    named = lambda: all(member(planner, node).get("mirror", {}).get("named") for planner in others)
    need(not node.mirror or until(named, 30), "the old pledge does not name the mirror")
    if witnesses == "mixed":
        node.kill()
    if node.mirror and witnesses == "new":  # the mirror goes first here, and otherwise stays old
        node.mirror.stop()
        start(node.mirror, NEW)
    upgrade(node, others)
    need(until(lambda: deletes(node, "second"), 30), "it takes no delete")
    far = record("far", "erosion", FAR)
    if pledge == "sealed":
        need("sealed" in brief(node.put(far)), "the sealed node does not refuse a record")
    else:
        node.must_put(far)
    written = time.time()
    cut([node], others)
    need(node.put(record("nearby", "dredging", NEARBY))[0] != 200, "it takes a write while it is cut off")
    node.kill()
    heal()
    if pledge == "area":
        never_hidden(others, node, written, q="erosion")
    time.sleep(max(written + SILENT_AFTER + 3 - time.time(), 0))
    for planner, program in zip(others, programs):
        expect(planner, [], [], instruments="sonar")
        expect(planner, [] if node.mirror or program == NEW else [node], [], q="seagrass")  # 0.3.0 cannot read its words
        for conditions in {"q": "survey"}, {"instruments": "lidar"}:
            expect(planner, *(([], ["first"]) if node.mirror else ([node], [])), **conditions)
    start(node, NEW)
    up([node])
    expect(others[0], [], ["first"] if pledge == "sealed" else ["far", "first"], q="survey OR erosion")


def upgraded_while_cut_off(root, pledge):
    """Its witnesses go on vouching for the old pledge, so it keeps to that until they have the next."""
    node, *others = found(root, [OLD, OLD, OLD, NEW], [pledge])
    time.sleep(5)
    node.stop()
    node.set(pledge="anything")
    cut([node], others)
    start(node, NEW)
    need(until(lambda: "vouch" in node.why(), 20), node.why())
    lib.run("vouch", "--dir", node.dir)
    time.sleep(SILENT_AFTER)
    expect(others[0], [], [], bbox=around(FAR))
    need("witnesses can be reached" in brief(node.put(record("far", "erosion", FAR))), "it does not wait for its witnesses")
    heal()
    node.must_put(record("far", "erosion", FAR))
    for planner in others:
        expect(planner, [], ["far"], bbox=around(FAR))


def snapshot(root, pledge, release):
    """The disk goes back to before a delete. Release 0.3.0 must miss that, or the scene shows nothing."""
    node, *others = found(root, [OLD, OLD, NEW, NEW], [pledge])
    if release == "new":
        upgrade(node, others)
    time.sleep(3)
    take_snapshot(node)
    cut([node], others)
    # While a link is up, the kernel would keep a report of the write, and deliver it after the cut.
    need(until(lambda: all(member(node, other)["link"] != "up" for other in others), 60), "the links stay up")
    if not deletes(node, "first"):
        heal()
        need(until(lambda: deletes(node, "first"), 30), "it takes no delete")
    node.kill()
    heal()
    if release == "upgraded-between":
        upgrade(node, others)
    roll_back(node)
    start(node, OLD if release == "old" else NEW)
    back = until(lambda: node.get(node.name, "first")[0] == 200, 15)
    need(back if release == "old" else not back and "older copy" in node.why(), f"the deleted record is back: {back}; {node.why()}")


def forgotten_area(root):
    """The disk goes back to before a time under release 0.3.0 and area, whose delete only the mirror knows of. The node waits for that."""
    node, *others = found(root, [OLD, NEW, NEW], ["manifest"], mirrored=True)
    take_snapshot(node)
    node.stop()
    node.set(pledge="area")
    start(node, OLD)
    shows(node, node, "area")
    time.sleep(3)
    for other in others:
        other.stop()
    need(until(lambda: deletes(node, "first"), 30), "it takes no delete")
    node.mirror.kill()
    roll_back(node)
    for machine in node, *others:
        start(machine, NEW)
    need(not until(lambda: node.get(node.name, "first")[0] == 200, 20), "the deleted record is back")
    start(node.mirror, NEW)
    need(until(lambda: node.get(node.name, "first")[0] == 404, 30), "the mirror does not refill it: " + node.why())


def clone(root, pledge, release):
    """A clone of the machine takes over, and deletes a record. The original of release 0.3.0 must still give it, or the scene shows nothing."""
    node, *others = found(root, [OLD, OLD, NEW, NEW], [pledge])
    program = OLD if release == "old" else NEW
    node.stop()
    start(node, program, boot(root))
    up([node])
    shows(node, node, pledge if release == "old" else "manifest")
    twin = Machine(node.name, node.dir + "-clone", f"http://127.0.0.1:{lib.PORT + 40}", f"127.77.0.99:{lib.PORT + 41}", node.token)
    copy_disk(node, twin.dir, ("original.0", "original.1"))
    twin.set(listen=twin.url.removeprefix("http://"), peer_listen=twin.addr)
    cut([node], [twin, *others])
    node.pause()
    start(twin, program, boot(root))
    need(until(lambda: deletes(twin, "first"), 60), "the clone does not take over: " + twin.why())
    node.resume()
    acts = node.get(node.name, "first")[0] == 200, deletes(node, "second")
    need(acts == (release == "old",) * 2, "the original gives the deleted record: %s, and takes a delete: %s" % acts)


def roamer(root):
    """Upgraded, a node with the setting anything needs its witnesses. Its old copy still writes without them, so it is never ruled out."""
    node, *others = found(root, [OLD, NEW, NEW, NEW], ["anything"])
    time.sleep(5)
    take_snapshot(node)
    node.stop()
    start(node, NEW)
    need(until(lambda: "an earlier release" in node.why(), 20), node.why())
    lib.run("vouch", "--dir", node.dir)
    up([node])
    expect(others[0], [], ["first", "second"], q="survey", collections=node.name)
    cut([node], others)
    need(node.put(record("refused", "erosion", FAR))[0] == 503, "it takes a write while it is cut off")
    node.kill()
    roll_back(node)
    start(node, OLD)
    node.must_put(record("far", "erosion", FAR))
    time.sleep(SILENT_AFTER)
    expect(others[0], [node], [], bbox=around(FAR))


def play(root):
    globals()[sys.argv[1]](root, *sys.argv[2:])
    return False, " ".join(sys.argv[1:])


lib.main(play)
