package index

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/model/record"
)

// cut replaces the parts by their pieces, which it writes so many at a time, side by side.
func (a *archive) cut(regions *Regions, most, together int) {
	c, pieces := must(NewCut(a.parts, regions, most, nil)), new(archive)
	outputs := make([]io.Writer, c.Pieces())
	for i := range outputs {
		outputs[i] = new(bytes.Buffer)
	}
	var deals errgroup.Group
	for first := 0; first < len(outputs); first += together {
		deals.Go(func() error { return c.Deal(first, outputs[first:min(first+together, len(outputs))], nil, nil) })
	}
	must(0, deals.Wait())
	for _, w := range outputs {
		s := must(openBytes(w.(*bytes.Buffer).Bytes()))
		pieces.add(s, make([]*record.Record, s.Len()))
	}
	for i := range c.Moved {
		for from, to := range c.Moved[i] {
			if to != Dropped {
				pieces.records[to/MaxDocs][to%MaxDocs] = a.records[i][from]
			}
		}
	}
	*a = *pieces
}

func (a *archive) bounds() (all []*Bounds) {
	for _, p := range a.parts {
		all = append(all, must(p.Source.(*Segment).Bounds()))
	}
	return all
}

func TestACutKeepsEveryRecordAndLeavesNoOverlap(t *testing.T) {
	for seed := range uint64(20) {
		m, a, largest := newMaker(seed), new(archive), 0
		for range 1 + m.IntN(6) {
			records := m.records(1 + m.IntN(500))
			for _, r := range records[:len(records)*m.IntN(2)] { // so that very many tie
				r.Shape, r.Sort, r.Span = nil, 0, record.Span{}
			}
			a.write(records, nil)
			largest = max(largest, len(records))
		}
		some := a.records[0]
		a.deleteSome(m)
		want := slices.Sorted(slices.Values(a.liveIDs()))
		regions := RegionsOf(a.bounds(), largest/4)
		if a.cut(regions, largest, 1+m.IntN(4)); !slices.Equal(slices.Sorted(slices.Values(a.liveIDs())), want) {
			t.Fatalf("seed %d: the pieces have other records", seed)
		}
		var keys []uint64
		for i, records := range a.records {
			checkDocs(t, a.parts[i].Source, records)
			for _, r := range records {
				keys = append(keys, regions.key(PlaceOf(r.Shape, r.Sort).mark()))
			}
			slices.Sort(keys[len(keys)-len(records):])
			if len(records) > largest || len(records) == 0 {
				t.Errorf("seed %d: a piece has %d docs, and no input over %d", seed, len(records), largest)
			}
		}
		if !slices.IsSorted(keys) {
			t.Errorf("seed %d: the pieces overlap", seed)
		}
		for range 30 {
			q, p := m.query(some)
			a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
		}
	}
}
