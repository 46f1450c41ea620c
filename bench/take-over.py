#!/usr/bin/env python3
"""Measures what the two machines of one archive send after a load, a take-over, and the node's return.

Usage: bench/take-over.py BIN DIR RECORDS [NODES]

BIN has tidewater and tidebench, and DIR must be new. Only the first archive has records and a mirror.
Among 256 nodes it has as many keepers as among 1,000. Linux only; set the loopback's MTU to 1,500 to count packets.
"""

import json
import os
import re
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path

programs, folder, records = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])
size = int(sys.argv[4]) if len(sys.argv) > 4 else 256


def run(program: str, *args: object) -> None:
    subprocess.run([programs / program, *map(str, args)], check=True, stdout=subprocess.DEVNULL)


def get(url: str) -> str:
    try:
        with urllib.request.urlopen(url, timeout=20) as reply:
            return str(reply.read(), "utf-8")
    except OSError:
        return ""


def sent(url: str) -> Counter[str]:
    """Returns the bytes that a machine has sent, by purpose."""
    lines = re.findall(r'link_sent_bytes_total\{purpose="(\w+)"\} (\S+)', get(url + "/metrics"))
    return Counter({purpose: int(float(n)) for purpose, n in lines})


def pid(name: str) -> int:
    return int((folder / name / "pid").read_text())


def segments(name: str) -> Counter[str]:
    """Returns the TCP segments that a machine has sent on each connection that it has now."""
    sockets = subprocess.run(["ss", "-HOtinp"], check=True, capture_output=True, text=True).stdout
    own = f"pid={pid(name)},"
    lines = (line.split() for line in sockets.splitlines() if own in line)
    found = ((words[3] + words[4], w[9:]) for words in lines for w in words if w.startswith("segs_out:"))
    return Counter({ends: int(n) for ends, n in found})


def largest_tier(name: str) -> int:
    return max((file.stat().st_size for file in (folder / name).glob("data/summary/*.tier")), default=0)


def watch(event: str, name: str, url: str, seconds: int, begin: Callable[[], object] = lambda: None) -> None:
    packets = segments(name)  # which can take many seconds
    first, began = sent(url), time.monotonic()
    begin()
    last, at, peak, ended = first, began, 0.0, began
    while at < began + seconds:
        time.sleep(1)
        now, counts = time.monotonic(), sent(url) or last
        rate = (counts["layer"] - last["layer"]) / (time.monotonic() - at)
        last, at, peak, ended = counts, time.monotonic(), max(peak, rate), now if rate > 2e5 else ended
    purposes = ", ".join(f"{purpose} {n / 1e6:.1f}" for purpose, n in (last - first).most_common(3))
    print(
        f"{event}: {name} sent MB {purposes}; {(segments(name) - packets).total()} TCP segments; "
        f"layers at up to {peak / 1e6:.1f} MB/s, until {ended - began:.0f} s",
        flush=True,
    )


run("tidewater", "cluster", "init", "--dir", folder, "--nodes", size, "--mirrors")
cluster = json.loads((folder / "cluster.json").read_text())
owner, *others = cluster["nodes"]
for node in others:
    del node["mirror_dir"], node["mirror_addr"], node["mirror_url"]
    settings = folder / node["dir"] / "tidewater.toml"
    settings.write_text(re.sub(r"(?m)^(mirror(_key)?) = .*", r'\1 = ""', settings.read_text()))
(folder / "cluster.json").write_text(json.dumps(cluster))
alone = folder / "alone"
alone.mkdir()
(alone / "cluster.json").write_text(json.dumps({"nodes": [owner]}))
for name in owner["dir"], owner["mirror_dir"]:
    (alone / name).symlink_to(Path("..") / name)

up: list[str | Path] = [programs / "tidewater", "cluster", "up", "--dir", folder, "--wait", "5m"]
try:
    subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
    run("tidebench", "load", "--dir", alone, "--records", records, "--seed", 3307, "--quiet")
    watch("after the load", owner["dir"], owner["url"], 60)
    patience = time.monotonic() + 180
    while not 0 < largest_tier(owner["dir"]) == largest_tier(owner["mirror_dir"]) and time.monotonic() < patience:
        time.sleep(5)  # for the mirror's copy
    writes: list[str | Path] = ["run", "--dir", alone, "--rate", "1", "--writes", "100", "--duration", "180s", "--sample", "0"]
    with subprocess.Popen([programs / "tidebench", *writes], stdout=subprocess.DEVNULL):
        watch("with writes", owner["dir"], owner["url"], 50)
        watch("take-over", owner["mirror_dir"], owner["mirror_url"], 40, lambda: os.kill(pid(owner["dir"]), signal.SIGKILL))
        watch("return", owner["dir"], owner["url"], 50, lambda: subprocess.Popen(up, stdout=subprocess.DEVNULL))
    time.sleep(15)
    synced = sum(json.loads(get(node["url"] + "/network"))["members"][0]["synced"] for node in others)
    layers = sorted(sent(node["url"])["layer"] / 1e6 for node in others)
    print(f"{synced} of {len(others)} others are synced. They sent {sum(layers):.0f} MB of layers, {layers[-1]:.1f} at most")
finally:
    run("tidewater", "cluster", "down", "--dir", folder)
