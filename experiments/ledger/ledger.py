#!/usr/bin/env python3
"""Counts what the heads, shelves and other nodes of a running bench/rehearse.sh spend. Needs root and perf.

    ledger.py WORK SECONDS

CPU, wake-ups and packets are counted first, and system calls then, since tracing those slows them.
"""

import json
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

CALLS = ["futex", "nanosleep", "epoll_pwait", "read", "write", "recvmsg", "sendmsg", "sendto", "recvmmsg", "sendmmsg", "sched_yield", "timerfd_settime"]


@dataclass
class Process:
    pid: int
    port: int


def processes(work: Path) -> dict[str, list[Process]]:
    found: dict[str, list[Process]] = defaultdict(list)
    for node in json.loads(next(work.glob("s*/net/cluster.json")).read_text())["nodes"]:
        shelves = node.get("shelves", [])
        for role, entry in [("head" if shelves else "node", node)] + [("shelf", shelf) for shelf in shelves]:
            pid = int(next(work.glob(f"s*/net/{entry['dir']}/pid")).read_text())
            found[role].append(Process(pid, int(entry["url"].rsplit(":", 1)[1])))
    return found


def inside(pid: int, *command: str) -> str:
    return subprocess.run(["nsenter", "-t", str(pid), "-n", *command], capture_output=True, text=True, check=True).stdout


def reading(role: str, members: list[Process]) -> Counter[str]:
    sums: Counter[str] = Counter()
    for p in members:
        for stat in Path(f"/proc/{p.pid}/task").glob("*/schedstat"):
            ns, _, runs = stat.read_text().split()
            sums.update({"cpu_us": int(ns) // 1000, "wake_ups": int(runs)})
        for name, value in re.findall(r"^tidewater_(\S+) (\S+)$", inside(p.pid, "curl", "-s", f"http://127.0.0.1:{p.port}/metrics"), re.M):
            if name in ('asks_received_total{outcome="answered"}', 'shelf_requests_total{outcome="answered"}'):
                sums["answered"] += int(float(value))
            elif name == "shelf_calls_total":
                sums["calls"] += int(float(value))
        if role == "shelf":
            for name, value in re.findall(r"\b(\w*segs_\w+|bytes_sent|bytes_received):(\d+)", inside(p.pid, "ss", "-Htin", f"sport = {p.port + 1}")):
                sums[name] += int(value)
    return sums


def main() -> None:
    roles, seconds = processes(Path(sys.argv[1])), float(sys.argv[2])
    before = {role: (time.monotonic(), reading(role, members)) for role, members in roles.items()}
    time.sleep(seconds)
    rates: dict[str, dict[str, float]] = {}
    for role, members in roles.items():
        took, after = time.monotonic() - before[role][0], reading(role, members)
        rates[role] = {name: (after[name] - before[role][1][name]) / took for name in after}
    events = ",".join(["raw_syscalls:sys_enter"] + [f"syscalls:sys_enter_{call}" for call in CALLS])
    counting = {
        role: subprocess.Popen(["perf", "stat", "-x,", "-e", events, "-p", ",".join(str(p.pid) for p in members), "sleep", str(seconds)], stderr=subprocess.PIPE, text=True)
        for role, members in roles.items()
    }
    for role, perf in sorted(counting.items()):
        for count, name in re.findall(r"^(\d+),,\w+:sys_enter_?(\w*)", perf.communicate()[1], re.M):
            rates[role][name or "syscalls"] = int(count) / seconds
        answered = rates[role].pop("answered", 0)
        unit, each = ("request", answered) if answered > 5 * len(roles[role]) else ("second", len(roles[role]))
        figures = " ".join(f"{name} {rate / each:.2f}" for name, rate in rates[role].items() if rate / each >= 0.05)
        print(f"{role}: {answered / len(roles[role]):.0f} requests a second each; for a {unit}: {figures}")


main()
