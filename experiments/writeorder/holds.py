"""Times deletes at a healthy node while the planners that search it are killed or paused in turn, for journal/bugs/slow-deletes-beside-stopped-planners.md.
Usage: python3 holds.py TIDEWATER BASE_PORT CLIENT_ADDRESS [RATE]. 127.0.0.1 is the nodes' own; 127.0.0.2 stands for another machine.
With RATE, about so many searches a second come at random moments, over connections that stay open as a browser's do."""

import contextlib
import http.client
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BINARY, PORT, CLIENT = sys.argv[1:4]
NODES, ITEMS, PHASE = 7, "/collections/a0000/items/", 30
ids, planner = itertools.count(), 1


def call(node: int, method: str, path: str, body: str = "") -> int:
    with contextlib.closing(http.client.HTTPConnection(nodes[node]["url"].removeprefix("http://"), timeout=30, source_address=(CLIENT, 0))) as conn:
        conn.request(method, path, body, {"Authorization": "Bearer " + nodes[node]["token"]})
        reply = conn.getresponse()
        reply.read()
        return reply.status


def up() -> None:
    subprocess.run([BINARY, "cluster", "up", "--dir", cluster, "--nodes", str(NODES), "--base-port", PORT], check=True, capture_output=True)


def search() -> None:
    """Searches at the planner whose turn is next, so that the fault finds some search in progress."""
    while not done.wait(0.002):
        with contextlib.suppress(OSError, http.client.HTTPException):
            call(planner, "GET", "/search?q=sought&limit=100")


def browse(rate: float) -> None:
    """Is search for a client that keeps its connections, and whose kernel therefore puts off its acknowledgements."""
    conns = [http.client.HTTPConnection(node["url"].removeprefix("http://"), timeout=30, source_address=(CLIENT, 0)) for node in nodes]
    while not done.wait(random.expovariate(rate)):
        conn = conns[planner]
        try:
            conn.request("GET", "/search?q=sought&limit=100")
            conn.getresponse().read()
        except (OSError, http.client.HTTPException):
            conn.close()


def write_and_delete(title: str) -> float:
    id = f"r{next(ids)}"
    call(0, "POST", "/collections/a0000/bulk", json.dumps({"type": "Feature", "id": id, "geometry": None, "properties": {"datetime": "2020-01-01T00:00:00Z", "title": title}}))
    time.sleep(1)
    began = time.time()
    assert call(0, "DELETE", ITEMS + id) == 204
    return time.time() - began


def fault(kind: str, end: float) -> None:
    """Kills or pauses each planner in turn, one at a time."""
    global planner
    while time.time() < end and kind != "no fault":
        time.sleep(2)
        node = planner
        pid = int(Path(cluster, nodes[node]["dir"], "pid").read_text())
        os.kill(pid, signal.SIGKILL if kind == "killed" else signal.SIGSTOP)
        time.sleep(12 if kind == "paused 12 s" else 2)
        up() if kind == "killed" else os.kill(pid, signal.SIGCONT)
        planner = node % (NODES - 1) + 1


with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(200) as pool:
    cluster, done = folder + "/c", threading.Event()
    up()
    try:
        nodes = json.loads(Path(cluster, "cluster.json").read_text())["nodes"]
        for _ in range(8):
            pool.submit(browse, float(sys.argv[4]) / 8) if sys.argv[4:] else pool.submit(search)
        for _ in range(10):  # until the word is in the manifest, and the start is waited out
            write_and_delete("sought")
        for kind in "no fault", "paused 2 s", "paused 12 s", "killed":
            end, times = time.time() + PHASE, {"sought": [], "unsought": []}
            faults = pool.submit(fault, kind, end)
            while time.time() < end:
                for title, jobs in times.items():
                    jobs.append(pool.submit(write_and_delete, title))
                time.sleep(0.25)
            faults.result()
            for title, jobs in times.items():
                took = sorted(job.result() for job in jobs)
                print(f"{kind}, {title}: median {took[len(took) // 2]:.2f} s, worst {took[-1]:.2f} s, {sum(t > 5 for t in took)} of {len(took)} over 5 s", flush=True)
            time.sleep(10)
    finally:
        done.set()
        subprocess.run([BINARY, "cluster", "down", "--dir", cluster], capture_output=True)
