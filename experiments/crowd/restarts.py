#!/usr/bin/env python3
"""Times joint restarts of a test network, with clients waiting: restarts.py STEP... Steps: init, load, up, kill, stop, tenth, and run=RATE.

TIDEWATER and TIDEBENCH name the programs, NET the folder, and NODES and RECORDS the size. It kills the nodes if memory runs out."""
import json, os, random, resource, signal, subprocess, sys, threading, time, urllib.error, urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from pathlib import Path

TIDEWATER, TIDEBENCH, NET = os.environ["TIDEWATER"], os.environ["TIDEBENCH"], Path(os.environ["NET"])
LIMIT, CLIENTS = int(os.environ.get("LIMIT", 200)), int(os.environ.get("CLIENTS", 50))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
began = time.monotonic()
tally: Counter[str] = Counter()
lacked: Counter[str] = Counter()
absent: set[str] = set()
Node = dict[str, str]


def say(*words: object) -> None:
    print(f"{time.monotonic() - began:4.0f}", *words, flush=True)


def nodes() -> list[Node]:
    return json.loads((NET / "cluster.json").read_text())["nodes"]


def call(node: Node, path: str, body: object = None, timeout: float = 4) -> tuple[int, bytes]:
    request = urllib.request.Request(node["url"] + path, body and json.dumps(body).encode(), {"Authorization": "Bearer " + node["token"]})
    try:
        with urllib.request.urlopen(request, timeout=timeout) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()
    except (OSError, HTTPException):
        return 0, b""


def pid(node: Node) -> int:
    try:
        found = int((NET / node["archive"] / "pid").read_text())
        return found * (str(NET).encode() in Path(f"/proc/{found}/cmdline").read_bytes())
    except (OSError, ValueError):
        return 0


def end(some: list[Node], how: int) -> None:
    for found in filter(None, map(pid, some)):
        os.kill(found, how)
    while any(map(pid, some)):
        time.sleep(0.5)


def free_gib() -> float:
    return int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) / 2**20


def ask(node: Node, writes: bool) -> None:
    """Sends a search that nobody matches, or a write."""
    word = f"zq{random.getrandbits(40):x}"
    if writes:
        record = {"type": "Feature", "id": word, "geometry": None, "properties": {"datetime": "2020-01-01T00:00:00Z", "title": "added"}}
        status = call(node, f"/collections/{node['archive']}/bulk", record, 10)[0]
        tally[f"w{status}"] += 1
        return
    status, reply = call(node, "/search", {"q": [word], "min_coverage": 0})
    coverage = json.loads(reply).get("coverage", {}) if status == 200 else {}
    tally["complete" if coverage.get("status") == "complete" else f"s{status}"] += 1
    for gap in coverage.get("missing", [])[:3]:
        lacked[("returning " if gap.get("archive") in absent else "other ") + str(gap.get("reason"))] += 1


def clients(done: threading.Event, writes: bool) -> None:
    among = [n for n in nodes() if n["archive"] not in absent]
    with ThreadPoolExecutor(300) as pool:
        while not done.wait(1 / CLIENTS):
            pool.submit(ask, random.choice(among), False)
            if writes:
                pool.submit(ask, random.choice(among), True)


def watch(done: threading.Event) -> None:
    every, before = nodes(), [0] * 8
    while not done.wait(6):
        if free_gib() < 1.2:
            say("out of memory")
            end(every, signal.SIGKILL)
            os._exit(1)
        some = random.sample([n for n in every if n["archive"] in absent] or every, 10)
        with ThreadPoolExecutor(20) as pool:
            pages, why = pool.map(lambda n: call(n, "/metrics")[1].decode(), some), pool.map(lambda n: call(n, "/readyz"), some)
        read = [dict(line.rsplit(" ", 1) for line in page.splitlines() if line[0] != "#") for page in pages if "tidewater_links" in page]
        means = [sum(float(m.get("tidewater_" + k, 0)) for m in read) / max(len(read), 1)
                 for k in ('links{state="up"}', 'links{state="cold"}', "links_relayed", "link_dials_total", "link_breaks_total", "members_fresh")]
        now = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
        used, before = [a - b for a, b in zip(now, before)], now
        reasons = Counter("ready" if status == 200 else body.decode().split('description":')[-1][1:34] for status, body in why)
        say("free %.1f; up %.0f cold %.0f relayed %.0f dials %.0f breaks %.0f fresh %.0f;" % (free_gib(), *means),
            "user/sys/idle/io/steal", "/".join(str(100 * used[i] // sum(used)) for i in (0, 2, 3, 4, 7)), dict(reasons.most_common(2)), dict(tally), dict(lacked.most_common(3)))
        tally.clear()
        lacked.clear()


def up() -> None:
    start, late = time.monotonic(), nodes()
    launcher = subprocess.Popen([TIDEWATER, "cluster", "up", "--dir", NET, "--wait", "5m"], stdout=subprocess.DEVNULL)
    time.sleep(10)
    while late and time.monotonic() - start < LIMIT:
        if call(late[-1], "/readyz")[0] == 200:
            late.pop()
        else:
            time.sleep(0.5)
    say(f"RESULT {len(late)} not seen ready after {time.monotonic() - start:.0f} s")
    say(f"RESULT cluster up gave {launcher.wait(max(LIMIT + start - time.monotonic(), 1))} after {time.monotonic() - start:.0f} s")


def step(name: str) -> None:
    done = threading.Event()
    if name == "init":
        subprocess.run([TIDEWATER, "cluster", "init", "--dir", NET, "--nodes", os.environ.get("NODES", "1000")], check=True, stdout=subprocess.DEVNULL)
        return
    if name in ("kill", "stop"):
        end(nodes(), signal.SIGKILL if name == "kill" else signal.SIGTERM)
        return
    if name == "tenth":
        absent.update(n["archive"] for n in random.sample(nodes(), len(nodes()) // 10))
    threading.Thread(target=watch, args=(done,), daemon=True).start()
    if name in ("up", "tenth"):
        threading.Thread(target=clients, args=(done, name == "tenth"), daemon=True).start()
    if name == "load":
        subprocess.run([TIDEBENCH, "load", "--quiet", "--dir", NET, "--records", os.environ.get("RECORDS", "2000000")], check=True)
    elif name.startswith("run="):
        subprocess.run([TIDEBENCH, "run", "--dir", NET, "--rate", name[4:], "--duration", "15s", "--sample", "200"], check=False)
    else:
        if name == "tenth":
            time.sleep(13)
            end([n for n in nodes() if n["archive"] in absent], signal.SIGTERM if os.environ.get("CLEAN") else signal.SIGKILL)
            say("a tenth is off")
            time.sleep(45)
            say("they return")
        up()
        time.sleep(int(os.environ.get("AFTER", 14)))
    done.set()


for each in sys.argv[1:]:
    say("STEP", each)
    step(each)
os._exit(0)
