"""Plants faults in one package, one at a time, and prints which tests find each."""
import contextlib, json, os, re, subprocess, sys, tempfile
from collections.abc import Iterator


def run_tests(overlay: str, package: str, *args: str) -> str:
    out = subprocess.run(["go", "test", "-vet=off", "-timeout", "3m", "-overlay", overlay, package, *args], capture_output=True, text=True, errors="replace")
    assert "build failed" not in out.stdout, out.stderr
    return out.stdout


@contextlib.contextmanager
def planted(name: str, file: str, old: str, new: str) -> Iterator[str]:
    """Yields an overlay in which one text of a file is replaced."""
    path = os.path.abspath(file)
    source = open(path).read()
    assert source.count(old) == 1, f"{name}: the code has moved on"
    with tempfile.TemporaryDirectory() as tmp:
        open(tmp + "/planted.go", "w").write(source.replace(old, new))
        json.dump({"Replace": {path: tmp + "/planted.go"}}, open(tmp + "/overlay.json", "w"))
        yield tmp + "/overlay.json"


def plant(package: str, faults: list[tuple[str, str, str, str]]) -> None:
    """A fault is its name, a file of the package, a text in that, and what replaces it. The exit code counts those that only seeds find, or nothing."""
    missed = 0
    print("| fault | tests that fail | stories | seeds |\n| --- | --- | --- | --- |")
    for name, file, old, new in faults:
        with planted(name, os.path.join(package, file), old, new) as overlay:
            tests = len(re.findall(r"^--- FAIL", run_tests(overlay, "./" + package), re.M))
            sim = run_tests(overlay, "./internal/testing/sim", "-run", "TestSeeds|TestStories", *sys.argv[1:])
        stories, seeds = len(re.findall(r"--- FAIL: Test(?:Stories|SeedsThatOnceFailed)/", sim)), len(re.findall(r": seed \d+: ", sim))
        missed += tests + stories == 0
        print(f"| {name} | {tests} | {stories} | {seeds} |", flush=True)
    sys.exit(missed)
