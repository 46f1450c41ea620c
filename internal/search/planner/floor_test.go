package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

// led is a crowd whose manifests show that member 7 is the largest. Member 9 has three of the newest twenty.
func led(t *testing.T) (w *world, keys *int) {
	w, keys = crowd(t), new(int)
	for i := range 3 {
		w.add(9, fmt.Sprint("new", i), 1010+i, "dune")
	}
	w.publish()
	for _, o := range w.owners {
		o.alter = func(_ ask.Op, r *ask.Reply) {
			hits, err := ask.ParseHits(r.Payload, o.archive, &query.Page{Limit: 20})
			must(t, err)
			*keys += len(hits.List)
		}
	}
	return w, keys
}

func TestLeadersSpareTheRestTheirKeysAndAllASecondAsk(t *testing.T) {
	w, keys := led(t)
	req := w.request("dune", 20)
	r, _ := w.search(req)
	if wantMissing(t, r, coverage.Complete); r.Coverage.Asked != len(w.owners) || int(r.Count) != len(scan(req.Query, query.Page{}, w.owners...)) {
		t.Errorf("count %d, %+v", r.Count, r.Coverage)
	}
	if again := w.planner.Stats.Refetches.Load(); again > 0 || *keys > 20+6+3+3 {
		t.Errorf("%d keys were sent, and %d members asked again", *keys, again)
	}
}

func TestALeaderThatFailsLeavesNoFloor(t *testing.T) {
	w, _ := led(t)
	w.owners[7].paused = true
	r, _ := w.search(w.request("dune", 20))
	wantMissing(t, r, coverage.Partial, "a0007 timeout")

	w, _ = led(t)
	w.owners[7].alter = func(_ ask.Op, r *ask.Reply) {
		r.Payload = ask.AppendHits(nil, true, 0)
		for i := range int64(20) {
			r.Payload = ask.AppendHit(r.Payload, 1<<60-i, "x", []byte("{"))
		}
	}
	r, _ = w.search(w.request("dune", 20))
	wantMissing(t, r, coverage.Partial, "a0007 error")
}

// Few distinct times make many records tie with the floor.
func TestPagesAboveAFloorEqualOneIndex(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 2))
		w := newWorld(t, tuned.FloorFrom+random.IntN(60), seed)
		for m := range w.owners {
			for i := range 1 + random.IntN(1+random.IntN(16)) {
				w.add(m, fmt.Sprint(i), random.IntN(2+int(seed)), "dune")
			}
		}
		w.publish()
		for _, o := range w.owners[1:] {
			o.link.RTT = time.Duration(1+random.IntN(25)) * time.Millisecond
			stops := seed%2 == 0 && random.IntN(8) == 0
			o.before = func(round int) { o.paused = stops && round > 1 }
		}
		req := w.request("dune", 1+random.IntN(30))
		for range 4 {
			if r, _ := w.search(req); r.More {
				req.Page.After = &r.Hits[len(r.Hits)-1].Position
			}
		}
	}
}
