package index

import (
	"testing"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// Spans end on, and just beside, the times of records, at every scale from a microsecond up.
func TestFineTicksAgreeWithAScan(t *testing.T) {
	setFor(t, &leastLastingDocs, 0)
	useCache(t, 8)
	for _, scale := range []int{6, 10, 13, 44} {
		m, a := newMaker(uint64(scale)), new(archive)
		records := m.records(700)
		for _, r := range records {
			r.Sort = record.Time(m.Int64N(1 << scale))
			r.Span = record.Span{Start: r.Sort, End: r.Sort + record.Time(m.Int64N(1+m.Int64N(3)<<m.IntN(scale)))}
		}
		parts := []Part{{Source: openOnDisk(t, a.write(records, nil))}}
		for range 150 {
			r := records[m.IntN(len(records))]
			at := []record.Time{r.Span.Start, r.Span.End}[m.IntN(2)] + record.Time(m.IntN(3)-1)
			length := record.Time(m.Int64N(1 << m.IntN(scale)))
			q := query.Overlapping([]record.Span{{Start: at, End: at}, {Start: at, End: at + length}, {Start: at - length, End: at}}[m.IntN(3)])
			p := query.Page{Limit: 3, Count: m.IntN(2) == 0}
			a.check(t, q, p, must(Search(parts, ownArchive, q, p, nil)))
		}
	}
}

func TestFineTicksSpareMostReadsOfASearchForOneInstant(t *testing.T) {
	setFor(t, &leastLastingDocs, 0)
	m, a := newMaker(5), new(archive)
	records := m.records(20_000)
	for _, r := range records {
		r.Sort, r.Text = record.Time(m.Int64N(1<<eraBits)), ""
		r.Span = record.Span{Start: r.Sort, End: r.Sort}
	}
	file, q, p := a.write(records, nil), query.Overlapping(records[0].Span), query.Page{Limit: 10}
	reads := func(fine bool) uint64 {
		c, s := useCache(t, 4000), openOnDisk(t, file)
		for _, doc := range []uint32{0, 7000, 14_000} { // which makes the cache cold
			must(s.AppendBody(nil, doc))
		}
		if !fine {
			s.fineTicks = extent{}
		}
		before := c.Stats().ReadBytes
		a.check(t, q, p, must(Search([]Part{{Source: s}}, ownArchive, q, p, nil)))
		return c.Stats().ReadBytes - before
	}
	if with, without := reads(true), reads(false); 2*with > without {
		t.Errorf("it reads %d bytes with them, and %d without", with, without)
	}
}
