#!/usr/bin/env python3
"""Measures what greedy but legal clients cost a node and its other clients. Linux only.

    bench/greedy.py TIDEWATER [--times 10] [--base-port P] [CASE...]

Each case starts four nodes afresh. Beside the greedy clients, another process sends the first node 100 cheap
searches a second, on a fixed schedule, and checks each page. A row gives the share of those that were right and
complete, their 99th percentile, the most anonymous memory of the first node and of any other, and what the greedy got.
"""

import argparse
import collections
import http.client
import json
import multiprocessing
import os
import random
import re
import socket
import subprocess
import tempfile
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import Any

MIB = 1 << 20
SECONDS = 12
WORDS = [f"w{i}x" for i in range(5000)]
Node = dict[str, str]


def feature(name: str, second: int, **properties: str) -> bytes:
    when = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(1_500_000_000 + second))
    point = {"type": "Point", "coordinates": [-76 + second % 997 / 1000, 37 + second % 991 / 1000]}
    return json.dumps({"type": "Feature", "id": name, "geometry": point, "properties": {"datetime": when, **properties}}).encode() + b"\n"


def reports(prefix: str, count: int) -> Iterator[bytes]:
    """Yields records of about 330 bytes that all hold the word marsh."""
    chance = random.Random(prefix)
    for i in range(count):
        words = ["marsh"] * chance.randint(1, 3) + chance.choices(WORDS, k=chance.randint(8, 36))
        yield feature(f"{prefix}{i}", i, description=" ".join(words))


def connect(node: Node) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(urllib.parse.urlsplit(node["url"]).netloc, timeout=120)


def call(node: Node, method: str, path: str, body: bytes | None = None, timeout: float = 120) -> tuple[int, bytes]:
    """Returns the status and body of a reply, or 0 if there was none."""
    conn = connect(node)
    conn.timeout = timeout
    try:
        conn.request(method, path, body, {"Authorization": "Bearer " + node["token"]})
        reply = conn.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        conn.close()


def bulk(node: Node, lines: bytes, timeout: float = 120) -> int:
    return call(node, "POST", f"/collections/{node['archive']}/bulk", lines, timeout)[0]


def load(node: Node, lines: list[bytes], batch: int) -> None:
    for at in range(0, len(lines), batch):
        while (status := bulk(node, b"".join(lines[at : at + batch]))) != 200:
            assert status == 503, status


def search_cheaply(node: Node, pipe: Connection) -> None:
    """Searches until told to stop, and sends back whether each was good and its time since it was due."""
    def one(due: float) -> tuple[bool, float]:
        status, body = call(node, "GET", "/search?q=cheap&limit=8", timeout=5)
        return status == 200 and len(json.loads(body)["features"]) == 8, time.monotonic() - due

    with ThreadPoolExecutor(64) as pool:
        due, sent = time.monotonic(), []
        while not pipe.poll(max(due - time.monotonic(), 0)):
            sent.append(pool.submit(one, due))
            due += 0.01
    pipe.send([search.result() for search in sent])


class Bench:
    def __init__(self, program: str, folder: str, times: int) -> None:
        self.program, self.folder, self.times = program, folder, times
        with open(f"{folder}/cluster.json") as file:
            self.nodes: list[Node] = json.load(file)["nodes"]
        self.first = self.nodes[0]
        self.outcomes: collections.Counter[Any] = collections.Counter()
        self.sockets: list[socket.socket] = []

    def repeat(self, clients: int, request: Callable[[], Any]) -> None:
        """Has each client repeat a request for SECONDS, with a short pause after a failure."""
        end = time.monotonic() + SECONDS

        def client(_: int) -> None:
            while time.monotonic() < end:
                self.outcomes[status := request()] += 1
                time.sleep(0.1 * (status != 200))

        with ThreadPoolExecutor(clients) as pool:
            list(pool.map(client, range(clients)))

    def stall(self, request: str, length: int = 0, sent: bytes = b"") -> None:
        """Begins a request, and then neither sends nor reads."""
        head = f"{request} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {self.first['token']}\r\nContent-Length: {length}\r\n\r\n"
        self.stall_with(head.encode() + sent)

    def stall_with(self, sent: bytes) -> None:
        address = urllib.parse.urlsplit(self.first["url"])
        conn = socket.create_connection((address.hostname, address.port or 80), timeout=0.5)
        self.sockets.append(conn)
        try:
            conn.sendall(sent)
        except OSError:
            pass  # the node is not reading it

    def load_large(self, nodes: list[Node], count: int, size: int) -> None:
        for at, node in enumerate(nodes):
            padding = (random.randbytes(size // 2).hex() for _ in range(count))
            load(node, [feature(f"l{i}", 4 * i + at, title="large", data=data) for i, data in enumerate(padding)], max(4 * MIB // size, 1))

    def export(self, *flags: str) -> str:
        began = time.monotonic()
        command = [self.program, "export", "marsh", "--url", self.first["url"], "--format", "ndjson", *flags]
        try:
            said = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, timeout=180).stderr
        except subprocess.TimeoutExpired:
            return "unfinished after 180 s"
        return f"{said.strip()[:60]} {time.monotonic() - began:.0f} s"


# A case loads its records, yields, and is then measured.
LARGE_PAGE = "/search?q=large&limit=1000&deadline_ms=10000"


def nobody(_: Bench) -> Iterator[None]:
    """Shows the noise of the machine."""
    yield
    time.sleep(SECONDS)


def fields(b: Bench) -> Iterator[None]:
    b.load_large(b.nodes, 1000, 50_000)
    yield
    b.repeat(b.times, lambda: call(b.first, "GET", LARGE_PAGE + "&fields=id")[0])


def slow_readers(b: Bench) -> Iterator[None]:
    b.load_large(b.nodes[1:2], 1000, 50_000)
    yield
    for _ in range(40 * b.times):
        b.stall("GET " + LARGE_PAGE)
        time.sleep(SECONDS / 40 / b.times)
    time.sleep(2)
    b.outcomes[f"then a prompt reader: {call(b.first, 'GET', LARGE_PAGE)[0]}"] += 1


def largest_replies(b: Bench) -> Iterator[None]:
    b.load_large(b.nodes[1:2], 14, 4 * MIB - 1000)
    yield
    b.repeat(4 * b.times, lambda: call(b.first, "GET", LARGE_PAGE + "&fields=id")[0])


def bulks_of(b: Bench, size: int, clients: int) -> Iterator[None]:
    lines = b"".join(reports("b", size // 300))[:size].rpartition(b"\n")[0]
    yield
    with ThreadPoolExecutor(clients) as pool:
        b.outcomes.update(pool.map(lambda i: bulk(b.first, lines.replace(b'"id": "b', b'"id":"%02d' % i)), range(clients)))


def bulks(b: Bench) -> Iterator[None]:
    return bulks_of(b, 64 * MIB, b.times)


def stalled_uploads(b: Bench) -> Iterator[None]:
    lines = b"".join(reports("s", 50_000))
    yield
    for _ in range(3 * b.times):
        b.stall(f"POST /collections/{b.first['archive']}/bulk", 64 * MIB, lines)
    b.repeat(1, lambda: bulk(b.first, lines[: 2 * MIB].rpartition(b"\n")[0], timeout=5))


def stalled_searches(b: Bench) -> Iterator[None]:
    yield
    for i in range(3 * b.times):
        length = [16 * MIB, 16 * MIB, 8 * MIB][i % 3]
        b.stall("POST /search", length, b" " * (length - 1))
    time.sleep(2)
    b.repeat(1, lambda: call(b.first, "POST", "/search", b'{"q":"cheap"}' + b" " * MIB)[0])


def stalled_heads(b: Bench) -> Iterator[None]:
    yield
    for _ in range(100 * b.times):
        b.stall_with(b"GET /search?q=" + b"x" * 1_000_000)
    time.sleep(2)
    b.repeat(1, lambda: call(b.first, "POST", "/search", b'{"q":"cheap"}' + b" " * MIB)[0])


def delete_beside_export(b: Bench) -> Iterator[None]:
    owner = b.nodes[1]
    load(owner, list(reports("e", 400_000)), 20_000)
    load(owner, [feature(f"d{i}", i) for i in range(1000)], 1000)
    yield
    with ThreadPoolExecutor(b.times) as pool:
        exports = [pool.submit(b.export) for _ in range(b.times)]
        waits: list[float] = []
        while not all(export.done() for export in exports):
            time.sleep(0.2)
            began = time.monotonic()
            b.outcomes[call(owner, "DELETE", f"/collections/{owner['archive']}/items/d{len(waits)}")[0]] += 1
            waits.append(time.monotonic() - began)
    b.outcomes.update([f"longest delete {max(waits):.2f} s", *(export.result() for export in exports)])


def export_by_relevance(b: Bench) -> Iterator[None]:
    load(b.nodes[1], list(reports("e", 844_000)), 20_000)
    yield
    with ThreadPoolExecutor(b.times) as pool:
        b.outcomes.update(pool.map(lambda _: b.export("--sort", "relevance"), range(b.times)))


CASES = {case.__name__: case for case in [
    nobody, fields, slow_readers, largest_replies, bulks, stalled_uploads, stalled_searches, stalled_heads,
    delete_beside_export, export_by_relevance,
]}


def watch_memory(b: Bench, peaks: list[int], stop: threading.Event) -> None:
    pids = [int(open(f"{b.folder}/{node['dir']}/pid").read()) for node in b.nodes]
    while not stop.wait(0.02):
        for i, pid in enumerate(pids):
            with open(f"/proc/{pid}/status") as status:
                peaks[i] = max([peaks[i], *(int(kib) >> 10 for kib in re.findall(r"RssAnon:\s*(\d+)", status.read()))])


def measure(b: Bench, name: str) -> None:
    for at, node in enumerate(b.nodes):
        load(node, [feature(f"c{i}", 4 * i + at, title="cheap") for i in range(100)], 100)
    next(case := CASES[name](b))
    time.sleep(4)  # until every node knows of the records
    ours, theirs = multiprocessing.Pipe()
    multiprocessing.Process(target=search_cheaply, args=(b.first, theirs), daemon=True).start()
    peaks, stop = [0] * len(b.nodes), threading.Event()
    threading.Thread(target=watch_memory, args=(b, peaks, stop), daemon=True).start()
    next(case, None)
    stop.set()
    ours.send(None)
    good, times = zip(*ours.recv())
    for conn in b.sockets:
        conn.close()
    print(f"{name:21} x{b.times:<3} {sum(good)}/{len(good)} good, p99 {1000 * sorted(times)[len(times) * 99 // 100]:.0f} ms,"
          f" {peaks[0]} and {max(peaks[1:])} MiB; {dict(b.outcomes)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=lambda path: os.path.abspath(str(path)))
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--times", type=int, default=1, help="multiplies the greedy clients")
    parser.add_argument("--base-port", default="10000")
    args = parser.parse_intermixed_args()
    for name in args.cases:
        with tempfile.TemporaryDirectory() as scratch:
            cluster = [args.program, "cluster", "--dir", scratch + "/net"]
            try:
                subprocess.run([*cluster, "up", "--nodes", "4", "--base-port", args.base_port], check=True, capture_output=True)
                measure(Bench(args.program, scratch + "/net", args.times), name)
            finally:
                subprocess.run([*cluster, "down"], capture_output=True)


if __name__ == "__main__":
    main()
