# Replaces history/known/known.py: a version may be left out, and none that is shown may fall.
import sys
from os import environ
__file__ = environ["FINDS"] + "/history/known/known.py"
sys.path.insert(0, environ["FINDS"] + "/history/known")
#!/usr/bin/env python3
"""Known bugs on real processes. Usage: known.py K1 | K2 | K3 | K4 | K5 | K8 | K10 | K21 | K22 | K23. Exit codes and CONTROL are as for the finds.

K4 needs root: it shows the clone another boot id, in a mount namespace of its own.
"""
import http.client, os, re, shutil, signal, socket, subprocess, sys, time, uuid
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from lib import *

A, B, C = "a0000", "a0001", "a0002"


def put(net, id, at=A, **properties):
    return net.call(at, "POST", "/collections/%s/bulk" % A, lines([feature(id, **properties)]))


def get(net, at, id):
    return net.call(at, "GET", "/collections/%s/items/%s" % (A, id))


def swap(net, folder):
    shutil.rmtree(net.path(A))
    shutil.copytree(net.path(folder), net.path(A))


def as_in_a_snapshot(source, target):
    """A snapshot of a whole disk keeps the inodes of the empty files by which a node tells a copy."""
    (os.link if re.fullmatch(r"original\.\d", os.path.basename(source)) else shutil.copy2)(source, target)


def setting(net, folder, **values):
    path = net.path(folder, "tidewater.toml")
    text = open(path).read()
    for name, value in values.items():
        text = re.sub(r"(?m)^%s = .*$" % name, '%s = "%s"' % (name, value), text)
    open(path, "w").write(text)


def copy_beside(net):
    shutil.copytree(net.path(A), net.path("copy"))
    setting(net, "copy", listen="127.0.0.1:%d" % (PORT + 40), peer_listen="127.0.0.1:%d" % (PORT + 41))
    net.nodes["copy"] = dict(net.nodes[A], url="http://127.0.0.1:%d" % (PORT + 40))


def K1():
    net = Alliance(1)
    net.bulk(A, [feature("early")])
    net.stop(A, signal.SIGTERM)
    shutil.copytree(net.path(A), net.path("old"))
    net.start(A)
    net.await_ready(A)
    for i, name in enumerate([B, C]):
        port = PORT + 10 + 2 * i
        net.run("node", "init", "--dir", net.path(name), "--archive", name, "--addr", "127.0.0.1:%d" % (port + 1), "--listen", "127.0.0.1:%d" % port)
        net.run("steward", "admit", "--dir", net.path(), net.path(name, "card.json"), "--url", net.nodes[A]["url"])
        shutil.copy(net.path("roster.pem"), net.path(name))
        net.nodes[name] = {"url": "http://127.0.0.1:%d" % port, "token": open(net.path(name, "write.token")).read().strip()}
        net.start(name)
        net.bulk(name, [feature("of-" + name)])
    net.bulk(A, [feature("late")])
    for name in A, B, C:
        net.stop(name)
    if not CONTROL:
        swap(net, "old")
    net.start(A)
    time.sleep(4)
    page, write = net.call(A, "GET", "/search").json(), put(net, "new").status
    finish(int(page["coverage"]["status"] == "complete"), "search: %s, %s; write: %d" % (page["coverage"]["status"], [f["id"] for f in page["features"]], write))


def K2():
    net = Alliance(1)
    net.bulk(A, [feature("one")])
    net.stop(A, signal.SIGTERM)
    copy_beside(net)
    net.start(A)
    net.bulk(A, [feature("two")])
    if not CONTROL:
        net.kill(A, signal.SIGSTOP)
    net.start("copy")
    time.sleep(8)
    net.kill(A, signal.SIGCONT)
    got = []
    for at in "copy", A:
        try:
            got.append(put(net, "by-" + at, at).status)
        except OSError:
            got.append(None)
    finish(int(got == [200, 200]), "writes at the copy and at the original: %s" % got)


def K3():
    """If the write is refused while the partner is off, it is made with the partner on, and both are killed as soon as it is acknowledged.
    With the argument `anything` the node has that setting. With `copy` it goes back to a plain copy, and not a snapshot."""
    net = Alliance(2, start="anything" not in sys.argv)
    if "anything" in sys.argv:
        setting(net, A, pledge="anything")
        net.start(A), net.start(B), net.await_ready(A), net.await_ready(B)
    net.bulk(A, [feature("one")])
    time.sleep(2)
    net.stop(A, signal.SIGTERM)
    shutil.copytree(net.path(A), net.path("old"), copy_function=shutil.copy2 if "copy" in sys.argv else as_in_a_snapshot)
    net.start(A)
    net.await_ready(A)
    if not CONTROL:
        net.stop(B)
    end = time.monotonic() + 20
    while not (taken := put(net, "two").status == 200) and time.monotonic() < end:
        time.sleep(0.5)
    if taken:
        time.sleep(2)
    else:
        net.start(B)
        net.bulk(A, [feature("two")])
        net.stop(B)
    net.stop(A)
    shutil.rmtree(net.path(A))
    os.rename(net.path("old"), net.path(A))
    net.start(A)
    reads, began = set(), time.monotonic()
    while time.monotonic() < began + 35:
        if B not in net.procs and time.monotonic() > began + 6:
            net.start(B)
        for at in list(net.procs):
            try:
                reads.add(get(net, at, "two").status)
            except OSError:
                pass
        time.sleep(0.1)
    if not reads:
        finish(2, "neither node replied")
    finish(int(404 in reads), "after the rollback /readyz is %d, and the acknowledged record %s" % (net.call(A, "GET", "/readyz").status, sorted(reads)))


def K4():
    net = Alliance(3)
    net.bulk(A, [feature("one")])
    net.kill(A, signal.SIGSTOP)
    copy_beside(net)
    with open(net.path("boot"), "w") as f:
        print(uuid.uuid4(), file=f)
    script = ("" if CONTROL else 'mount --bind "$2" /proc/sys/kernel/random/boot_id && ') + 'exec "$0" serve --dir "$1"'
    net.procs["copy"] = subprocess.Popen(["unshare", "-m", "sh", "-c", script, BINARY, net.path("copy"), net.path("boot")], stderr=subprocess.DEVNULL)
    time.sleep(20)
    deleted = net.call("copy", "DELETE", "/collections/%s/items/one" % A).status
    net.kill(B, signal.SIGSTOP)
    net.kill(C, signal.SIGSTOP)
    net.kill(A, signal.SIGCONT)
    time.sleep(0.3)
    read = get(net, A, "one").status
    finish(int((deleted, read) == (204, 200)), "DELETE at the clone: %d; GET at the original afterwards: %d" % (deleted, read))


def K5():
    net = Alliance(3)
    net.bulk(A, [feature("r")])
    undone = 0
    for i in range(20):
        body = lines([feature("r", title="old")])
        old = net.send(A, "POST", "/collections/%s/bulk" % A, body[:-1], {"Content-Length": str(len(body))})
        time.sleep(0.2 if CONTROL else 0.01)
        put(net, "r", title="new")
        old.sock.sendall(body[-1:])
        old.getresponse()
        undone += get(net, B, "r").json()["properties"]["title"] == "old"
    finish(int(undone > 0), "an earlier write on an open connection undid a later one in %d of 20 rounds" % undone)


def K8():
    net = Alliance(3)
    net.bulk(A, [feature("one")])
    net.stop(A, signal.SIGTERM)
    shutil.copytree(net.path(A), net.path("old"))
    own = lambda: next((m.get("manifest_version", "left out") for m in net.call(A, "GET", "/network").json().get("members", []) if m["archive"] == A), None)
    time.sleep(8 - time.time() % 4)
    net.start(A)
    net.await_ready(A)
    before = own()
    for name in A, B, C:
        net.stop(name)
    swap(net, "old")
    time.sleep(5 if CONTROL else 0)
    net.start(A)
    now = net.until("/network", own)
    if now == "left out":
        net.start(B), net.start(C), net.await_ready(A)
        now = own()
    finish(int(now < before), "its own version went from %d to %d" % (before, now))


def K10():
    net = Alliance(3)
    records = [feature("r%03d" % i, notes=os.urandom(6000).hex()) for i in range(900)]
    last = records[-1]["properties"]["notes"]
    net.bulk(A, records)
    time.sleep(2)
    reader = net.send(B, "GET", "/search?limit=1000&deadline_ms=1500")
    response = reader.getresponse()
    early = response.read() if CONTROL else response.read(1000)
    deleted = net.call(A, "DELETE", "/collections/%s/items/r899" % A).status
    if (response.status, deleted) != (200, 204):
        finish(2, "the search got %d, and the DELETE %d" % (response.status, deleted))
    late, ending = b"", "ended"
    try:
        while piece := response.read1(1 << 16):
            late += piece
    except (OSError, http.client.IncompleteRead) as e:  # an aborted reply keeps the promise, if none of the record came
        late, ending = late + getattr(e, "partial", b""), "was aborted"
    arrived = b'"r899"' in late or last[:32].encode() in late
    finish(int(arrived), "a slow reader had %d bytes at the DELETE's 204; the reply %s after %d more, %s the record" % (len(early), ending, len(late), "with" if arrived else "without"))


def K21():
    """A node is paused just as it replaces a silent witness."""
    net = Alliance(8, mirrors=True)
    for name in net.nodes:
        net.bulk(name, [feature("one")])
    net.stop("a0007")
    time.sleep(45)
    saved = lambda name: os.stat(net.path(name, "data", "witness")).st_mtime_ns
    last, saves, paused, end = {name: saved(name) for name in list(net.nodes)[:7]}, {}, None, time.monotonic() + 60
    while not paused and time.monotonic() < end:
        for name in last:
            if saved(name) != last[name]:
                last[name], saves[name] = saved(name), saves.get(name, 0) + 1
                if saves[name] == 1:  # it has saved the pledge that it proposes, and now tells its witnesses
                    time.sleep(5 if CONTROL else float(os.environ.get("DELAY_MS", "1")) / 1000)
                    net.kill(paused := name, signal.SIGSTOP)
                    break
        time.sleep(0.0002)
    if not paused:
        finish(2, "no witness was replaced")
    got = []
    for wait in 5, 35:
        time.sleep(wait)
        got.append(net.call(B if paused == A else A, "GET", "/collections/%s/items/one" % paused).status)
    net.nodes["mirror"] = dict(net.nodes[paused], url=net.nodes[paused]["mirror_url"])
    ready = net.call("mirror", "GET", "/readyz")
    print("its mirror's /readyz:", ready.status, ready.body.decode().strip())
    finish(int(got != [200, 200]), "5 and 40 s after %s was paused, a GET of its record gave %s" % (paused, got))


def K22():
    net = Alliance(7)
    net.bulk(A, [feature("one", title="erosion")])
    net.bulk(B, [feature("two", title="dredging")])
    for name in list(net.nodes)[5 if CONTROL else 4:]:
        net.stop(name)
    time.sleep(75)
    write = put(net, "three").status
    net.stop(A)
    time.sleep(40)
    coverage = net.call(B, "GET", "/search?q=dredging&min_coverage=0").json()["coverage"]
    missing = [m["archive"] for m in coverage["missing"]]
    finish(int(write != 200), "a write after 75 s: %d; with the node down too, a search for another's word lacks %s" % (write, missing))


def K23():
    net = Alliance(4, mirrors=True, start=False)
    setting(net, A, pledge="area")
    for machine in net.machines:
        net.start(machine)
    net.bulk(A, [dict(feature("one", title="erosion"), geometry={"type": "Point", "coordinates": [1, 1]})])
    net.bulk(B, [dict(feature("two", title="dredging"), geometry={"type": "Point", "coordinates": [50, 50]})])
    time.sleep(3)
    net.stop(A, signal.SIGTERM)
    net.stop(A + "-mirror")
    setting(net, A, pledge="manifest", mirror="", mirror_key="")
    saved = lambda: os.stat(net.path(B, "data", "witness")).st_mtime_ns
    last, left, end = saved(), int(os.environ.get("SAVES", "2")), time.monotonic() + 8
    net.start(A)
    while time.monotonic() < end and (CONTROL or left):  # until a witness has stored the new pledge
        if saved() != last:
            last, left = saved(), left - 1
    net.stop(A)
    time.sleep(50)
    coverage = net.call(B, "GET", "/search?q=dredging&bbox=49,49,51,51&min_coverage=0").json()["coverage"]
    finish(int(coverage["status"] != "complete"), "50 s later, a search for another's word and place lacks %s" % coverage["missing"])


globals()[sys.argv[1]]()
