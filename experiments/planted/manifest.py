#!/usr/bin/env python3
"""Plants one fault at a time in the summaries and manifests, and checks that the safety test finds it.

Run from the root of the repository. The faults go in through `go test -overlay`, so no file changes.
ONLY=PATTERN picks faults by name.
"""
import json, os, re, subprocess, sys, tempfile

FAULTS = [
    ("Negation: NOT word needs the word", "summary/manifest/pruner.go", "\tcase negated:\n", ""),
    ("Negation: De Morgan forgotten", "summary/manifest/pruner.go", "(q.Op == query.Or) != negated", "q.Op == query.Or"),
    ("OR: a branch that needs nothing is dropped", "summary/manifest/need.go", "\t\t\treturn need{}\n", ""),
    ("OR: a list too long for the probe is cut", "summary/manifest/pruner.go", "len(p.keys)+len(list) <= maxKeys", "true"),
    ("OR: the older word bounds both", "summary/manifest/need.go", "if n.any && !n.trivial() {", "if false {"),
    ("Pattern as literal: a prefix is looked up as a word", "summary/manifest/pruner.go", "summary.PrefixKey(q.Words[0])", "summary.TermKey(q.Words[0])"),
    ("Pattern as literal: a long prefix is not cut", "summary/key.go", "start[:min(len(start), maxPrefix)]", "start"),
    ("Unknown as empty: words given up in a bulk load", "summary/manifest/judge.go", "case c.gaps&summary.AnyWord != 0:", "case false:"),
    ("Unknown as empty: too many keywords", "summary/manifest/judge.go", "c.gaps&summary.AnyKeyword == 0", "true"),
    ("Unknown as empty: a layer that is not at hand", "summary/manifest/lookup.go", "if !whole {", "if !whole && false {"),
    ("Unknown as empty: a null footprint has no cell", "summary/records.go", "if !placed {", "if !placed && false {"),
    ("Rebuild race: writes in flight are forgotten", "summary/manifest/draft.go", "range unfinished {", "range unfinished[:0] {"),
    ("Rebuild race: later writes miss the backlog", "summary/manifest/publisher.go", "if b != nil {", "if b != nil && false {"),
    ("Rebuild race: the old version is vouched for after the swap", "summary/manifest/draft.go", "due, before := tidied,", "due, before := current,"),
    ("Checkpoint: it is trusted beside any store", "summary/manifest/fold.go", "return covered[source.Name] }", "return len(covered) > 0 && source.Name != (summary.Name{}) }"),
    ("Grades: a time is rounded down", "summary/manifest/tiers.go", "return t.epoch() - ages[grade]", "return t.epoch() - ages[max(grade-1, 0)]"),
    ("Grades: a future record counts as of the epoch", "summary/manifest/tiers.go", "return whenever", "return t.epoch()"),
    ("Grades: a newer use of a folded word is not sent", "summary/manifest/vocabulary.go", "v.newer(e) || !v.folded.covers(e)", "!v.folded.has(e.Key)"),
    ("Grades: a fold leaves out a newer use", "summary/manifest/finder.go", "!unlikely(e) && f.covers(e) {", "f.has(e.Key) {"),
    ("Grades: a merge keeps the first time", "summary/merge.go", "max(p.value, next.value)", "min(p.value, next.value)"),
    ("Places: a block's last row is left out", "summary/cells/place.go", "max(y+tileSide-1-b.North, 0)", "max(y+tileSide-max(b.North, b.South+1), 0)"),
    ("Places: only the first of a tile is looked up", "summary/manifest/lookup.go", "u.key.At(place))))\n", "u.key.At(place))))\n\t\t\t\tbreak\n"),
    ("Spans: a sort time before the span is left out", "summary/uses.go", "min(r.Span.Start, r.Sort)", "r.Span.Start"),
    ("Spans: a batch forgets its earlier records", "summary/keyer.go", "\t\tt.earliest = span\n", ""),
    ("Spans: a merge forgets the earlier records", "summary/uses.go", "last.Start = min(last.Start, s.Start)", ""),
    ("Spans: a merge forgets the span that it pushes out", "summary/uses.go", "last.Start = min(last.Start, start)", "_ = start"),
    ("Spans: a start is rounded inward", "summary/manifest/spans.go", "leastAge(mark+1)-1", "leastAge(mark)"),
    ("Spans: a joined run ends with its last span", "summary/manifest/spans.go", "last = max(last, mark(spans[0].Start))", "last = mark(spans[0].Start)"),
    ("Spans: one counts as covered if its end is", "summary/manifest/finder.go", " || s.Start < others[0].Start", ""),
    ("Spans: an older use of a folded word is not sent", "summary/manifest/vocabulary.go", "v.newer(e) || !v.folded.covers(e)", "v.newer(e) || (kind == summary.Placed || !v.folded.has(e.Key)) && !v.folded.covers(e)"),
    ("Spans: open records are not counted", "summary/manifest/lookup.go", "append(spans, record.Span{Start: never, End: j.open}), summary", "spans, summary"),
    ("Spans: the sort time must be in the search's span", "summary/manifest/judge.go", "(sort == never || p.need.latest(j, p.span.End) < p.span.Start)", "true"),
    ("Neighbours: open records are not counted", "summary/manifest/lookup.go", "End: j.open}), summary.AllNeighbours", "End: j.open}), neighbours"),
    ("Neighbours: a merge keeps the last", "summary/uses.go", "u.Neighbours |= Read", "u.Neighbours = Read"),
    ("Neighbours: a fold leaves out new ones", "summary/manifest/finder.go", " && neighbours == 0", ""),
    ("Neighbours: only the last word of a position counts", "summary/keyer.go", "AllNeighbours, here|Before(key)\n", "AllNeighbours, Before(key)\n"),
    ("Neighbours: a word shares the key of the same word in a phrase", "summary/manifest/pruner.go", " && p.neighbours[i] == beside", ""),
    ("Fresh tiers: they are not looked into", "summary/manifest/lookup.go", "u.tiers += c.fresh.len()", "u.tiers += 0"),
    ("Fresh tiers: one is lost when they merge", "summary/manifest/vocabulary.go", "v.fresh[len(kept):]", "v.fresh[len(kept)+1:]"),
    ("Open records: they are not counted", "summary/manifest/judge.go", "p.latestIn(c.open), whenever", "never, whenever"),
    ("Places: what a crowded place left out is forgotten", "summary/summary.go", "if v.weight == leftOut {", "if false {"),
    ("Places: a wide footprint is neither keyed nor noted", "summary/records.go", "s.wide.Add(box, times)", ""),
    ("Places: a fold forgets its unkeyed cells", "summary/manifest/vocabulary.go", "unkeyed.AddList(t.unkeyed)", ""),
    ("Places: too many are cut to the first few", "summary/cells/place.go", "l.n = MaxTiles + 1", "l.n = min(l.n, MaxTiles)"),
    ("Sort key: cells have only the span", "summary/records.go", "r.Span.Union(record.Span{Start: r.Sort, End: r.Sort})", "r.Span"),
    ("Sort key: a word's time is only the span's end", "summary/uses.go", "max(r.Span.End, r.Sort)", "r.Span.End"),
    ("Sort key: the search's end clamps the bound", "summary/manifest/judge.go", "min(j.latest, c.steps.latest(p.span.End))", "min(j.latest, p.span.End)"),
    ("Microseconds: a time is rounded down to a second", "summary/steps.go", "roundDown(t + second - 1)", "roundDown(t)"),
    ("Lull: it takes in the next record", "summary/manifest/outline.go", "if next < len(exact) {", "if false {"),
    ("Oldest first: the first cell found is the earliest", "summary/cells/search.go", "goal&Earliest != 0 && c.t0 < times.t0", "false"),
    ("Newest first: the first cell found is the latest", "summary/cells/search.go", "goal&Latest != 0 && c.t1 > times.t1", "false"),
    ("Zero-width range: ends do not count", "summary/cells/search.go", "c.t0 <= s.t1 && s.t0 <= c.t1", "c.t0 <= s.t1 && s.t0 < c.t1"),
    ("Zero-width range: edges do not count", "summary/cells/cell.go", "(x1-w.x0)|", "(x1-w.x0-1)|"),
    ("Rounding: a square's north edge is cut down", "model/geo/grid.go", "degrees(b.North+1, 90)", "degrees(b.North, 90)"),
    ("Old dates: times before 1970 round toward zero", "summary/cells/cell.go", "int32(s.Start >> tickBits)", "int32(s.Start / (1 << tickBits))"),
    ("Nulls: a search by time skips records with no footprint", "summary/cells/search.go", "everywhere.y1 = nowhere", ""),
    ("Antimeridian: only one side of a split box is searched", "summary/cells/search.go", "range region.Boxes()", "range region.Boxes()[:1]"),
    ("Stale atlas: a longer log is not drawn", "summary/cells/raster.go", "s.mark(bit, t.log[len(old.log):])", ""),
    ("Stale atlas: a new base is taken for the old", "summary/cells/raster.go", "bytes.Equal(old.Base(), t.Base()) && ", ""),
    ("Mixed versions: a proof passes without the newest keys", "summary/manifest/lookup.go", "!c.newest.Has(filter.ItemOf(u.key, c.owner))", "true"),
    ("Slices: a word's places are in another slice", "summary/key.go", "splice(uint64(k), SliceBits,", "splice(uint64(k), 1,"),
    ("Freshness: beats go on after a widening", "summary/manifest/release.go", "if p.due == current {", "if p.due == current || p.due == widened && age < maxPace {"),
]

missed = 0
for name, file, old, new in FAULTS:
    if not re.search(os.environ.get("ONLY", ""), name):
        continue
    path = os.path.abspath("internal/" + file)
    source = open(path).read()
    assert source.count(old) == 1, f"{name}: the code has moved on"
    with tempfile.TemporaryDirectory() as tmp:
        open(tmp + "/planted.go", "w").write(source.replace(old, new))
        json.dump({"Replace": {path: tmp + "/planted.go"}}, open(tmp + "/overlay.json", "w"))
        out = subprocess.run(["go", "test", "-vet=off", "-overlay", tmp + "/overlay.json", "./internal/summary/manifest",
                              "-run", "TestNoMatchIsEliminated", *sys.argv[1:]], capture_output=True, text=True, errors="replace")
    assert "build failed" not in out.stdout, out.stderr
    seeds = len(re.findall(r"--- FAIL: \w+/seed", out.stdout))
    missed += seeds == 0
    print(f"| {name} | {seeds} |", flush=True)
sys.exit(missed)
