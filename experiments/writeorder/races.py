"""Races writes against one real node, for journal/write-order.md.
Usage: python3 races.py TIDEWATER BASE_PORT [SCENARIO...]
TLS=1 serves HTTPS, and needs openssl. For packets of an ordinary size, run it in a network namespace whose loopback has an MTU of 1500."""

import contextlib
import http.client
import json
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BINARY, PORT, BASE = sys.argv[1], int(sys.argv[2]), "/collections/a0000"
SECURE = ssl.create_default_context() if os.environ.get("TLS") else None


def feature(id: str, title: str, i: int = 0, **more: str) -> str:
    point = {"type": "Point", "coordinates": [i % 1000 / 100, i // 1000 % 1000 / 100]}
    return json.dumps({"type": "Feature", "id": id, "geometry": point, "properties": {"datetime": "2020-01-01T00:00:00Z", "title": title, **more}})


def connect() -> http.client.HTTPConnection:
    conn = http.client.HTTPSConnection("127.0.0.1", PORT, context=SECURE) if SECURE else http.client.HTTPConnection("127.0.0.1", PORT)
    conn.connect()
    return conn


def send(method: str, path: str, body: str = "", conn: http.client.HTTPConnection | None = None) -> http.client.HTTPConnection:
    conn = conn or connect()
    conn.request(method, path, body.encode(), {"Authorization": "Bearer " + TOKEN})
    return conn


def call(method: str, path: str, body: str = "", conn: http.client.HTTPConnection | None = None) -> tuple[int, dict]:
    reply = send(method, path, body, conn).getresponse()
    return reply.status, json.loads(reply.read() or "{}")


def title(id: str) -> str | None:
    return call("GET", f"{BASE}/items/{id}?deadline_ms=200")[1].get("properties", {}).get("title")


def abandoned() -> None:
    filler = "\n".join(feature(f"f{i}", f"filler w{i} of the bulk", i) for i in range(330_000))
    for close in True, False:
        for after in 0.05, 0.3, 0.7:
            call("POST", BASE + "/bulk", feature("x", "first") + "\n" + feature("y", "first"))
            conn = send("POST", BASE + "/bulk", feature("x", "old") + "\n" + feature("y", "old") + "\n" + filler)
            time.sleep(after)
            if close:
                conn.close()
            began = time.time()
            got = call("PUT", BASE + "/items/x", feature("x", "new"))[0], call("DELETE", BASE + "/items/y")[0]
            took = time.time() - began
            time.sleep(4)
            print(f"  closed={close} after {after} s: {got} in {took:.2f} s, then x={title('x')} y={title('y')}")


def race(rounds: int, pause: bool, close: bool, gap: float) -> None:
    statuses, kept = [], []
    for i in range(rounds):
        id = f"race-{pause}-{close}-{gap}-{i}"
        first, second = (connect(), connect()) if SECURE and pause else (None, None)  # a paused node shakes no hands
        if pause:
            os.kill(PID, signal.SIGSTOP)
        older = send("POST", BASE + "/bulk", feature(id, "old"), first)
        older.close() if close else kept.append(older)
        time.sleep(gap)
        newer = send("POST", BASE + "/bulk", feature(id, "new"), second)
        if pause:
            time.sleep(0.02)
            os.kill(PID, signal.SIGCONT)
        statuses.append(newer.getresponse().status)
    time.sleep(1)
    undone = sum(statuses[i] == 200 and title(f"race-{pause}-{close}-{gap}-{i}") != "new" for i in range(rounds))
    print(f"  paused={pause} closed={close} gap={gap}: {undone} of {rounds} undone, replies {dict(Counter(statuses))}")


def small() -> None:
    race(1000, False, True, 0)
    race(100, True, True, 0)
    race(50, True, False, 0.1)
    race(100, True, False, 0.001)
    race(500, False, False, 0)


def hot() -> None:
    call("POST", BASE + "/bulk", feature("hot", "hot"))

    def client(c: int) -> Counter:  # half of them connect anew for each request
        conn = connect() if c % 2 else None
        return Counter(call("PATCH", BASE + "/items/hot", json.dumps({"properties": {f"k{c}": i}}), conn)[0] for i in range(200))

    began = time.time()
    statuses = sum(ThreadPoolExecutor(16).map(client, range(16)), Counter())
    took, began = time.time() - began, time.time()
    call("DELETE", BASE + "/items/hot")
    print(f"  16 clients patch one record: {dict(statuses)} in {took:.1f} s; the delete after them takes {time.time() - began:.3f} s")


def bursts() -> None:
    """Writers on kept connections write one record at the same moment, in requests of several packets, and are idle in between."""
    writers, rounds = 8, 40
    call("POST", BASE + "/bulk", feature("other", "other"))
    together = threading.Barrier(writers)

    def client(c: int) -> list[int]:
        conn, statuses = connect(), []
        for i in range(rounds):
            time.sleep(0.2)
            together.wait()
            statuses.append(call("POST", BASE + "/bulk", feature("shared", f"by {c} in {i}", padding="x" * 4000), conn)[0])
        return statuses

    first, *rest = zip(*ThreadPoolExecutor(writers).map(client, range(writers)))
    print(f"  {writers} writers in {rounds} bursts: the first {dict(Counter(first))}, the others {dict(Counter(sum(rest, ())))}")


def deletes() -> None:
    call("POST", BASE + "/bulk", "\n".join(feature(f"k{i}", f"kept w{i % 977} bluff", i) for i in range(300_000)))
    call("POST", BASE + "/bulk", "\n".join(feature(f"d{i}", "doomed", i, **{"tidewater:source": "s"}) for i in range(120_000)))

    def searches(beside: str, work) -> None:
        began, job, statuses, times = time.time(), ThreadPoolExecutor(1).submit(work), Counter(), []
        while not job.done():
            at = time.time()
            statuses[call("GET", f'/search?q="kept+w{len(times) % 977}"+OR+"bluff+kept"+OR+w1*&count=true&limit=1000')[0]] += 1
            times.append(time.time() - at)
        job.result()
        times.sort()
        print(f"  beside {beside} ({time.time() - began:.1f} s): {dict(statuses)}, median {times[len(times) // 2] * 1e3:.0f} ms, worst {times[-1] * 1e3:.0f} ms")

    def one_by_one() -> None:  # the clients that wait for a search do not slow the others
        list(ThreadPoolExecutor(200).map(lambda i: call("DELETE", f"{BASE}/items/d{i}"), range(20_000)))

    searches("nothing", lambda: time.sleep(3))
    searches("20,000 single deletes", one_by_one)
    bulk = [BINARY, "delete", "--url", f"{'https' if SECURE else 'http'}://127.0.0.1:{PORT}", "--token", TOKEN, "--source", "s"]
    searches("a delete of 100,000", lambda: subprocess.run(bulk, stdin=subprocess.DEVNULL))


def serve_https(node: Path) -> None:
    cert, key, settings = node / "cert.pem", node / "key.pem", node / "tidewater.toml"
    request = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=races", "-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run([*request, "-out", cert, "-keyout", key], check=True, capture_output=True)
    settings.write_text(settings.read_text().replace('tls_cert = ""', f'tls_cert = "{cert}"').replace('tls_key = ""', f'tls_key = "{key}"'))
    SECURE.load_verify_locations(cert)
    os.environ["SSL_CERT_FILE"] = str(cert)


def await_ready() -> None:
    for _ in range(300):
        with contextlib.suppress(OSError, http.client.HTTPException):
            if call("GET", "/readyz")[0] == 200:
                return
        time.sleep(0.1)
    sys.exit("the node did not get ready")


for scenario in sys.argv[3:] or ["abandoned", "small", "hot", "bursts", "deletes"]:
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([BINARY, "cluster", "init", "--dir", folder + "/c", "--nodes", "1", "--base-port", str(PORT)], check=True, capture_output=True)
        if SECURE:
            serve_https(Path(folder, "c/a0000"))
        process = subprocess.Popen([BINARY, "serve", "--dir", folder + "/c/a0000"], stderr=subprocess.DEVNULL)
        try:
            TOKEN, PID = json.loads(Path(folder, "c/cluster.json").read_text())["nodes"][0]["token"], process.pid
            await_ready()
            print(scenario)
            globals()[scenario]()
        finally:
            process.kill()
            process.wait()
