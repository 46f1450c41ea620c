package index

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// tiedRecords have one of three times.
func tiedRecords(m *maker, n int) []*record.Record {
	records := m.records(n)
	for _, r := range records {
		r.Sort = record.Time(m.IntN(3))
		r.Span = record.Span{Start: r.Sort, End: r.Sort}
	}
	return records
}

func TestPagesAmongTiesAgreeWithScan(t *testing.T) {
	m, a := newMaker(1), new(archive)
	a.write(tiedRecords(m, 3000), nil)
	a.write(tiedRecords(m, 2000), nil)
	a.merge(nil)
	a.write(tiedRecords(m, 700), nil)
	buffer, records := NewBuffer(), tiedRecords(m, 700)
	for _, r := range records {
		buffer.Add(r)
	}
	a.add(buffer.View(), records)
	a.deleteSome(m)
	all := slices.Concat(a.records...)
	for i := range 300 {
		q, p := m.query(all)
		if i%3 == 0 {
			q = query.All()
			p.Order = leaderOrders[i%2]
		}
		a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
	}
}

// countedIDs counts the ids that are read of some contents.
type countedIDs struct {
	contents
	reads *int
}

func (c countedIDs) id(doc uint32) string {
	*c.reads++
	return c.contents.id(doc)
}

type countingSource struct {
	Source
	reads *int
}

func (c countingSource) open(r *reading) contents { return countedIDs{c.Source.open(r), c.reads} }

func TestAPageAmongTiesReadsFewIDs(t *testing.T) {
	const docs = 30_000
	a, reads := new(archive), 0
	a.write(tiedRecords(newMaker(2), docs), nil)
	parts := []Part{{Source: countingSource{a.parts[0].Source, &reads}}}
	for _, order := range leaderOrders {
		reads = 0
		if r := must(Search(parts, ownArchive, query.All(), query.Page{Limit: 10, Order: order}, nil)); len(r.Hits) != 10 || reads > docs/3/4 {
			t.Errorf("%d hits took %d ids, of about %d that tie", len(r.Hits), reads, docs/3)
		}
	}
}

func TestAHintNeverMisordersAnID(t *testing.T) {
	m, decided := newMaker(4), 0
	id := func() string {
		b := bytes.Repeat([]byte("a"), m.IntN(2)*250)
		for range 1 + m.IntN(12) {
			b = append(b, "\x00aaaab"[m.IntN(6)])
		}
		return string(b)
	}
	for range 50_000 {
		first, hinted, other := id(), id(), id()
		hint := hintOf([]byte(hinted), []byte(first))
		if got := hint.compare(first, other); got != 0 && got != strings.Compare(hinted, other) {
			t.Fatalf("%q beside %q compares to %q as %d", hinted, first, other, got)
		} else if got != 0 {
			decided++
		}
	}
	if decided < 40_000 {
		t.Errorf("hints decided only %d", decided)
	}
}
