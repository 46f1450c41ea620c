"""Shared by the scripts in this folder: a small Tidewater alliance of real processes, in a temporary folder."""
import json, os, random, re, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, urllib.error, urllib.parse, urllib.request

BIN = os.environ.get("TIDEWATER", "tidewater")
PORT = int(os.environ.get("PORT", "4400"))
CONTROL = os.environ.get("CONTROL") == "1"
T0 = time.time()
children = []
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupFailed(Exception):
    pass


def say(*words):
    print("%6.1f" % (time.time() - T0), *words, flush=True)


def http(method, url, body=None, headers=None, timeout=20):
    """Returns (status, parsed body, headers). The status is 0 if there was no reply."""
    if isinstance(body, (dict, list)):
        body = json.dumps(body)
    request = urllib.request.Request(url, body.encode() if body is not None else None, headers or {}, method=method)
    try:
        reply = _opener.open(request, timeout=timeout)
    except urllib.error.HTTPError as e:
        reply = e
    except Exception as e:
        return 0, {"description": str(e)}, {}
    try:
        text = reply.read().decode()
    except Exception as e:
        return 0, {"description": str(e)}, {}
    try:
        return reply.status, json.loads(text), reply.headers
    except ValueError:
        return reply.status, {"description": text}, reply.headers


def record(id, title="report", at=(-76.3, 37.1), when="2023-04-02T09:30:00Z", **more):
    geometry = {"type": "Point", "coordinates": list(at)} if at else None
    return {"type": "Feature", "id": id, "geometry": geometry, "properties": dict(datetime=when, title=title, **more)}


def until(test, seconds, pause=0.2):
    end = time.time() + seconds
    while True:
        result = test()
        if result or time.time() > end:
            return result
        time.sleep(pause)


def need(result, what):
    if not result:
        raise SetupFailed(what)
    return result


def run(*args, check=True, program=BIN):
    done = subprocess.run([program, *map(str, args)], capture_output=True, text=True)
    if check and done.returncode:
        raise SetupFailed("%s: %s" % (args, done.stdout + done.stderr))
    return done


class Machine:
    """A node or a mirror."""
    everyone = []

    def __init__(self, name, dir, url, addr, token=None):
        self.name, self.dir, self.url, self.addr, self.token, self.process, self.mirror = name, dir, url, addr, token, None, None
        self.shelves, self.program = [], BIN
        self.log = os.path.join(os.path.dirname(dir), os.path.basename(dir) + ".log")
        Machine.everyone.append(self)

    def start(self, prefix=()):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([*prefix, self.program, "serve", "--dir", self.dir], stdout=log, stderr=log)

    def running(self):
        return self.process is not None and self.process.poll() is None

    def signal(self, number):
        if self.running():
            self.process.send_signal(number)

    def pause(self):
        self.signal(signal.SIGSTOP)

    def resume(self):
        self.signal(signal.SIGCONT)

    def kill(self):
        self.signal(signal.SIGKILL)
        if self.process:
            self.process.wait()

    def stop(self):
        self.signal(signal.SIGTERM)
        self.resume()
        if self.process:
            self.process.wait()

    def ready(self):
        return http("GET", self.url + "/readyz", timeout=3)[0] == 200

    def why(self):
        status, body, _ = http("GET", self.url + "/readyz", timeout=3)
        return "ready" if status == 200 else "%d %s" % (status, body.get("description"))

    def set(self, **settings):
        path = os.path.join(self.dir, "tidewater.toml")
        text = open(path).read()
        for key, value in settings.items():
            text = re.sub(r"(?m)^%s = .*$" % key, lambda _: "%s = %s" % (key, json.dumps(value)), text)
        open(path, "w").write(text)

    def setting(self, key):
        return json.loads(re.search(r"(?m)^%s = (.*)$" % key, open(os.path.join(self.dir, "tidewater.toml")).read()).group(1))

    def write(self, method, path, body=None, timeout=30, **headers):
        headers.update({"Authorization": "Bearer " + self.token, "Content-Type": "application/json"})
        return http(method, "%s/collections/%s/%s" % (self.url, self.name, path), body, headers, timeout)

    def put(self, *records, timeout=30):
        return self.write("POST", "bulk", "\n".join(map(json.dumps, records)), timeout)

    def must_put(self, *records, seconds=60):
        need(until(lambda: self.put(*records)[0] == 200, seconds), "%s takes no write" % self.name)

    def delete(self, id):
        return self.write("DELETE", "items/" + id)

    def get(self, archive, id, **params):
        return http("GET", "%s/collections/%s/items/%s?%s" % (self.url, archive, id, urllib.parse.urlencode(params)))

    def search(self, **params):
        return http("GET", self.url + "/search?" + urllib.parse.urlencode(params))

    def metric(self, name):
        found = re.search(r"(?m)^tidewater_%s(?:\{.*\})? (\S+)$" % name, http("GET", self.url + "/metrics", timeout=3)[1].get("description", ""))
        return float(found.group(1)) if found else None


def alliance(root, nodes, mirrors=False, port=None, more=(), program=BIN):
    """Makes the folders with `cluster init`, and starts nothing."""
    dir = os.path.join(root, "net")
    run("cluster", "init", "--dir", dir, "--nodes", nodes, "--base-port", port or PORT, *(["--mirrors"] if mirrors else []), *more, program=program)
    made = []
    for n in json.load(open(os.path.join(dir, "cluster.json")))["nodes"]:
        made.append(Machine(n["archive"], os.path.join(dir, n["dir"]), n["url"], n["peer_addr"], n["token"]))
        if mirrors:
            made[-1].mirror = Machine(n["archive"], os.path.join(dir, n["mirror_dir"]), n["mirror_url"], n["mirror_addr"], n["token"])
        made[-1].shelves = [Machine(n["archive"], os.path.join(dir, s["dir"]), s["url"], s["addr"]) for s in n.get("shelves", [])]
    return made


def up(nodes, seconds=60):
    machines = [m for n in nodes for m in (*n.shelves, n.mirror, n) if m]
    for m in machines:
        if not m.running():
            m.start()
    for m in machines:
        if not until(m.ready, seconds):
            raise SetupFailed("%s is not ready: %s" % (m.name, m.why()))


def brief(reply):
    status, body, _ = reply
    if "coverage" in body:
        c = body["coverage"]
        return "%d %s, missing %s, ids %s" % (status, c["status"], [(m["archive"], m["reason"]) for m in c.get("missing") or []], [f["id"] for f in body.get("features", [])][:12])
    return "%d %s" % (status, body.get("description", body.get("id", "")))


def main(scene):
    """scene(root) returns (the bug showed, verdict)."""
    root = tempfile.mkdtemp(prefix="tidewater-")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shown, verdict = scene(root)
        code, verdict = (1, "BUG: " + verdict) if shown else (0, "HOLDS: " + verdict)
    except Exception as e:
        if not isinstance(e, SetupFailed):
            import traceback
            traceback.print_exc()
        code, verdict = 2, "SET-UP FAILED: %s" % e
    finally:
        for m in Machine.everyone:
            m.kill()
        for p in children:
            p.kill()
        if os.environ.get("KEEP"):
            print("kept", root)
        else:
            shutil.rmtree(root, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(code)


def pair(machine):
    return http("GET", machine.url + "/network", timeout=5)[1].get("pair") or {}


def paired(*nodes):
    for n in nodes:
        need(until(lambda: pair(n).get("leads") and pair(n).get("in_step"), 60), "%s is not paired" % n.name)


def cut(some, others, only=""):
    """Drops all packets between two lists of machines, and returns the healing."""
    a, b = ("{%s}" % ",".join(m.addr.split(":")[0] for m in side) for side in (some, others))
    name = "cut%d" % random.randrange(10**9)
    rules = "table ip %s {\nchain in {\ntype filter hook input priority 0\nip saddr %s ip daddr %s %s drop\nip saddr %s ip daddr %s %s drop\n}\n}\n" % (name, a, b, only, b, a, only)
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    return lambda: subprocess.run(["nft", "delete", "table", "ip", name], check=True)


def steward(dir, *args, via=None, check=True):
    return run("steward", *args, "--dir", dir, *(["--url", via.url] if via else []), check=check)


def fetch_roster(machine):
    return _opener.open(machine.url + "/roster", timeout=5).read().decode()


def give_roster(machine, steward_dir):
    shutil.copy(os.path.join(steward_dir, "roster.pem"), machine.dir)


_made = [0]


def _place():
    _made[0] += 1
    port = PORT + 200 + 2 * _made[0]
    return "127.0.0.1:%d" % port, "127.77.1.%d:%d" % (_made[0], port + 1)


def new_node(root, name, *flags):
    """Makes a node's folder, and neither admits nor starts it."""
    listen, addr = _place()
    dir = os.path.join(root, "%s-%d" % (name, _made[0]))
    run("node", "init", "--dir", dir, "--archive", name, "--addr", addr, "--peer-listen", addr, "--listen", listen, *flags)
    return Machine(name, dir, "http://" + listen, addr, open(os.path.join(dir, "write.token")).read().strip())


def new_mirror(root, node):
    """Makes a mirror's folder for a node that new_node made. It is neither named, admitted nor started."""
    listen, addr = _place()
    dir = os.path.join(root, "%s-mirror-%d" % (node.name, _made[0]))
    run("mirror", "init", "--dir", dir, "--card", card(node), "--addr", addr, "--listen", listen)
    path = os.path.join(dir, "mirror.toml")
    text = re.sub(r'(?m)^listen = .*$', 'listen = "%s"' % addr, open(path).read())
    open(path, "w").write(text)
    mirror = Machine(node.name, dir, "http://" + listen, addr, node.token)
    mirror.key = json.load(open(card(mirror)))["mirror"]["key"]
    return mirror


def card(machine):
    return os.path.join(machine.dir, "card.json")


def found(root, count, mirrored=1, name="Commons", pledge="manifest"):
    """Founds and starts an alliance by the commands of the manual. The first nodes get a paired mirror. Returns the steward's folder and the nodes."""
    nodes, book = [new_node(root, "a%d" % i) for i in range(count)], os.path.join(root, "steward")
    steward(book, "init")
    steward(book, "found", "--name", name, *map(card, nodes))
    for n in nodes:
        give_roster(n, book)
    for n in nodes[:mirrored]:
        n.mirror = new_mirror(root, n)
        n.set(mirror=n.mirror.addr, mirror_key=n.mirror.key, pledge=pledge)
    up(nodes)
    for n in nodes[:mirrored]:
        steward(book, "admit-mirror", card(n.mirror), via=nodes[-1])
    if count > 1 and pledge == "manifest":
        paired(*nodes[:mirrored])
    up(nodes)
    return book, nodes


def ids(reply):
    return sorted(f["id"] for f in reply[1].get("features", []))


def complete(reply):
    return reply[0] == 200 and reply[1]["coverage"]["status"] == "complete"


def rec(id, **properties):
    return {"type": "Feature", "id": id, "geometry": {"type": "Point", "coordinates": [-76, 37]},
            "properties": {"datetime": "2024-06-01T08:00:00Z", "title": "sounding", **properties}}


def tell(*args, **more):
    """Runs a command, and prints how it ended."""
    done = run(*args, check=False, **more)
    print("$", *args[:2], "->", done.returncode, (done.stdout + done.stderr).strip(), flush=True)
    return done
