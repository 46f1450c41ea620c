"""Faults of outranking."""
from fault import STORIES, Fault, Tests

TESTS = (Tests("search/planner"), STORIES)

FAULTS = [
    Fault("Ties: a bound equal to the floor is outranked", "search/planner/queue.go", "return t.judgement.Bound() }", "\nif b := t.judgement.Bound(); b != unbounded {\nreturn b - 1\n}\nreturn unbounded }"),
    Fault("A short page has a floor", "search/planner/page.go", "len(p.winners) < p.limit {\n\t\treturn noFloor\n\t}\n\treturn p.winners[p.limit-1].rank", "len(p.winners) == 0 {\n\t\treturn noFloor\n\t}\n\treturn p.winners[len(p.winners)-1].rank"),
    Fault("The floor is the first record's", "search/planner/page.go", "p.winners[p.limit-1].rank", "p.winners[0].rank"),
    Fault("A count outranks", "search/planner/queue.go", "!j.Page.Count && j.Page.Limit > 0", "j.Page.Limit > 0"),
    Fault("A reply cut by a floor that fell is kept", "search/planner/exchange.go", " || e.cut(p.limit, p.floor())", ""),
    Fault("Whoever failed is outranked by a full page", "search/planner/ask.go", "!e.answered && e.bound < floor", "!e.answered && floor != noFloor"),
    Fault("Whoever max_fanout left out is outranked by a full page", "search/planner/queue.go", "p.outranked = p.bound < floor", "p.outranked = floor != noFloor"),
    Fault("No next link for those never asked", "search/planner/ask.go", "func(p prospect) bool { return p.outranked }", "func(p prospect) bool { return false }"),
    Fault("A silent member keeps its bound", "search/planner/eliminate.go", "\t\tt.confirms = ", "if t.silent && eligible && e.Manifest != nil {\nif j := el.pruner.Judge(e.Manifest, el.cfg.Layers); !j.RuledOut() {\nt.judgement = j\n}\n}\nt.confirms = "),
    Fault("A write in `after` does not lift a bound", "search/planner/watch.go", "write.Seq > e.Seq", "false"),
]
