"""Plants faults in one package, one at a time, and prints which tests find each."""
import json, os, re, subprocess, sys, tempfile


def run_tests(overlay: str, package: str, *args: str) -> str:
    out = subprocess.run(["go", "test", "-vet=off", "-timeout", "3m", "-overlay", overlay, package, *args], capture_output=True, text=True, errors="replace")
    assert "build failed" not in out.stdout, out.stderr
    return out.stdout


def plant(package: str, faults: list[tuple[str, str, str, str]]) -> None:
    """A fault is its name, a file of the package, a text in that, and what replaces it. The exit code counts those that only seeds find, or nothing."""
    missed = 0
    print("| fault | tests that fail | stories | seeds |\n| --- | --- | --- | --- |")
    for name, file, old, new in faults:
        path = os.path.abspath(os.path.join(package, file))
        source = open(path).read()
        assert source.count(old) == 1, f"{name}: the code has moved on"
        with tempfile.TemporaryDirectory() as tmp:
            open(tmp + "/planted.go", "w").write(source.replace(old, new))
            json.dump({"Replace": {path: tmp + "/planted.go"}}, open(tmp + "/overlay.json", "w"))
            tests = len(re.findall(r"^--- FAIL", run_tests(tmp + "/overlay.json", "./" + package), re.M))
            sim = run_tests(tmp + "/overlay.json", "./internal/testing/sim", "-run", "TestSeeds$|TestStories", *sys.argv[1:])
        stories, seeds = len(re.findall(r"--- FAIL: TestStories/", sim)), len(re.findall(r": seed \d+: ", sim))
        missed += tests + stories == 0
        print(f"| {name} | {tests} | {stories} | {seeds} |", flush=True)
    sys.exit(missed)
