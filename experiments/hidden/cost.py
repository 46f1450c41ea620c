#!/usr/bin/env python3
"""Prints the CPU, in microseconds, that lone nodes spend on loads, searches and writes, each with a share of its records hidden.

Usage: cost.py RECORDS PORT PROGRAM:SHARE... The nodes take each request in turn, so that a busy machine slows all alike.
It then times, at the last node, a hiding and the end of many embargoes.
"""
import contextlib
import http.client
import json
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

ACCESS = (',"tidewater:visibility":"own"', ',"tidewater:visibility":"members"', ',"tidewater:embargo_until":"2999-01-01"')
BULK = 10_000


def word(dice: random.Random) -> str:
    return f"w{int(50_000 ** dice.random())}"


class Node:
    def __init__(self, variant: str, port: int, stack: contextlib.ExitStack) -> None:
        program, share = variant.split(":")
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        stack.callback(subprocess.check_output, [program, "cluster", "down", "--dir", folder])
        subprocess.check_output([program, "cluster", "up", "--dir", folder, "--nodes", "1", "--base-port", str(port)])
        self.share, self.token = float(share), json.loads(Path(folder, "cluster.json").read_text())["nodes"][0]["token"]
        self.threads = Path("/proc", Path(folder, "a0000/pid").read_text().strip(), "task")
        self.connection = http.client.HTTPConnection("127.0.0.1", port)

    def call(self, path: str, body: str | None = None) -> Any:
        self.connection.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {self.token}"} if body else {})
        reply = self.connection.getresponse()
        text = reply.read()
        assert reply.status == 200, text
        return json.loads(text)

    def write(self, first: int, count: int, access: str = "", lon: float = -80) -> None:
        dice, lines = random.Random(first), []
        for n in range(first, first + count):
            more = ACCESS[n % 3] if dice.random() < self.share and not access else access
            lines.append(f'{{"type":"Feature","id":"r{n}","geometry":{{"type":"Point","coordinates":[{lon + 10 * dice.random():.4f},{30 + 10 * dice.random():.4f}]}},'
                         f'"properties":{{"datetime":"20{10 + n % 16}-0{1 + n % 7}-1{n % 5}T00:{n % 59:02}:00Z",'
                         f'"title":"{" ".join(word(dice) for _ in range(4))}","depth":{n % 90}{more}}}}}')
        self.call("/collections/a0000/bulk", "\n".join(lines))

    def cpu(self) -> float:
        return sum(int((thread / "schedstat").read_text().split()[0]) for thread in self.threads.iterdir()) / 1e9

    def await_eligible(self, name: str, conditions: str, eligible: int, since: float) -> None:
        while self.call(f"/search?{conditions}")["coverage"]["eligible"] != eligible:
            time.sleep(0.05)
        print(f"{name}: {time.time() - since:.1f} s", flush=True)


def rest(nodes: list[Node]) -> None:
    before = -1.0
    while (now := sum(node.cpu() for node in nodes)) - before > 0.1:
        before = now
        time.sleep(4)
    for node in nodes:
        node.connection.close()


def spend(name: str, nodes: list[Node], times: int, do: Callable[[Node, int], object], records: int = 1) -> None:
    before = [node.cpu() for node in nodes]
    for i in range(times):
        for node in random.sample(nodes, len(nodes)):
            do(node, i)
    if records > 1:
        rest(nodes)
    print(name, *(f"{(node.cpu() - then) * 1e6 / times / records:.1f}" for node, then in zip(nodes, before)), flush=True)


def main(records: int, port: int, variants: list[str]) -> None:
    with contextlib.ExitStack() as stack:
        nodes = [Node(variant, port + 10 * i, stack) for i, variant in enumerate(variants)]
        spend("load", nodes, records // BULK, lambda node, i: node.write(i * BULK, BULK), BULK)
        for turn in range(3):
            for name, options in (("page", "bbox=-78,32,-75,35"), ("count", "bbox=-78,32,-75,35&count=true"), ("relevance", "sortby=relevance")):
                spend(name, nodes, 1000, lambda node, i: node.call(f"/search?q={word(random.Random(1000 * turn + i))}&{options}"))
        for turn in range(3):
            spend("write", nodes, 400, lambda node, i: node.write(records + 400 * turn + i, 1))

        last = nodes[-1]
        last.write(-1, 1, ',"keywords":["nest"]', 100)
        last.write(2 * records, records // 10)
        rest(nodes)
        last.write(-1, 1, ACCESS[0], 100)
        hidden_at = time.time()
        last.await_eligible("a hidden record's area is ruled out", "bbox=99,0,111,50", 0, hidden_at)
        last.await_eligible("and its words", "q=nest", 0, hidden_at)
        ends = int(time.time()) + 30
        for first in range(3 * records, 3 * records + records // 2, BULK):
            last.write(first, BULK, time.strftime(',"tidewater:embargo_until":"%Y-%m-%dT%H:%M:%SZ"', time.gmtime(ends)), 50)
        last.await_eligible("an embargo's area is eligible", "bbox=49,0,61,50", 1, ends)
        time.sleep(1)
        last.await_eligible("and words rule out again", "q=absent", 0, ends)


main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
