"""Counts the CPU and wake-ups of 30 nodes, idle and with a write a second at each, for journal/write-order.md. Linux only.
Usage: python3 wakeups.py TIDEWATER BASE_PORT"""

import http.client
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BINARY, PORT = sys.argv[1:3]
NODES, SECONDS = 30, 15


def used() -> tuple[int, int]:
    """Returns the nanoseconds that all nodes have run, and how often their threads have gone to sleep."""
    threads = [thread for pid in pids for thread in Path("/proc", pid, "task").iterdir()]
    return (sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads),
            sum(int(re.findall(r"\nvoluntary_ctxt_switches:\s*(\d+)", (thread / "status").read_text())[0]) for thread in threads))


def write(turn: int) -> None:
    node, conn = nodes[turn % NODES], conns[turn % NODES]
    record = {"type": "Feature", "id": f"r{turn}", "geometry": None, "properties": {"datetime": "2020-01-01T00:00:00Z", "title": "erosion"}}
    conn.request("POST", f"/collections/{node['archive']}/bulk", json.dumps(record), {"Authorization": "Bearer " + node["token"]})
    reply = conn.getresponse()
    assert reply.status == 200, reply.read()
    reply.read()


def measure(name: str, writes: bool) -> None:
    before, began = used(), time.time()
    for turn in range(NODES * SECONDS):
        if writes:
            write(turn)
        time.sleep(max(began + (turn + 1) / NODES - time.time(), 0))
    cpu, wakeups = ((after - first) / NODES / (time.time() - began) for first, after in zip(before, used()))
    print(f"{name}: {cpu / 1e6:.2f} ms and {wakeups:.1f} wake-ups a second at each node", flush=True)


with tempfile.TemporaryDirectory() as folder:
    subprocess.run([BINARY, "cluster", "up", "--dir", folder + "/c", "--nodes", str(NODES), "--base-port", PORT], check=True, capture_output=True)
    try:
        nodes = json.loads(Path(folder, "c/cluster.json").read_text())["nodes"]
        pids = [Path(folder, "c", node["dir"], "pid").read_text().strip() for node in nodes]
        conns = [http.client.HTTPConnection(node["url"].removeprefix("http://")) for node in nodes]
        time.sleep(10)
        measure("idle", False)
        measure("writing", True)
    finally:
        subprocess.run([BINARY, "cluster", "down", "--dir", folder + "/c"], capture_output=True)
