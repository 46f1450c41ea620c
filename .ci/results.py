"""Prints the output of `go test -json` as `go test` would, and then the tests that failed and the slowest, for the run's report.

It fails on a skip that skips.tsv does not allow. A line of that file has a condition, and the start of the reason that a test may then give.
Usage: results.py [short]
"""
import json
import os
import re
import sys
from collections import defaultdict
from pathlib import Path

SLOWEST = 10


def allowed_reasons() -> tuple[str, ...]:
    holds = {"always": True, "short": "short" in sys.argv, "user": os.geteuid() != 0, "no samples": "TIDEWATER_SAMPLES" not in os.environ}
    rows = (line.split("\t") for line in Path(__file__).with_name("skips.tsv").read_text().splitlines())
    return tuple(reason for condition, reason in rows if holds[condition])


def main() -> int:
    allowed, unlisted = allowed_reasons(), 0
    pending: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))  # output, by package and test
    times: list[tuple[float, str, str]] = []
    failed: list[tuple[str, str]] = []
    for line in sys.stdin:
        event = json.loads(line)
        action, package, test = event["Action"], event.get("Package"), event.get("Test")
        if action in ("pass", "fail") and test and "/" not in test:
            times.append((event["Elapsed"], package, test))
        if "Output" in event and test:
            pending[package][test].append(event["Output"])
        elif "Output" in event and event["Output"] != "PASS\n":
            print(event["Output"], end="", flush=True)
        elif action == "fail":  # a package's failure leaves its running tests unfinished
            for name in [test] if test else list(pending[package]):
                print(*pending[package].pop(name, []), sep="", end="", flush=True)
                failed.append((package, name))
        elif action == "pass":
            pending[package].pop(test, None)
        elif action == "skip" and test:
            *_, reason = "", *re.findall(r"\.go:\d+: (.*)", "".join(pending[package].pop(test)))
            listed = reason.startswith(allowed)
            unlisted += not listed
            print("skip" if listed else "FAIL: .ci/skips.tsv does not allow the skip of", package, test, reason, sep="\t")
    for seconds, package, test in sorted(times, reverse=True)[:SLOWEST]:
        print("slow", f"{seconds:.0f} s", package, test, sep="\t")
    for package, test in failed:
        print("failed", package, test, sep="\t")
    return int(unlisted > 0)


sys.exit(main())
