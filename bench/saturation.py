#!/usr/bin/env python3
"""Measures how well the word filters of very large archives rule them out, on a running cluster.

    bench/saturation.py fill --dir net --words 5000000     # gives every archive that many distinct words
    bench/saturation.py ask --dir net --big a0000          # without --big, every archive counts as big

`ask` waits until the planners hold what they mean to fetch, so run it straight after a load to time that.
It exits with 1 if a big archive is asked for over 0.3% of the absent words, or a present word is not found.
"""

import argparse
import collections
import json
import random
import re
import statistics
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

Json = dict[str, Any]
Item = TypeVar("Item")
Result = TypeVar("Result")

TARGET = 0.003
WORDS_A_RECORD, RECORDS_A_REQUEST = 500, 100
# A word that one record alone holds: one that `fill` wrote, or a label of tidebench's corpus.
UNIQUE = re.compile(r"\b(?:[0-9a-f]{12}|[a-z][0-9][0-9a-z]{8,})\b")
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(node: Json, path: str, body: bytes | None = None) -> tuple[int, bytes]:
    headers = {"Authorization": "Bearer " + node["token"], "Content-Type": "application/json"}
    try:
        with DIRECT.open(urllib.request.Request(node["url"] + path, body, headers), timeout=300) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as error:
        if error.code != 503:
            sys.exit(f"{node['archive']} {path}: {error.code} {error.read()[:300]!r}")
        return error.code, error.read()


def search(node: Json, **members: object) -> Json:
    return dict(json.loads(call(node, "/search", json.dumps({"explain": True, **members}).encode())[1]))


def each(work: Callable[[Item], Result], items: Iterable[Item], threads: int = 8) -> list[Result]:
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


def search_all(searches: list[tuple[Json, str]]) -> list[Json]:
    return each(lambda s: search(s[0], q=s[1]), searches)


def moment(dice: random.Random) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(dice.randrange(1_300_000_000, 1_790_000_000)))


def fill(nodes: list[Json], args: argparse.Namespace) -> None:
    def one(node: Json) -> None:
        dice = random.Random(f"{args.seed} {node['archive']}")
        records = range(args.words // WORDS_A_RECORD)
        for first in records[::RECORDS_A_REQUEST]:
            body = "\n".join(
                '{"type":"Feature","id":"r-%d","geometry":null,"properties":{"datetime":"%s","description":"%s"}}'
                % (i, moment(dice), dice.randbytes(6 * WORDS_A_RECORD).hex(" ", 6))
                for i in records[first : first + RECORDS_A_REQUEST]
            ).encode()
            while call(node, f"/collections/{node['archive']}/bulk", body)[0] == 503:
                time.sleep(0.5)

    began = time.time()
    each(one, nodes, args.connections)
    print(f"wrote {args.words} words to each of {len(nodes)} archives in {time.time() - began:.0f} s")


def absent(nodes: list[Json], dice: random.Random, count: int) -> list[Json]:
    """Returns the coverage of searches for words that nobody holds, from every planner in turn."""
    searches = [(nodes[i % len(nodes)], dice.randbytes(7).hex()) for i in range(count)]
    return [page["coverage"] for page in search_all(searches)]


def await_sync(nodes: list[Json], big: list[str], dice: random.Random) -> None:
    """Waits until all are synced and the big archives' own filters are built: until then they match any word."""

    def synced(node: Json) -> bool:
        return all(m["synced"] and m["fresh"] for m in json.loads(call(node, "/network")[1])["members"])

    began = time.time()
    while time.time() - began < 600:
        behind = each(synced, nodes).count(False)
        asked = collections.Counter(a for c in absent(nodes, dice, 100) for a in c.get("eligible_archives", []))
        unfiltered = sum(asked[a] > 5 for a in big)
        print(f"{time.time() - began:.0f} s: {behind} planners not synced, {unfiltered} big archives often asked", flush=True)
        if behind == unfiltered == 0:
            return
        time.sleep(2)
    sys.exit("not synced after 10 minutes")


def spread(name: str, values: Iterable[float]) -> None:
    ranked = sorted(values)
    print(f"  {name}: mean {statistics.fmean(ranked):.3f}, median {ranked[len(ranked) // 2]:.3f}, most {ranked[-1]:.3f}")


def describe(title: str, coverages: list[Json]) -> None:
    print(f"{len(coverages)} {title}: {dict(collections.Counter(c['status'] for c in coverages))}")
    spread("nodes asked", [c["asked"] for c in coverages])
    spread("probes", [c.get("probes", 0) for c in coverages])


def present(nodes: list[Json], big: list[str], dice: random.Random, count: int) -> int:
    """Returns how many words of the big archives' records were not found, and prints what the searches cost."""
    words = {}
    for i in range(100):
        page = search(nodes[0], collections=[big[i % len(big)]], datetime="../" + moment(dice), limit=200)
        for record in page.get("features", []):
            for word in UNIQUE.findall(record["properties"].get("description", ""))[:1]:
                words[word] = (record["collection"], record["id"])
    searches = [(dice.choice(nodes), word) for word in dice.sample(sorted(words), min(count, len(words)))]
    pages = search_all(searches)
    found = [[(r["collection"], r["id"]) for r in page.get("features", [])] for page in pages]
    describe("present words", [page["coverage"] for page in pages])
    spread("holders", [len({archive for archive, _ in records}) for records in found])
    return sum(words[word] not in records for (_, word), records in zip(searches, found))


def ask(nodes: list[Json], args: argparse.Namespace) -> None:
    dice = random.Random(args.seed)
    big = args.big or [node["archive"] for node in nodes]
    await_sync(nodes, big, dice)
    coverages = absent(nodes, dice, args.absent)
    describe("absent words", coverages)
    asked = collections.Counter(a for c in coverages for a in c.get("eligible_archives", []))
    shares = [asked[a] / args.absent for a in big]
    spread("% of them for which a big archive is eligible", [100 * share for share in shares])
    lost = present(nodes, big, dice, args.present)
    print(f"  not found: {lost}\nMB at a node:")
    pages = each(lambda node: call(node, "/metrics")[1].decode(), nodes)
    for name in "kept_bytes", "kept_received_bytes_total", "manifest_bytes", "segment_bytes", "heap_inuse_bytes":
        spread(name, [float(re.findall(rf"^\w+_{name} (\S+)", page, re.M)[0]) / 1e6 for page in pages])
    sys.exit(lost > 0 or max(shares) > TARGET)


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("command", choices=["fill", "ask"])
parser.add_argument("--dir", type=Path, required=True, help="the folder with cluster.json")
parser.add_argument("--seed", type=int, default=int(time.time()))
parser.add_argument("--words", type=int, default=5_000_000, help="fill: distinct words an archive")
parser.add_argument("--connections", type=int, default=8, help="fill: archives written at once")
parser.add_argument("--big", nargs="+", help="ask: the archives to report on")
parser.add_argument("--absent", type=int, default=30_000, help="ask: absent words to try")
parser.add_argument("--present", type=int, default=1000, help="ask: present words to try")
options = parser.parse_args()
{"fill": fill, "ask": ask}[options.command](json.loads((options.dir / "cluster.json").read_text())["nodes"], options)
