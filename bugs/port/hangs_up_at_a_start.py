"""B4: a starting node with a mirror answers, then closes its port for a moment and hangs up on searches that it has accepted.

CONTROL=1 has no mirrors."""
import collections
import http.client
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

BIN, PORT = os.environ["TIDEWATER"], int(os.environ["PORT"])
MIRRORS = [] if os.environ.get("CONTROL") == "1" else ["--mirrors"]


def cluster(folder: str, *words: str) -> None:
    subprocess.run([BIN, "cluster", *words, "--dir", folder], check=True, capture_output=True)


def search_until(up: threading.Event, answered: threading.Event, failures: list[str]) -> None:
    while not up.wait(0.002):
        counts, connection = answered.is_set(), http.client.HTTPConnection("127.0.0.1", PORT, timeout=30)
        try:
            connection.request("GET", "/search")
            connection.getresponse().read()
            answered.set()
        except OSError as error:
            failures += [type(error).__name__] * counts
        connection.close()


def restart(folder: str, node: dict[str, str]) -> list[str]:
    """Returns how searches failed that were sent after the new process had answered one."""
    os.kill(int(Path(folder, node["dir"], "pid").read_text()), signal.SIGKILL)
    time.sleep(0.5)
    if MIRRORS:  # it takes half a second to answer, as a far or busy one does
        mirror = int(Path(folder, node["mirror_dir"], "pid").read_text())
        os.kill(mirror, signal.SIGSTOP)
        threading.Timer(0.5, os.kill, (mirror, signal.SIGCONT)).start()
    up, answered = threading.Event(), threading.Event()
    failures: list[str] = []
    clients = [threading.Thread(target=search_until, args=(up, answered, failures)) for _ in range(8)]
    for client in clients:
        client.start()
    try:
        cluster(folder, "up")
    finally:
        up.set()
    for client in clients:
        client.join()
    return failures


with tempfile.TemporaryDirectory() as work:
    cluster(work, "init", "--nodes", "3", "--base-port", str(PORT), *MIRRORS)
    try:
        cluster(work, "up")
        first = json.loads(Path(work, "cluster.json").read_text())["nodes"][0]
        failed = collections.Counter(failure for _ in range(5) for failure in restart(work, first))
    finally:
        cluster(work, "down")
print("searches with no reply in five starts:", dict(failed))
sys.exit(int(bool(failed)))
