package index

import (
	"bytes"
	"slices"
	"testing"

	"tidewater/internal/model/record"
)

// cut replaces the parts by their pieces.
func (a *archive) cut() {
	c, pieces := must(NewCut(a.parts)), new(archive)
	byDoc := map[uint32]*record.Record{}
	for piece := range slices.Backward(a.parts) {
		var w bytes.Buffer
		if err := c.Write(&w, piece, nil, nil); err != nil {
			panic(err)
		}
		for i := range c.Moved {
			for from, to := range c.Moved[i] {
				byDoc[to] = a.records[i][from]
			}
		}
		s := must(openBytes(w.Bytes()))
		if c.Empty(piece) != (s.Len() == 0) {
			panic("Empty is wrong")
		}
		records := make([]*record.Record, s.Len())
		for doc := range records {
			records[doc] = byDoc[uint32(piece*MaxDocs+doc)]
		}
		pieces.add(s, records)
	}
	*a = *pieces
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
		if a.cut(); !slices.Equal(slices.Sorted(slices.Values(a.liveIDs())), want) {
			t.Fatalf("seed %d: the pieces have other records", seed)
		}
		var places []place
		for i, records := range slices.Backward(a.records) {
			checkDocs(t, a.parts[i].Source, records)
			for _, r := range records {
				places = append(places, placeOf(r.Shape, r.Sort))
			}
			if len(records) > largest {
				t.Errorf("seed %d: a piece has %d docs, and no input over %d", seed, len(records), largest)
			}
		}
		if !slices.IsSortedFunc(places, place.compare) {
			t.Errorf("seed %d: the pieces overlap", seed)
		}
		for range 30 {
			q, p := m.query(some)
			a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
		}
	}
}
