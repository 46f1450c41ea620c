#!/usr/bin/env python3
"""Measures what one heavy client costs a visitor at the same node. Linux only.

    bench/shares.py HOST:PORT [--connections 8] [--seconds 10] [CASE...]

The node runs on this machine, and `tidebench load` has filled its network. The heavy client repeats one search on
each connection without a pause. The visitor, from another address, sends 20 searches a second.
"""

import argparse
import collections
import http.client
import itertools
import random
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

CASES = {
    "alone": "",
    "pages": "/search?limit=1000",
    "counts": "/search?q=of+the&count=true",
    "flood": "/search?q=tide",
}
VISITS = [f"/search?q={word}&bbox=-77.5,36.5,-75.5,39.7" for word in ("erosion", "tide", "marsh", "oyster", "storm")]


def repeat(node: str, source: str, paths: list[str], seconds: float, pause: float) -> list[tuple[int, float]]:
    """Returns the status and the time of each search."""
    conn = http.client.HTTPConnection(node, source_address=(source, 0))
    end, outcomes, turns = time.monotonic() + seconds, [], itertools.cycle(paths)
    while (began := time.monotonic()) < end:
        conn.request("GET", next(turns))
        reply = conn.getresponse()
        reply.read()
        outcomes.append((reply.status, time.monotonic() - began))
        time.sleep(random.uniform(0, 2 * pause))
    return outcomes


def heavy(node: str, path: str, seconds: float, connections: int) -> dict[int, int]:
    with ThreadPoolExecutor(connections) as pool:
        runs = pool.map(lambda _: repeat(node, "127.0.9.1", [path], seconds, 0), range(connections if path else 0))
        return dict(collections.Counter(status for run in runs for status, _ in run))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("node")
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--connections", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=10)
    args = parser.parse_intermixed_args()
    for name in args.cases:
        with ProcessPoolExecutor(1) as pool:
            got = pool.submit(heavy, args.node, CASES[name], args.seconds + 1, args.connections)
            time.sleep(1)
            visits = repeat(args.node, "127.0.9.2", VISITS, args.seconds, 0.05)
        times = sorted(1000 * took for _, took in visits)
        print(f"{name:7} visitor: {sum(status == 200 for status, _ in visits)}/{len(visits)} answered, p50 {times[len(times) // 2]:.1f},"
              f" p99 {times[len(times) * 99 // 100]:.1f}, max {times[-1]:.0f} ms; heavy: {got.result()}", flush=True)


if __name__ == "__main__":
    main()
