package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/ask"
)

// enlarge has the planner take some members for archives of so many records.
func (w *world) enlarge(records int64, large func(member int) bool) {
	w.view.Write(func(s *view.State) {
		for m := range w.owners {
			if large(m) {
				s.Entries[m].Records = records
			}
		}
	})
}

func everyMember(int) bool { return true }

// listings records how many hits each reply of each owner lists.
func (w *world) listings() [][]int {
	listed := make([][]int, len(w.owners))
	for m, o := range w.owners {
		o.alter = func(op ask.Op, r *ask.Reply) {
			if op == ask.OpSearch {
				hits, err := ask.ParseHits(r.Payload, o.archive, &query.Page{Limit: o.lastLimit})
				must(w.t, err)
				listed[m] = append(listed[m], len(hits.List))
			}
		}
	}
	return listed
}

// farCrowd has 80 members at one distance, each with more than a page of 20. The last has all of the newest, and the worst promise.
func farCrowd(t *testing.T, records int64) *world {
	w := newWorld(t, 80, 1)
	for m, o := range w.owners {
		for i := range 25 {
			w.add(m, fmt.Sprint("r", i), m+100*i+10_000*one(m == 79), "dune")
		}
		w.add(m, "decoy", 20_000, "dune")
		o.link.RTT = 50 * time.Millisecond
	}
	w.publish()
	for _, o := range w.owners {
		o.records = o.records[:25]
	}
	w.enlarge(records, everyMember)
	return w
}

func TestLargeArchivesListFewHitsAndTheOneThatHasThePageIsAskedAgain(t *testing.T) {
	total := func(records int64) (hits int) {
		w := farCrowd(t, records)
		listed := w.listings()
		r, took := w.search(w.request("dune", 20))
		if wantMissing(t, r, coverage.Complete); took > 150*time.Millisecond || len(listed[79]) != 2 {
			t.Errorf("archives of %d: it took %v, and the last listed %v", records, took, listed[79])
		}
		for _, n := range slices.Concat(listed...) {
			hits += n
		}
		return hits
	}
	if small, large := total(1000), total(10e6); small < 80*20 || large > small/2 {
		t.Errorf("small archives listed %d hits, and large ones %d", small, large)
	}
}

func TestAShortReplyIsNotTakenForAllThoughItHasEveryRecord(t *testing.T) {
	w := farCrowd(t, 10e6)
	w.owners[79].generous = true
	r, _ := w.search(w.request("dune", 20))
	wantMissing(t, r, coverage.Complete)
}

func TestAShortReplyThatCannotBeFollowedUpIsMissing(t *testing.T) {
	w := farCrowd(t, 10e6)
	o := w.owners[79]
	o.before = func(round int) { o.paused = round > 1 }
	r, _ := w.search(w.request("dune", 20))
	wantMissing(t, r, coverage.Partial, "a0079 timeout")
}

// Matches are spread unevenly, and often tie. Some records come in pieces, and some owners stop after their first reply.
func TestPagesFromShortRepliesEqualOneIndex(t *testing.T) {
	short := 0
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 3))
		w, minutes := newWorld(t, 10+random.IntN(100), seed), 2+random.IntN(1<<random.IntN(10))
		for m, o := range w.owners {
			for i := range random.IntN(2 + random.IntN(1<<random.IntN(7))) {
				if seed%8 == 7 && m%10 == 0 {
					o.addLarge(t, fmt.Sprint(i), minutes/2+random.IntN(minutes), 150_000)
				} else {
					w.add(m, fmt.Sprint(i), random.IntN(minutes), []string{"dune grass", "dune dune grass", "dune", "grass"}[random.IntN(4)])
				}
			}
		}
		w.publish()
		w.enlarge([]int64{3e6, 40e6, 200e6}[seed%3], func(int) bool { return random.IntN(5) > 0 })
		fails, limit := seed%4 == 0, 5+random.IntN(1<<random.IntN(8))
		for _, o := range w.owners {
			o.link.RTT = []time.Duration{1, 40, 80, 140}[random.IntN(1+int(seed%5)%4)] * time.Millisecond
			o.terse, o.generous = random.IntN(4) == 0, random.IntN(10) == 0
			stops := fails && random.IntN(8) == 0
			o.before = func(round int) { o.paused = stops && round > 1 }
			o.alter = func(op ask.Op, _ *ask.Reply) { short += one(op == ask.OpSearch && o.lastLimit < limit) }
		}
		req := w.request([]string{"dune", "dune grass"}[random.IntN(2)], limit)
		req.Page.Count, req.Page.Order = random.IntN(2) == 0, []query.Order{query.Newest, query.Newest, query.Oldest, query.Relevance}[random.IntN(4)]
		for range 3 {
			r, _ := w.search(req)
			if !fails {
				wantMissing(t, r, coverage.Complete)
			}
			if r.More {
				req.Page.After, req.Page.Weights = &r.Hits[len(r.Hits)-1].Position, r.Weights
			}
		}
	}
	if short < 1000 {
		t.Errorf("only %d asks were for few hits", short)
	}
}

func TestAWriteBetweenAShortReplyAndTheNextLeavesAPageOfOneMoment(t *testing.T) {
	w := farCrowd(t, 10e6)
	o := w.owners[79]
	o.before = func(round int) {
		if round == 2 { // the hit that it has listed goes, and an earlier one takes its place
			o.records = o.records[:22]
			o.add(t, "r24", 11_000, "dune")
		}
	}
	r, _ := w.search(w.request("dune", 20))
	if wantMissing(t, r, coverage.Complete); o.asks != 2 {
		t.Errorf("it was asked %d times", o.asks)
	}
}

func TestOnePieceContinuesAShortReply(t *testing.T) {
	w := newWorld(t, 20, 1)
	for m, o := range w.owners {
		w.add(m, "r", 500*one(m < 19), "dune")
		o.link.RTT = 50 * time.Millisecond
	}
	o := w.owners[19]
	for i := range 30 {
		o.addLarge(t, fmt.Sprint("r", i), 100+i, 200_000)
	}
	w.publish()
	w.enlarge(10e6, everyMember)
	for _, other := range w.owners[:19] {
		other.records = nil
	}
	listed := w.listings()
	r, _ := w.search(w.request("dune", 20))
	if wantMissing(t, r, coverage.Complete); !slices.Equal(listed[19], []int{5, 18}) {
		t.Errorf("its replies listed %v", listed[19])
	}
}

func TestOnlyThoseBehindTheBestListFewHitsWhereAFloorCanOutrank(t *testing.T) {
	w := farCrowd(t, 40e6)
	listed, req := w.listings(), w.request("dune", 20)
	req.Page.Count = false
	r, _ := w.search(req)
	wantMissing(t, r, coverage.Complete)
	for m, o := range w.owners[:79] {
		if short := o.firstLimit < 20; short != (m >= tuned.FloorSetters) {
			t.Errorf("member %d was asked for %d, and listed %v", m, o.firstLimit, listed[m])
		}
	}
}
