package planner

import (
	"testing"
	"time"

	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

func TestTheDateIsProvedThoughNeighboursInTheRosterAreSilent(t *testing.T) {
	w := newWorld(t, 40, 1)
	w.publish()
	for _, o := range w.owners[10:20] {
		o.paused = true
	}
	dates := 0
	for _, o := range w.owners {
		o.alter = func(op ask.Op, _ *ask.Reply) { dates += one(op == ask.OpDate) }
	}
	w.now = w.now.Add(time.Second) // the beats are no longer of this moment
	for range w.owners {           // each search starts at another member
		w.planner.peers = peers{}
		before := dates
		r := w.run(w.request("dune", 5)).Finish(w.now)
		if c := r.Coverage; c.Status != coverage.Complete || dates == before {
			t.Fatalf("%+v", c)
		}
	}
}
