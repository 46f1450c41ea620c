#!/usr/bin/env python3
"""Times small writes to every archive of a running cluster, one at a time for each.

Usage: bench/writes.py CLUSTER_DIR SECONDS [url|mirror_url]. Run it under `tidebench emulate` for real distances.
"""

import http.client
import json
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def write(node: dict[str, str], machine: str, until: float) -> list[tuple[int, float]]:
    """Returns the status and the milliseconds of each write."""
    conn = http.client.HTTPConnection(node[machine].removeprefix("http://"))
    results = []
    while (began := time.monotonic()) < until:
        properties = {"datetime": "2024-01-01T00:00:00Z", "title": f"survey w{time.time_ns()}"}
        record = {"type": "Feature", "id": f"w{time.time_ns()}", "geometry": None, "properties": properties}
        conn.request("POST", f"/collections/{node['archive']}/bulk", json.dumps(record), {"Authorization": "Bearer " + node["token"]})
        reply = conn.getresponse()
        reply.read()
        results.append((reply.status, 1000 * (time.monotonic() - began)))
        time.sleep(0.2)
    return results


nodes = json.loads(Path(sys.argv[1], "cluster.json").read_text())["nodes"]
machine, until = (sys.argv[3:] or ["url"])[0], time.monotonic() + float(sys.argv[2])
with ThreadPoolExecutor(len(nodes)) as pool:
    results = [result for some in pool.map(lambda node: write(node, machine, until), nodes) for result in some]
times = [ms for status, ms in results if status == 200]
cuts = statistics.quantiles(times, n=100)
print(f"{machine}: {len(times)} of {len(results)} acknowledged; p50 {cuts[49]:.0f} ms, p90 {cuts[89]:.0f}, p99 {cuts[98]:.0f}")
