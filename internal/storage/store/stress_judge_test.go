package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	terms "tidewater/internal/summary/entry"
)

// someQuery draws from few queries, so that they meet their own memos and tallies.
func someQuery(r *rand.Rand) *query.Query {
	word := func(w string) *query.Query { return &query.Query{Op: query.Word, Words: []string{w}} }
	noPhrase := &query.Query{Op: query.Not, Kids: []*query.Query{{Op: query.Phrase, Words: []string{"survey", "w1"}}}}
	shape, _ := geo.ParseGeoJSON(fmt.Appendf(nil, `{"type":"Polygon","coordinates":[[[0,0],[15,88],[30,%d],[45,88],[60,3],[75,88],[89,0],[0,0]]]}`, 2+r.IntN(2)))
	region, _ := geo.NewRegion(shape)
	texts := []*query.Query{nil, word("survey"), word("w3"), noPhrase}
	areas := []*query.Query{nil, query.Intersecting(region), query.Inside(region)}
	return query.All(texts[r.IntN(len(texts))], areas[r.IntN(len(areas))])
}

// read takes a snapshot, and notes what it shows for the judge.
func (l *life) read(r *rand.Rand) {
	least, snap := l.s.Seq(), l.s.Snapshot()
	defer snap.Release()
	if r.IntN(8) == 0 { // grow old
		time.Sleep(rand.N(20 * time.Millisecond))
	}
	var found Result
	q, id, polls := someQuery(r), fmt.Sprint("r", r.IntN(l.ids)), r.IntN(20)
	_ = snap.Search(&found, q, query.Page{Count: true}, Fetch{}, func() bool { polls--; return polls < 0 }) // must leave nothing false behind
	body, _, err := snap.Get(id)
	keys, keysErr := snap.keys()
	err = errors.Join(err, keysErr, snap.Search(&found, q, query.Page{Limit: 20, Count: true}, Fetch{Hits: 20, Bytes: 1 << 30}, nil))
	if l.allow("read", err); err != nil {
		return
	}
	records := snap.Records()
	l.sights.add(sight{what: "snapshot", least: least, seq: snap.Seq(), check: func(want state, _ map[string]uint64) error {
		var matches []*record.Record
		for id, rec := range want {
			for word := range rec.Words() {
				if !keys[terms.WordKey(word)] || !keys[terms.IDKey(id)] {
					return fmt.Errorf("%s or its word %q is missing from the summaries", id, word)
				}
			}
			if q.Match(rec) {
				matches = append(matches, rec)
			}
		}
		slices.SortFunc(matches, func(a, b *record.Record) int { return cmp.Or(cmp.Compare(b.Sort, a.Sort), strings.Compare(a.ID, b.ID)) })
		samePage := slices.EqualFunc(found.Hits, matches[:min(20, len(matches))], func(h Hit, r *record.Record) bool { return string(h.Body) == text(r) })
		if sameBody := string(body) == text(want[id]); !samePage || !sameBody || int(found.Count) != len(matches) || int(records) != len(want) {
			return fmt.Errorf("a snapshot has %d records of %d, %d matches of %d, right page %t, right body %t", records, len(want), found.Count, len(matches), samePage, sameBody)
		}
		return nil
	}})
}

func text(r *record.Record) string { return string(cmp.Or(r, &record.Record{}).JSON) }

func (l *life) contents(s *Store) (seq uint64, found state) {
	snap, found := s.Snapshot(), state{}
	defer snap.Release()
	must(l.t, snap.eachID(func(id []byte) { found[string(id)] = nil }))
	for id := range found {
		body, _, err := snap.Get(id)
		must(l.t, err)
		found[id], err = record.Parse(body)
		must(l.t, err)
	}
	if int(snap.Records()) != len(found) {
		l.t.Fatalf("%d records have %d ids", snap.Records(), len(found))
	}
	return snap.Seq(), found
}

// recover opens what a sight left on disk. The end of a life is reopened in place, unsynced bytes and all.
func (l *life) recover(s *sight) {
	dir := s.copied
	if dir == nil {
		dir = s.disks[0]
	}
	store := l.open(dir, s.what)
	s.seq, s.found = l.contents(store)
	must(l.t, store.Close())
}

// refusal returns the error that ops must get.
func (m state) refusal(ops []Op) error {
	has := map[string]bool{}
	for _, op := range ops {
		exists, touched := has[op.id()]
		if exists = exists || !touched && m[op.id()] != nil; exists && op.Kind == Insert {
			return ErrExists
		} else if !exists && (op.Kind == Replace || op.Kind == Delete) {
			return ErrNotFound
		}
		has[op.id()] = op.Kind != Delete
	}
	return nil
}

// excused reports whether a failed write, which no later outcome has ruled out, left id as s found it.
func (l *life) excused(s sight, id string) bool {
	return slices.ContainsFunc(l.calls.all, func(f call) bool {
		return f.err != nil && !f.refused() && f.before < s.seq &&
			slices.ContainsFunc(f.ops, func(op Op) bool { return op.id() == id && text(op.Record) == text(s.found[id]) }) &&
			!slices.ContainsFunc(l.calls.all, func(c call) bool { return (c.err == nil || c.refused()) && c.start > f.end && c.end < s.start })
	})
}

// judge replays the acknowledged batches on a map, and returns the disks that the next life starts on.
func (l *life) judge(counts map[string]int) (next sight) {
	acked, seen, last := map[uint64]call{}, map[uint64][]sight{}, l.s.Seq()
	var refusals []call
	for _, c := range l.calls.all {
		switch _, twice := acked[c.seq]; {
		case c.refused():
			refusals = append(refusals, c)
		case c.err != nil:
			counts["failed"]++
		case twice || c.seq <= c.before || c.seq > c.at:
			l.t.Errorf("batch %d was acknowledged between %d and %d; twice: %t", c.seq, c.before, c.at, twice)
		default:
			acked[c.seq] = c
		}
	}
	counts["acknowledged"] += len(acked)
	counts["merges"] += int(l.s.Stats().Merges)
	for _, s := range l.sights.all {
		if s.check == nil {
			l.recover(&s)
		}
		if s.seq < s.least {
			l.t.Errorf("%s: at batch %d of at least %d", s.what, s.seq, s.least)
		}
		if s.disks != nil && (next.disks == nil || rand.IntN(2) == 0) {
			next = s
		}
		seen[s.seq], last = append(seen[s.seq], s), max(last, s.seq)
		counts[s.what]++
	}
	want, written := maps.Clone(l.base.found), map[string]uint64{}
	for seq := l.base.seq; seq <= last; seq++ {
		c, isAcked := acked[seq]
		must(l.t, want.refusal(c.ops))
		for _, op := range c.ops {
			if want[op.id()], written[op.id()] = op.Record, seq; op.Kind == Delete {
				delete(want, op.ID)
			}
		}
		refusals = slices.DeleteFunc(refusals, func(c call) bool { return c.before <= seq && seq <= c.at && errors.Is(c.err, want.refusal(c.ops)) })
		for _, s := range seen[seq] {
			if s.check != nil {
				must(l.t, s.check(want, written))
				continue
			}
			for _, id := range slices.AppendSeq(slices.Collect(maps.Keys(want)), maps.Keys(s.found)) {
				if got := text(s.found[id]); got != text(want[id]) && (isAcked || !l.excused(s, id)) {
					l.t.Fatalf("%s at batch %d (%+v; a failed write's doing: %t): %s is %q, not %q", s.what, seq, l.limits, l.excused(s, id), id, got, text(want[id]))
				}
			}
		}
	}
	for _, c := range refusals {
		l.t.Errorf("no state from batch %d to %d justifies: %v", c.before, c.at, c.err)
	}
	return next
}
