#!/usr/bin/env python3
"""Counts the searches that are refused while newcomers join by invitation. Linux only.

    bench/admissions.py PROGRAM NEW_DIR [--founders 5] [--newcomers 50] [--at-once 1] [--late 0] [--down 0]

Each founder that runs is searched 10 times a second, with the default options, for the record of a founder.
"""

import argparse
import collections
import itertools
import json
import subprocess
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SEARCHES = ["q=erosion", "q=erosion&count=true", "bbox=-77,37,-76,38"]
RECORD = {
    "type": "Feature",
    "id": "r",
    "geometry": {"type": "Point", "coordinates": [-76.3, 37.1]},
    "properties": {"datetime": "2023-04-02T09:30:00Z", "title": "erosion"},
}


def search(url: str, conditions: str) -> str:
    """Returns "complete", "wrong", or why the search was refused."""
    try:
        with urllib.request.urlopen(f"{url}/search?{conditions}") as reply:
            return "complete" if len(json.load(reply)["features"]) == 1 else "wrong"
    except urllib.error.HTTPError as refusal:
        coverage = json.load(refusal)["coverage"]
        return "roster in doubt" if coverage.get("roster_in_doubt") else "+".join(sorted({m["reason"] for m in coverage["missing"]}))


def keep_searching(url: str, stop: threading.Event) -> collections.Counter[str]:
    outcomes: collections.Counter[str] = collections.Counter()
    turns = itertools.cycle(SEARCHES)
    while not stop.wait(0.1):
        outcomes[search(url, next(turns))] += 1
    return outcomes


def join(args: argparse.Namespace, url: str, i: int) -> Path:
    folder, port = Path(args.dir, f"new{i}"), args.base_port + 100 + 2 * i
    invite = [args.program, "steward", "invite", folder.name, "--dir", args.dir, "--url", url, "--addr", f"127.0.0.1:{port}", "--expires", "10m"]
    with subprocess.Popen(invite, stdout=subprocess.PIPE, text=True) as steward:
        code = next(line for line in steward.stdout or () if line.startswith("tidewater join")).split()[2]
        try:
            flags = ["--dir", str(folder), "--addr", f"127.0.0.1:{port + 1}", "--listen", f"127.0.0.1:{port}"]
            subprocess.run([args.program, "join", code, *flags], check=True, stdout=subprocess.DEVNULL)
        except subprocess.CalledProcessError:
            steward.terminate()
            raise
        steward.communicate()
    return folder


def measure(args: argparse.Namespace, nodes: list[subprocess.Popen[bytes]]) -> None:
    founders = json.loads((args.dir / "cluster.json").read_text())["nodes"]
    first, running = founders[0], founders[: len(founders) - args.down]
    token = {"Authorization": f"Bearer {first['token']}"}
    urllib.request.urlopen(urllib.request.Request(f"{first['url']}/collections/{first['archive']}/bulk", json.dumps(RECORD).encode(), token))
    time.sleep(20)
    for node in founders[len(running):]:
        subprocess.run(["kill", (args.dir / node["dir"] / "pid").read_text().strip()], check=True)
        time.sleep(35)

    def serve(folder: Path) -> None:
        with (folder / "log").open("w") as log:
            nodes.append(subprocess.Popen([args.program, "serve", "--dir", folder], stderr=log))

    stop, began, starts = threading.Event(), time.monotonic(), []

    def admit(i: int) -> None:
        starts.append(start := threading.Timer(args.late, serve, [join(args, first["url"], i)]))
        start.start()

    with ThreadPoolExecutor(len(running)) as searchers:
        counts = [searchers.submit(keep_searching, node["url"], stop) for node in running]
        try:
            with ThreadPoolExecutor(args.at_once) as stewards:
                list(stewards.map(admit, range(args.newcomers)))
            took = time.monotonic() - began
            time.sleep(args.late + 40)
        finally:
            stop.set()
            for start in starts:
                start.join()
    with urllib.request.urlopen(f"{first['url']}/network") as reply:
        fresh = sum(member["fresh"] for member in json.load(reply)["members"])
    print(f"admitted {args.newcomers} in {took:.0f} s; {fresh} run; searches:", dict(sum((c.result() for c in counts), collections.Counter())))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("dir", type=Path)
    parser.add_argument("--founders", type=int, default=5)
    parser.add_argument("--newcomers", type=int, default=50)
    parser.add_argument("--at-once", type=int, default=1, help="invitations that are open together")
    parser.add_argument("--late", type=float, default=0, help="seconds from each newcomer's admission to its start")
    parser.add_argument("--down", type=int, default=0, help="founders that are stopped beforehand")
    parser.add_argument("--base-port", type=int, default=9000)
    args = parser.parse_args()
    nodes: list[subprocess.Popen[bytes]] = []
    try:
        up = ["cluster", "up", "--dir", args.dir, "--nodes", str(args.founders), "--base-port", str(args.base_port)]
        subprocess.run([args.program, *up], check=True, stdout=subprocess.DEVNULL)
        measure(args, nodes)
    finally:
        for node in nodes:
            node.kill()
        subprocess.run([args.program, "cluster", "down", "--dir", args.dir], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
