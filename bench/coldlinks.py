#!/usr/bin/env python3
"""Restarts an alliance in three sites, 80, 140 and 200 ms apart, and searches it as soon as all nodes are ready.

    unshare --net bench/coldlinks.py TIDEWATER NODES

Exits with 1 if over 1% of the answers are incomplete. Linux only. Needs root and iptables, and a core for each 80 nodes.
"""

import json
import random
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

ONE_WAY_MS = {1: 40, 2: 70, 3: 100}  # by the sum of the two sites' numbers
SEARCHES, RATE, ARCHIVES_A_SEARCH = 400, 20, 3
RECORD = {"type": "Feature", "id": "r", "geometry": None, "properties": {"datetime": "2023-04-02T09:30:00Z", "title": "erosion"}}
Node = dict[str, str]


def call(node: Node, path: str, body: Any = None) -> bytes:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(node["url"] + path, data, {"Authorization": "Bearer " + node["token"]})
    with urllib.request.urlopen(request, timeout=60) as reply:
        return bytes(reply.read())


def write(node: Node) -> None:
    for _ in range(30):
        try:
            call(node, f"/collections/{node['archive']}/bulk", RECORD)
            return
        except OSError:
            time.sleep(1)
    raise RuntimeError(f"{node['archive']} takes no write")


def spread_out(stack: ExitStack) -> None:
    """Deals the nodes to the sites by the last three bits of their own loopback addresses."""
    for ms in ONE_WAY_MS.values():
        stack.callback(subprocess.Popen([sys.executable, Path(__file__).with_name("delay.py"), str(ms)]).kill)
    for a in range(8):
        for b in range(8):
            if a % 3 != b % 3:
                subprocess.run(["iptables", "-A", "INPUT", "-s", f"127.77.0.{a}/255.255.0.7", "-d", f"127.77.0.{b}/255.255.0.7",
                                "-j", "NFQUEUE", "--queue-num", str(ONE_WAY_MS[a % 3 + b % 3])], check=True)


def cold_share(nodes: list[Node]) -> float:
    sample = nodes[::max(len(nodes) // 20, 1)]
    up = sum(int(re.findall(rb'tidewater_links{state="up"} (\d+)', call(node, "/metrics"))[0]) for node in sample)
    return 1 - up / len(sample) / (len(nodes) - 1)


def count_incomplete(nodes: list[Node]) -> int:
    dice, replies = random.Random(1), []
    with ThreadPoolExecutor(RATE * 2) as pool:
        for _ in range(SEARCHES):
            archives = [node["archive"] for node in dice.sample(nodes, ARCHIVES_A_SEARCH)]
            replies.append(pool.submit(call, dice.choice(nodes), "/search", {"q": "erosion", "collections": archives, "count": True}))
            time.sleep(1 / RATE)
    return sum(reply.exception() is not None for reply in replies)  # an incomplete answer is a 503


def main() -> int:
    if len(sys.argv) != 3 or subprocess.check_output(["ip", "-o", "link", "show", "up"]):  # never delay the machine's own loopback
        print(__doc__, file=sys.stderr)
        return 2
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())

        def cluster(*words: str) -> None:
            subprocess.run([sys.argv[1], "cluster", *words, "--dir", folder], check=True, stdout=subprocess.DEVNULL)

        cluster("init", "--nodes", sys.argv[2])
        stack.callback(cluster, "down")
        cluster("up", "--wait", "6m")
        nodes = json.loads(Path(folder, "cluster.json").read_text())["nodes"]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(write, nodes))
        cluster("down")
        spread_out(stack)
        began = time.monotonic()
        cluster("up", "--wait", "6m")
        print(f"ready after {time.monotonic() - began:.0f} s, with {cold_share(nodes):.1%} of the links not yet made", flush=True)
        incomplete = count_incomplete(nodes)
        print(f"{incomplete} of {SEARCHES} answers were incomplete", flush=True)
    return int(incomplete > SEARCHES / 100)


sys.exit(main())
