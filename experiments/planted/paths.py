"""Faults on the paths that only a large archive, a costly search or a short memory turns on, and in the mending of segments."""
from fault import Fault, Tests

TESTS = (Tests("storage/index", "TestEveryPathGivesThePlainAnswer"),)
MENDS = (Tests("storage/store", "TestAMendedSegmentKeeps"),)
PLANNER = (Tests("search/planner", "TestEveryPathGivesThePlainAnswer"),)
CACHED = (Tests("search/answer", "TestCachedRepliesGiveThePlainAnswer"),)
SHELVES = (Tests("storage/shelf/shelver", "TestEveryPathGivesThePlainAnswer"),)
HEDGES = (Tests("storage/shelf/shelver", "TestHedgesAndFailures|TestOneBadShelf"),)

FAULTS = [
    Fault("A crew drops the last digits of large numbers", "storage/index/crew.go", "append(c.found, m.candidate)", "append(c.found, candidate{m.rank, 0, m.part, m.doc})"),
    Fault("A crew's matches are not counted", "storage/index/crew.go", "s.count += c.count", "_ = c.count"),
    Fault("A spool loses what it has spilled", "storage/index/scratch.go", "\treturn kept\n", "\treturn kept[:len(kept)-1]\n"),
    Fault("A small cache gives the bytes of a frame's last page", "storage/index/pagefile.go", "{ return hasSum(sums, page, content) }", "{ content[9]++; return true }"),
    Fault("A large segment lists too few lasting records", "storage/index/lasting.go", "i < len(w) && reach >= lastingReaches[i]", "i < len(w) && reach >= lastingReaches[i] && doc%2 == 0",
          (Tests("storage/index", "TestCountsInACrowdAgreeWithScan|TestSlicesAndPackedBodies"),)),
    Fault("A running store mends without sequences", "storage/store/damage.go", "helped := parts[0]", "helped := index.Part{Deleted: parts[0].Deleted, Written: 1}", MENDS),
    Fault("A start mends without sequences", "storage/store/salvage.go", "Written: listed.newest}", "Written: 1}", MENDS),
    Fault("A short ask is taken for a whole page", "search/planner/exchange.go", "e.got.hits > 0 && e.hits.More && e.wins == e.got.hits", "false", PLANNER),
    Fault("A piece takes the place of the last hit before it", "search/planner/pieces.go", "slices.Concat(e.hits.List[:e.sent.kept], ", "slices.Concat(e.hits.List[:e.sent.kept-1], ", PLANNER),
    Fault("A merge of archives drops the last digits", "search/planner/page.go", "cmp.Compare(o.rest, w.rest), ", "", PLANNER),
    Fault("An ask's floor leaves out its ties", "search/planner/pieces.go", "page.Floor = &t.floor", "page.Floor = new(t.floor + 1)", PLANNER),
    Fault("The best hit outranks for a whole page", "search/planner/page.go", "p.winners[p.limit-1].rank", "p.winners[0].rank", PLANNER),
    Fault("Keepers' counts go to the wrong archives", "search/planner/tally.go", "item.holders = counts[i]", "item.holders = counts[0]", PLANNER),
    Fault("A cached reply outlives a write", "search/answer/cache.go", "if seq != c.seq {", "if false {", CACHED),
    Fault("A reply lacks the last digits", "search/answer/search.go", "hit.Body), hit.Rest)", "hit.Body), 0)", CACHED),
    Fault("A share is taken for all that a shelf has", "storage/shelf/shares.go", "len(hits) < s.page.Limit || before(&r.last, &hits[len(hits)-1])", "len(hits) < s.page.Limit", SHELVES),
    Fault("A wave spares segments that reach the page", "storage/shelf/waves.go", "s.left[len(s.left)-1].best < s.floor", "s.left[len(s.left)-1].worst < s.floor", SHELVES),
    Fault("A merge of shelves drops the last digits", "storage/shelf/search.go", "cmp.Compare(b.Rest, a.Rest), ", "", SHELVES),
    Fault("Late bodies go to the wrong hits", "storage/shelf/lookup.go", "hit.Body, got = got[0], got[1:]", "hit.Body, got = got[len(got)-1], got[:len(got)-1]", SHELVES),
    Fault("A count takes a slow call and its hedges", "storage/shelf/settle.go", "isRanked || !s.hedged {", "isRanked || true {", SHELVES),
    Fault("A slow call's answer leaves those of its hedges held", "storage/shelf/settle.go", "return h.standsIn(a.call)", "return false", SHELVES),
    Fault("A failed call's segments are asked for beside their hedges", "storage/shelf/settle.go", "return h.depth > c.depth && ", "return false && ", HEDGES),
    Fault("A slow call waits for savings until its deadline", "storage/shelf/hedge.go", "&& s.Backlog() == 0", "&& false", HEDGES),
]
