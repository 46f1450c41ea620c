"""Measures cheap searches beside long ones whose clients hang up or stay.

    python3 experiments/admission/greedy.py NET GREEDY hangup|stay

NET is a running cluster that holds a corpus. Each of the GREEDY searches has 1,000 words, sorts by relevance and
raises its deadline to 10 s. The cheap ones ask the largest archive for its newest page, 50 a second for 11 s, half at the same planner.
"""

import json
import re
import socket
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

RATE, SECONDS = 50, 11


def get(url: str) -> str:
    with urllib.request.urlopen(url, timeout=15) as reply:
        return reply.read().decode()


def metric(node: dict[str, str], name: str) -> float:
    found = re.search(rf"^{name} (\S+)", get(node["url"] + "/metrics"), re.M)
    return float(found[1]) if found else 0


def send_greedy(url: str, words: list[str]) -> socket.socket:
    body = json.dumps({"q": ",".join(words), "sortby": [{"field": "relevance", "direction": "desc"}], "deadline_ms": 10000})
    address = urlsplit(url)
    conn = socket.create_connection((address.hostname, address.port))
    conn.sendall(f"POST /search HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
    return conn


def cheap(url: str, due: float) -> tuple[bool, float]:
    time.sleep(max(due - time.monotonic(), 0))
    began = time.monotonic()
    try:
        good = '"status":"complete"' in get(url)
    except urllib.error.HTTPError:
        good = False
    return good, time.monotonic() - began


def main(net: str, greedy: int, mode: str) -> None:
    nodes = json.loads(Path(net, "cluster.json").read_text())["nodes"]
    largest = max(nodes, key=lambda node: metric(node, "tidewater_records"))
    planners = [node["url"] for node in nodes if node is not largest][:2]
    page = json.loads(get(f"{largest['url']}/search?collections={largest['archive']}&limit=1000&deadline_ms=5000"))
    words = list(dict.fromkeys(re.findall(r"[a-z]{3,}", " ".join(f["properties"].get("description", "") for f in page["features"]))))
    cpu = -sum(metric(node, "process_cpu_seconds_total") for node in nodes)
    conns = [send_greedy(planners[0], words[i : i + 1000]) for i in range(greedy)]
    time.sleep(0.3)
    if mode == "hangup":
        for conn in conns:
            conn.close()
    start = time.monotonic()
    with ThreadPoolExecutor(64) as pool:
        turns = range(RATE * SECONDS)
        results = list(pool.map(lambda i: cheap(f"{planners[i % 2]}/search?collections={largest['archive']}", start + i / RATE), turns))
    cpu += sum(metric(node, "process_cpu_seconds_total") for node in nodes)
    took = sorted(seconds * 1000 for _, seconds in results)
    statuses = [conn.recv(12)[-3:].decode() for conn in conns] if mode == "stay" else []
    print(f"{greedy} {mode}: {sum(good for good, _ in results)} of {len(results)} good, p50 {took[len(took) // 2]:.0f} ms, "
          f"p99 {took[len(took) * 99 // 100]:.0f}; {cpu:.1f} CPU s; {statuses.count('200')} greedy ones answered")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), sys.argv[3])
