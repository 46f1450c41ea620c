#!/usr/bin/env python3
"""Plants one fault of outranking at a time in internal/planner, and shows which tests find it.

Run from the root of the repository. The faults go in through `go test -overlay`, so no file changes.
Arguments go to the simulation, such as `-seeds 200`.
"""
import json, os, re, subprocess, sys, tempfile

FAULTS = [
    ("Ties: a bound equal to the floor is outranked", "queue.go", "return t.judgement.Bound() }",
     "\nif b := t.judgement.Bound(); b != unbounded {\nreturn b - 1\n}\nreturn unbounded }"),
    ("A short page has a floor", "page.go", "len(p.winners) < p.limit {\n\t\treturn noFloor\n\t}\n\treturn p.winners[p.limit-1].rank",
     "len(p.winners) == 0 {\n\t\treturn noFloor\n\t}\n\treturn p.winners[len(p.winners)-1].rank"),
    ("The floor is the first record's", "page.go", "p.winners[p.limit-1].rank", "p.winners[0].rank"),
    ("A count outranks", "queue.go", "!q.Page.Count && q.Page.Limit > 0", "q.Page.Limit > 0"),
    ("A reply cut by a floor that fell is kept", "exchange.go", " || e.cut(p.limit, p.floor())", ""),
    ("Whoever failed is outranked by a full page", "ask.go", "!e.answered && e.bound < floor", "!e.answered && floor != noFloor"),
    ("Whoever max_fanout left out is outranked by a full page", "queue.go", "p.outranked = p.bound < floor", "p.outranked = floor != noFloor"),
    ("No next link for those never asked", "ask.go", "func(p prospect) bool { return p.outranked }", "func(p prospect) bool { return false }"),
    ("A silent member keeps its bound", "eliminate.go", "\t\tt.confirms = ",
     "if t.silent && eligible && e.Manifest != nil {\nif j := el.probe.Judge(e.Manifest, el.cfg.Layers); !j.RuledOut() {\nt.judgement = j\n}\n}\nt.confirms = "),
    ("A write in `after` does not lift a bound", "eliminate.go", "t.after[0].Seq > e.Seq", "false"),
]


def failures(overlay: str, package: str, *args: str) -> str:
    out = subprocess.run(["go", "test", "-vet=off", "-timeout", "3m", "-overlay", overlay, package, *args], capture_output=True, text=True, errors="replace")
    assert "build failed" not in out.stdout, out.stderr
    return out.stdout


missed = 0
print("| fault | planner tests that fail | seeds of the simulation that fail |\n| --- | --- | --- |")
for name, file, old, new in FAULTS:
    path = os.path.abspath("internal/planner/" + file)
    source = open(path).read()
    assert source.count(old) == 1, f"{name}: the code has moved on"
    with tempfile.TemporaryDirectory() as tmp:
        open(tmp + "/planted.go", "w").write(source.replace(old, new))
        json.dump({"Replace": {path: tmp + "/planted.go"}}, open(tmp + "/overlay.json", "w"))
        tests = len(re.findall(r"^--- FAIL", failures(tmp + "/overlay.json", "./internal/planner"), re.M))
        seeds = len(re.findall(r": seed \d+: ", failures(tmp + "/overlay.json", "./internal/sim", "-run", "TestSeeds$", *sys.argv[1:])))
    missed += tests == 0
    print(f"| {name} | {tests} | {seeds} |", flush=True)
sys.exit(missed)
