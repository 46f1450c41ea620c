package planner

import (
	"encoding/binary"
	"slices"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/ask"
)

// expectFailure ends the test of a known bug, which fails once the bug no longer shows.
func expectFailure(t *testing.T, right bool, format string, args ...any) {
	t.Helper()
	if right {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of docs/known-issues.md")
	}
	t.Logf("fails as expected: "+format, args...)
}

func TestFalseStatisticsCannotHalveAWeight(t *testing.T) {
	w, req := uneven(t, 3, 1)
	honest, _ := w.search(req)
	w.owners[3].alter = func(op ask.Op, r *ask.Reply) {
		if op == ask.OpStats { // as it would truthfully say after a bulk that its manifest does not have yet
			r.Payload = (&ask.Stats{Records: 1e6, Words: 1e7, Holding: []int64{1e6, 0}, Seq: 1e3}).Append(nil)
		}
	}
	r, _ := w.search(req)
	was, is := honest.Weights.IDF[0]/honest.Weights.IDF[1], r.Weights.IDF[0]/r.Weights.IDF[1]
	expectFailure(t, is > was/2, "the first word weighs %v of the second, and did %v", is, was)
}

func TestKnownWeightsOfManyArchivesThatCountDeletedRecords(t *testing.T) {
	w, req := uneven(t, 3, fewWeighed)
	last := w.owners[len(w.owners)-1]
	last.records = last.records[:1]
	r, _ := w.search(req)
	want := w.oneIndex(req)
	expectFailure(t, slices.Equal(r.Weights.IDF, want.IDF), "the weights are %v, and those of one index %v", r.Weights.IDF, want.IDF)
}

func TestKnownKeeperWhoseFalseCountsSwayAWeight(t *testing.T) {
	w, req := uneven(t, 3, 61)
	honest, _ := w.search(req)
	lied := map[int]bool{} // by group, so that its other keepers are sound
	for id, o := range w.owners {
		group := manifest.Group(wire.NodeID(id), manifest.Groups(w.members.Roster))
		o.alter = func(op ask.Op, r *ask.Reply) {
			if op != ask.OpTally || lied[group] {
				return
			}
			lied[group] = true
			var lie []byte
			for in := wire.NewReader(r.Payload); in.Len() > 0; in.Take(int(in.Uvarint() >> 2)) {
				lie = append(binary.AppendUvarint(lie, 1<<2|uint64(manifest.Proved)), 0) // no record has the word
			}
			r.Payload = lie
		}
	}
	r, _ := w.search(req)
	expectFailure(t, slices.Equal(r.Weights.IDF, honest.Weights.IDF), "the weights are %v, and were %v", r.Weights.IDF, honest.Weights.IDF)
}
