#!/usr/bin/env python3
"""Plants faults in the product, one at a time, and prints the test that catches each. It fails if one is missed.

The faults go in through `go test -overlay`, so no file changes. As many run at once as there are cores.
"""
import argparse
import collections
import contextlib
import importlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault import Fault, Tests

HERE = Path(__file__).resolve().parent
INTERNAL = HERE.parents[1] / "internal"
# Some tests need fixed ports, so each gets a network of its own where that is allowed.
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
MISSED, NOT_RUN = "MISSED", "NOT RUN"


def all_faults() -> Iterator[Fault]:
    for path in sorted(HERE.glob("*.py")):
        if path.stem not in ("fault", "plant"):
            module = importlib.import_module(path.stem)
            for fault in module.FAULTS:
                yield fault._replace(name=f"{path.stem}: {fault.name}", tests=fault.tests or module.TESTS)


def rot(fault: Fault) -> Iterator[str]:
    """Says in what the code has moved on from a fault."""
    path = INTERNAL / fault.file
    if (count := path.read_text().count(fault.old) if path.exists() else 0) != 1:
        yield f"internal/{fault.file} has {fault.old!r} {count} times"
    for tests in fault.tests:
        names = (name for file in (INTERNAL / tests.package).glob("*_test.go") for name in re.findall(r"^func (Test\w+)", file.read_text(), re.M))
        if not any(re.search(tests.pattern.partition("/")[0], name) for name in names):
            yield f"internal/{tests.package} has no test {tests.pattern!r}"


class NotRun(Exception):
    """The tests gave no verdict, as when they do not compile."""


class Runner:
    """Runs tests with a build cache of its own, since the shared one would keep what each fault compiles."""

    def __init__(self, work: Path) -> None:
        self.work = work
        apart = subprocess.run("unshare --net ip link set lo up", shell=True, capture_output=True).returncode == 0
        self.prefix = OWN_NETWORK if apart else []

    def first_failure(self, tests: Tests, work: Path, flags: str = "") -> str:
        """Returns the name of the first test that fails, or "" if all pass. Work has the cache, and takes the temporary files."""
        command = ["go", "test", "-json", "-vet=off", "-count=1", "-timeout=5m", f"-run={tests.pattern}", "./" + tests.package]
        # Flags go in the environment, so that they also reach the tests that build the program.
        env = os.environ | {"GOCACHE": str(work / "cache"), "TMPDIR": str(work), "GOFLAGS": os.environ.get("GOFLAGS", "") + " " + flags}
        output: collections.deque[str] = collections.deque(maxlen=40)
        with subprocess.Popen(self.prefix + command, cwd=INTERNAL, env=env, stdout=subprocess.PIPE, start_new_session=True) as go:
            for event in map(json.loads, go.stdout or ()):
                output.append(event.get("Output", ""))
                if event["Action"] == "fail" and "Test" in event or output[-1].startswith(("panic: ", "fatal error: ")):
                    os.killpg(go.pid, signal.SIGKILL)  # -failfast would let the parallel tests run on
                    return str(event.get("Test", output[-1].strip()))
        if go.returncode != 0:
            raise NotRun("".join(output))
        return ""

    @contextlib.contextmanager
    def planted(self, fault: Fault) -> Iterator[Path]:
        """Yields a folder with the fault's overlay, and a copy of the cache that goes with it."""
        with tempfile.TemporaryDirectory(dir=self.work, ignore_cleanup_errors=True) as name:
            work, path = Path(name), INTERNAL / fault.file
            (work / "planted.go").write_text(path.read_text().replace(fault.old, fault.new))
            (work / "overlay.json").write_text(json.dumps({"Replace": {str(path): str(work / "planted.go")}}))
            shutil.copytree(self.work / "cache", work / "cache", copy_function=os.link)
            yield work

    def unsound(self, tests: Tests) -> bool:
        """Runs tests with no fault, and says so if they do not pass. They would then catch anything."""
        try:
            failure = self.first_failure(tests, self.work)
        except NotRun as output:
            failure = str(output)
        if failure:
            print(f"with no fault planted, {tests.package} fails: {failure}", file=sys.stderr)
        return bool(failure)

    def catcher(self, fault: Fault, unsound: set[Tests]) -> str:
        """Returns the first sound test that fails with the fault, or else MISSED or NOT_RUN."""
        with self.planted(fault) as work:
            failures = (self.first_failure(tests, work, f"-overlay={work}/overlay.json") for tests in fault.tests if tests not in unsound)
            try:
                return next(filter(None, failures), MISSED if unsound.isdisjoint(fault.tests) else NOT_RUN)
            except NotRun as output:
                print(f"{fault.name}: {output}", file=sys.stderr)
                return NOT_RUN


def plant(faults: list[Fault]) -> str:
    """Prints a table, and returns what is wrong, or ""."""
    with tempfile.TemporaryDirectory() as work, ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        runner = Runner(Path(work))
        used = sorted({tests for fault in faults for tests in fault.tests})
        # One build first, so that the workers do not all compile the same.
        packages = sorted({"./" + tests.package for tests in used})
        subprocess.run(["go", "list", "-export", "-test", *packages], cwd=INTERNAL, env=os.environ | {"GOCACHE": f"{work}/cache"}, stdout=subprocess.DEVNULL, check=True)
        unsound = set(itertools.compress(used, pool.map(runner.unsound, used)))
        print("| fault | caught by |\n| --- | --- |")
        verdicts: collections.Counter[str] = collections.Counter()
        for fault, catcher in zip(faults, pool.map(lambda fault: runner.catcher(fault, unsound), faults)):
            verdicts[catcher] += 1
            print(f"| {fault.name} | {catcher} |", flush=True)
        if not (verdicts[MISSED] or verdicts[NOT_RUN] or unsound):
            return ""
        return f"of {len(faults)} faults, {verdicts[MISSED]} were missed and {verdicts[NOT_RUN]} not run; {len(unsound)} sets of tests fail with no fault"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="only verify that each fault still applies, and that its tests exist")
    parser.add_argument("pattern", nargs="?", default="", help="a regular expression that picks faults by name, such as ^witness:")
    args = parser.parse_args()
    faults = [fault for fault in all_faults() if re.search(args.pattern, fault.name)]
    if not faults:
        sys.exit("no fault has such a name")
    if rotten := [f"{fault.name}: {why}" for fault in faults for why in rot(fault)]:
        sys.exit("\n".join([*rotten, "Plant the same fault in the new code, or delete it if its rule is gone: see experiments/planted"]))
    if args.check:
        print(f"all {len(faults)} planted faults still apply")
    elif wrong := plant(faults):
        sys.exit(wrong)


if __name__ == "__main__":
    main()
