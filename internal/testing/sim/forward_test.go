package sim

import (
	"testing"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/storage/store"
)

// The judge holds each search against those before it. Every machine is a few milliseconds from the others, so many fall between a write's two syncs.
func TestReadsBesideWritesNeverGoBack(t *testing.T) {
	for seed := range uint64(8) {
		w := NewMirrored(seed, 4, func(int) bool { return true })
		w.Unpaired = seed >= 4 // its reads then wait for the mirror's receipts
		for _, machine := range w.Machines() {
			machine.Start()
		}
		owner := w.Nodes[0]
		if !w.AwaitReady(15 * time.Second) {
			t.Fatal("not ready", w.Err())
		}
		owner.Write(Put("other", "gauge", nil, 0))
		w.Advance(15 * time.Second)
		w.Weather.Jitter = 20 * time.Millisecond
		var searches []*Search
		for serial := range 100 {
			op := Put("gauge", "gauge", nil, serial)
			if serial%4 == 3 {
				op = store.Op{Kind: store.Delete, ID: "gauge"}
			}
			write := owner.Write(op)
			for range 40 {
				req := Ask("", nil, 0)
				req.Query, req.Archives.Only = query.AnyID("gauge", "other"), []string{owner.Archive}
				searches = append(searches, pick(w, w.Nodes).Search(req, nil))
				w.Advance(w.upTo(2 * time.Millisecond))
			}
			if w.Await(15*time.Second, func() bool { return write.Done }); w.Err() != nil || write.Err != nil {
				t.Fatalf("seed %d: %v, %v", seed, w.Err(), write.Err)
			}
		}
		w.Advance(time.Second)
		for _, s := range searches {
			if s.Coverage.Status != coverage.Complete {
				t.Fatalf("seed %d: %v", seed, s)
			}
		}
		if owner.Mirror.process.mirror.Answerer().Stats.Answered.Load() == 0 {
			t.Errorf("seed %d: the mirror was never asked", seed)
		}
	}
}
