#!/usr/bin/env python3
"""Plants one fault of outranking at a time in internal/search/planner, and shows which tests find it.

Run from the root of the repository. The faults go in through `go test -overlay`, so no file changes.
Arguments go to the simulation, such as `-seeds 200`.
"""
from plant import plant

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

plant("internal/search/planner", FAULTS)
