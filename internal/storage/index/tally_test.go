package index

import (
	"errors"
	"testing"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// The same queries are counted as docs are deleted, on older snapshots and rival ones too.
func TestTalliesChangeNoAnswer(t *testing.T) {
	m, a := newMaker(5), new(archive)
	a.write(m.records(16_000), nil)
	segment, versions, used := a.parts[0].Source.(*Segment), []Bitmap{{}}, 0
	for used < 25 {
		q, p := m.query(a.records[0])
		p.Count, segment.tallies.all = true, nil
		for step := range 5 {
			from := versions[len(versions)-1]
			if m.IntN(4) == 0 {
				from = versions[m.IntN(len(versions))]
			}
			for range m.IntN(3) * 15 {
				from = from.With(m.Uint32N(16_000), m.Uint32N(16_000))
			}
			a.parts[0].Deleted, versions = from, append(versions, from)
			got := must(Search(a.parts, ownArchive, q, p, nil))
			if len(segment.tallies.all) == 0 {
				break
			}
			a.check(t, q, p, got)
			used += step / 4
		}
	}
}

func TestATallyServesEverySpanThatTakesInItsSegment(t *testing.T) {
	m, a := newMaker(7), new(archive)
	records := m.records(16_000)
	for i, r := range records {
		r.Sort = record.Time(i)
		r.Span = record.Span{Start: r.Sort, End: r.Sort}
	}
	a.write(records, nil)
	common := &query.Query{Op: query.Not, Kids: []*query.Query{{Op: query.Phrase, Words: []string{"a", "ab"}}}}
	for _, c := range []struct{ from, tallies int }{{0, 1}, {-5, 1}, {5, 2}, {6, 3}} {
		q, p := query.All(common, query.Overlapping(record.Span{Start: record.Time(c.from), End: 20_000})), query.Page{Count: true}
		a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
		if got := len(a.parts[0].Source.(*Segment).tallies.all); got != c.tallies {
			t.Errorf("from %d: %d tallies", c.from, got)
		}
	}
}

func TestStoppedCountLeavesNoTally(t *testing.T) {
	m, a := newMaker(6), new(archive)
	a.write(m.records(40_000), nil) // enough that the search is polled
	q := query.All(query.Intersecting(m.region()), query.Inside(m.region()))
	q = query.All(q, &query.Query{Op: query.Not, Kids: []*query.Query{{Op: query.Phrase, Words: []string{"a", "ab", "a"}}}})
	p := query.Page{Count: true}
	if _, err := Search(a.parts, ownArchive, q, p, func() bool { return true }); !errors.Is(err, ErrStopped) {
		t.Fatal(err)
	}
	if len(a.parts[0].Source.(*Segment).tallies.all) > 0 {
		t.Error("a tally was kept")
	}
}

func TestTalliesAreBounded(t *testing.T) {
	var ts tallies
	for i := range 100 {
		ts.put(tallyKey{hash: [32]byte{byte(i)}}, tally{}, 10)
	}
	if len(ts.all) != 10 {
		t.Errorf("%d tallies are kept", len(ts.all))
	}
}
