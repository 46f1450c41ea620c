package index

import (
	"errors"
	"sync"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// Searches share memos while they fill them.
func TestMemosChangeNoAnswer(t *testing.T) {
	m, a := newMaker(1), new(archive)
	a.write(m.records(6000), nil)
	a.deleteSome(m)
	m.region()
	var searches sync.WaitGroup
	for seed := range uint64(3) {
		searches.Go(func() {
			own := newMaker(seed)
			for i := range 60 {
				q, p := own.query(a.records[0])
				parts, area := q.Split(), query.Intersecting(must(geo.NewRegion(m.bays[i%len(m.bays)])))
				if own.IntN(2) == 0 {
					area.Op = query.Within
				}
				q = query.All(append(parts.Rest, query.Overlapping(parts.Span), area)...)
				p.Count = true
				if got, want := must(Search(a.parts, ownArchive, q, p, nil)), a.scan(q, p); got.Count != want.Count {
					t.Errorf("seed %d, search %d counts %d, want %d", seed, i, got.Count, want.Count)
				}
			}
		})
	}
	searches.Wait()
	if all := a.parts[0].Source.(*Segment).memos.all; len(all[0]) == 0 || len(all[1]) == 0 {
		t.Error("no memo was made")
	}
}

// A test of area that was cut short says nothing about its doc.
func TestStoppedSearchLeavesNoFalseMemo(t *testing.T) {
	m, a := newMaker(4), new(archive)
	records := m.records(3 * noteDocs)
	for _, r := range records {
		r.Shape = must(geo.BoxShape(0, 0, 1, 1+m.Float64()))
	}
	file := a.write(records, nil)
	triangle := must(geo.ParseGeoJSON([]byte(`{"type":"Polygon","coordinates":[[[0.5,0.5],[3,0],[3,3],[0.5,0.5]]]}`)))
	q := query.Intersecting(must(geo.NewRegion(triangle)))
	for polls, err := 1, ErrStopped; errors.Is(err, ErrStopped); polls += 7 {
		parts, left := []Part{{Source: must(openBytes(file))}}, polls
		_, err = Search(parts, ownArchive, q, query.Page{Count: true}, func() bool { left--; return left < 0 })
		if got := must(Search(parts, ownArchive, q, query.Page{Count: true}, nil)); got.Count != int64(len(records)) {
			t.Fatalf("after a stop at poll %d the count is %d of %d", polls, got.Count, len(records))
		}
	}
}

func TestMemosAreBoundedAndKeepWhatIsInUse(t *testing.T) {
	m, a := newMaker(2), new(archive)
	a.write(m.records(100), nil)
	s := a.parts[0].Source.(*Segment)
	m.region()
	busy := query.Intersecting(must(geo.NewRegion(m.bays[0]))).Split()
	first := s.memoOf(busy, true)
	for range 1000 {
		if made := s.memoOf(query.Inside(must(geo.NewRegion(m.area()))).Split(), true); made != nil {
			made.note(0, 1, 1)
		}
		if s.memoOf(busy, false) != first {
			t.Fatal("a memo in use was dropped")
		}
	}
	if n := len(s.memos.all[1]); n == 0 || n > memoSpareBytes/512 {
		t.Errorf("%d memos are kept", n)
	}
}

func TestTicksAgreeWithSpans(t *testing.T) {
	m := newMaker(3)
	for range 2000 {
		draw := m.span
		if m.IntN(2) == 0 { // so that a step is a microsecond or two
			draw = func() record.Span {
				start := record.Time(m.IntN(400))
				return record.Span{Start: start, End: start + record.Time(m.IntN(3))}
			}
		}
		docs, asked := []record.Span{draw()}, draw()
		leaf := docs[0]
		for range m.IntN(leafDocs) {
			docs = append(docs, draw())
			leaf = leaf.Union(docs[len(docs)-1])
		}
		maybe, sure := ticks{(*[tickBytes]byte)(appendTicks(nil, docs, leaf)), leaf}.overlap(asked)
		for i, span := range docs {
			if bit := bitOf(uint32(i)); span.Overlaps(asked) && maybe&bit == 0 || !span.Overlaps(asked) && sure&bit != 0 {
				t.Fatalf("%v against %v, in a leaf of %v: maybe %x, sure %x", span, asked, leaf, maybe&bit, sure&bit)
			}
		}
	}
}
