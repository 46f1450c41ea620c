package planner

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/model/bucket"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

func TestADistantMemberLeavesTheOthersTimeForTheirSecondAsks(t *testing.T) {
	for _, rtt := range []time.Duration{730 * time.Millisecond, 900 * time.Millisecond, 5 * time.Second} {
		w := newWorld(t, 4, 1)
		for i := range 20 {
			w.owners[1].addLarge(t, fmt.Sprint("r", i), i, pieceBytes/4)
		}
		for i := range bucket.Day.Most() + 1 {
			w.add(2, fmt.Sprint("r", i), i*24*60, "reed")
		}
		w.add(3, "far", 50, "dune reed")
		w.publish()
		w.owners[3].link.RTT, w.owners[3].delay, w.owners[1].delay, w.owners[2].delay = rtt, 10*time.Millisecond, 10*time.Millisecond, 10*time.Millisecond
		r, _ := w.search(w.request("dune", 100))
		wantMissing(t, r, coverage.Partial, "a0003 timeout")

		count := w.request("reed", 0)
		count.Aggregate, count.Page.Groupings = true, []bucket.Grouping{{Kind: bucket.Day, Limit: 10}}
		w.planner.peers = peers{}
		wantMissing(t, w.run(count).Finish(w.now), coverage.Partial, "a0003 timeout")
	}
}

func TestADistantMemberOfAWaveDoesNotHoldBackTheNext(t *testing.T) {
	w := newWorld(t, 150, 1)
	for m := range w.owners {
		w.add(m, "r", m*60*24*366, "dune")
	}
	w.publish()
	w.owners[120].link.RTT = time.Second // it is in the second wave of three
	req := w.request("dune", 100)
	req.Page.Count = false
	r, _ := w.search(req)
	wantMissing(t, r, coverage.Partial, "a0120 timeout")
}

func TestASlowPieceHoldsBackNoOtherMembers(t *testing.T) {
	// With the lower limit, the sound member's records are needed only if the slow one fails.
	for _, limit := range []int{100, 20} {
		w := newWorld(t, 3, 1)
		for i := range 20 {
			w.owners[1].addLarge(t, fmt.Sprint("r", i), i, pieceBytes/4)
			w.owners[2].addLarge(t, fmt.Sprint("r", i), 100+i, pieceBytes/4)
		}
		w.publish()
		w.owners[2].before = func(int) { w.owners[2].delay = time.Second }
		r, _ := w.search(w.request("dune", limit))
		wantMissing(t, r, coverage.Partial, "a0002 timeout")
	}
}

func TestASearchThatWaitsForASlowPieceSoonGivesUpItsTurn(t *testing.T) {
	w := newWorld(t, 3, 1)
	for i := range 20 {
		w.owners[1].addLarge(t, fmt.Sprint("r", i), i, pieceBytes/4)
		w.owners[2].addLarge(t, fmt.Sprint("r", i), i, pieceBytes/4)
	}
	w.publish()
	slow, sound := w.request("dune", 100), w.request("dune", 100)
	slow.Archives.Only, sound.Archives.Only = []string{"a0002"}, []string{"a0001"}
	waiting := w.planner.Start(w.now, slow, func() {})
	waiting.Step(w.now)
	w.answer(w.mail[0])
	waiting.Step(w.now) // it asks for a piece, which never comes
	r, took := w.search(sound)
	if wantMissing(t, r, coverage.Complete); took > 2*shortestTurn {
		t.Errorf("a page that does not ask the slow member took %v", took)
	}
	waiting.Finish(w.now)
}

func TestASlowPieceHoldsBackNoOtherMembersAtABusyPlanner(t *testing.T) {
	w := newWorld(t, 3, 1)
	for i := range 20 {
		w.owners[1].addLarge(t, fmt.Sprint("r", i), i, pieceBytes/4)
		w.owners[2].addLarge(t, fmt.Sprint("r", i), 100+i, pieceBytes/4)
	}
	w.publish()
	w.lag, w.owners[1].delay = 40*time.Millisecond, 50*time.Millisecond // turns are then as long as they can be
	w.owners[2].before = func(int) { w.owners[2].delay = time.Second }
	req := w.request("dune", 100)
	req.Deadline = ask.DefaultDeadline
	r, _ := w.search(req)
	wantMissing(t, r, coverage.Partial, "a0002 timeout")
}

func TestASlowMemberLeavesTimeForAllThePiecesOfTheOthers(t *testing.T) {
	for name, c := range map[string]struct {
		limit     int
		slowFirst bool
	}{
		"its first reply is slow":                        {limit: 100, slowFirst: true},
		"its piece is, and its records outrank the rest": {limit: 20},
	} {
		w := newWorld(t, 3, 1)
		for i := range 20 {
			w.owners[1].addLarge(t, fmt.Sprint("r", i), i, pieceBytes/4)
			w.owners[2].addLarge(t, fmt.Sprint("r", i), 100+i, pieceBytes/4)
		}
		w.publish()
		w.owners[1].delay = 60 * time.Millisecond // for each of five pieces
		w.owners[2].before = func(int) { w.owners[2].delay = time.Second }
		if c.slowFirst {
			w.owners[2].delay = 600 * time.Millisecond
		}
		req := w.request("dune", c.limit)
		req.Deadline = ask.DefaultDeadline
		t.Run(name, func(t *testing.T) {
			r, _ := w.search(req)
			wantMissing(t, r, coverage.Partial, "a0002 timeout")
		})
	}
}
