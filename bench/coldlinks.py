#!/usr/bin/env python3
"""Restarts an alliance in three sites, 80, 140 and 200 ms apart, and searches it as soon as all nodes are ready.

    bench/coldlinks.py TIDEWATER TIDEBENCH NODES

Exits with 1 if over 1% of the answers are incomplete. Linux only. Needs root, and a core for each 80 nodes.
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
from pathlib import Path
from typing import Any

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


def inside(stage: str, folder: str, program: str) -> int:
    """Runs one stage as a client of the emulated cluster, whose nodes have just been started."""
    began = time.monotonic()
    subprocess.run([program, "cluster", "up", "--wait", "6m", "--dir", folder], check=True, stdout=subprocess.DEVNULL)
    nodes = json.loads(Path(folder, "cluster.json").read_text())["nodes"]
    if stage == "near":
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(write, nodes))
        return 0
    print(f"ready after {time.monotonic() - began:.0f} s, with {cold_share(nodes):.1%} of the links not yet made", flush=True)
    incomplete = count_incomplete(nodes)
    print(f"{incomplete} of {SEARCHES} answers were incomplete", flush=True)
    return int(incomplete > SEARCHES / 100)


def main() -> int:
    if sys.argv[1:2] == ["--inside"]:
        return inside(*sys.argv[2:])
    if len(sys.argv) != 4:
        print(__doc__, file=sys.stderr)
        return 2
    program, tidebench, nodes = sys.argv[1:]
    with tempfile.TemporaryDirectory() as folder:
        def stage(links: str) -> int:
            return subprocess.run([tidebench, "emulate", "--dir", folder, "--program", program, "--nodes", nodes, "--links", links, "--",
                                   sys.executable, __file__, "--inside", links, folder, program]).returncode

        return stage("near") or stage("sites")


sys.exit(main())
