package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

// addLarge adds a record that holds the word dune, and has about size bytes.
func (o *owner) addLarge(t *testing.T, id string, minute, size int) {
	o.add(t, id, minute, "dune")
	last := &o.records[len(o.records)-1]
	var err error
	*last, err = record.Parse([]byte(strings.Replace(string((*last).JSON), `"title"`, `"data":"`+strings.Repeat("x", size)+`","title"`, 1)))
	must(t, err)
}

func TestAPageOfLargeRecordsComesInPieces(t *testing.T) {
	for seed := range uint64(6) {
		w, random := newWorld(t, 3, seed), rand.New(rand.NewPCG(seed, 1))
		for i := range 120 {
			w.owners[random.IntN(3)].addLarge(t, fmt.Sprint("r", i), random.IntN(40), random.IntN(1<<(random.IntN(8)+14)))
		}
		w.owners[1].link.RTT = time.Duration(seed%2) * 50 * time.Millisecond
		largest := 0
		for _, o := range w.owners {
			o.alter = func(_ ask.Op, reply *ask.Reply) { largest = max(largest, len(reply.Payload)) }
		}
		w.publish()
		for _, limit := range []int{1, 50, 120, 1000} {
			req := w.request("dune", limit)
			req.Page.Count = seed < 3
			r, _ := w.search(req)
			wantMissing(t, r, coverage.Complete)
		}
		if most := []int{pieceBytes, ask.MaxBytes}[seed%2]; largest < pieceBytes || largest > most+2<<20 {
			t.Errorf("seed %d: the largest reply had %d bytes", seed, largest)
		}
	}
}

func TestWritesBetweenPiecesNeitherRepeatARecordNorHoldThePageUp(t *testing.T) {
	w := newWorld(t, 2, 1)
	o := w.owners[1]
	for i := range 30 {
		o.addLarge(t, fmt.Sprint("r", i), 100-i, pieceBytes/3)
	}
	w.publish()
	o.before = func(round int) {
		if o.addLarge(t, fmt.Sprint("new", round), 100+round, 10); round == 2 {
			o.records = o.records[1:]
			o.addLarge(t, "r0", 90, 10)
		}
	}
	s := w.run(w.request("dune", 25))
	r, want := s.Finish(w.now), []string{"new1"}
	for i := range 24 {
		want = append(want, fmt.Sprint("r", i))
	}
	if wantMissing(t, r, coverage.Complete); !r.More || !slices.EqualFunc(r.Hits, want, func(h Hit, id string) bool { return h.ID == id }) {
		t.Errorf("%d records (more: %v) are not those of the first reply", len(r.Hits), r.More)
	}
}

// Before each of its first replies, the owner moves one record from one end of the page to the other, and rewrites two
// more. The page must be that of one of those moments.
func TestAPageInPiecesIsOfOneMoment(t *testing.T) {
	for name, c := range map[string]struct {
		terse, forgetful bool
		records, writes  int
	}{
		"its snapshot is kept":     {records: 40, writes: 1000},
		"it is lost":               {records: 40, writes: 4, forgetful: true},
		"it is always lost":        {records: 12, writes: 1000, forgetful: true},
		"no snapshot is named":     {records: 12, writes: 1000, forgetful: true, terse: true},
		"nor does one reply do it": {records: 40, writes: 4, forgetful: true, terse: true},
	} {
		w := newWorld(t, 2, 1)
		o := w.owners[1]
		o.terse, o.forgetful = c.terse, c.forgetful
		for i := range c.records {
			o.addLarge(t, fmt.Sprint("r", i), 100, pieceBytes/4)
		}
		w.publish()
		var moments []*owner
		o.before = func(round int) {
			if round <= c.writes {
				o.records = o.records[:c.records]
				o.addLarge(t, "moving", 50+round%2*100, 10)
				o.addLarge(t, "first", 200, round)
				o.addLarge(t, "last", 1, round)
				moments = append(moments, &owner{archive: o.archive, records: slices.Clone(o.records)})
			}
		}
		req := w.request("dune", 100)
		r := w.run(req).Finish(w.now)
		if wantMissing(t, r, coverage.Complete); !slices.ContainsFunc(moments, func(o *owner) bool { return judge(req, r, []*owner{o}) == nil }) {
			t.Errorf("%s: a page of %d with a count of %d is of no moment", name, len(r.Hits), r.Count)
		}
	}
}

func TestAPageThatMemoryCannotHoldIsGivenUp(t *testing.T) {
	w := newWorld(t, 3, 1)
	for i := range 100 {
		w.owners[1].addLarge(t, fmt.Sprint("r", i), 100+i, 100_000)
	}
	w.add(2, "small", 1, "dune")
	w.publish()
	req := w.request("dune", 1000)
	for _, size := range []int64{10 << 20, 1 << 19} {
		w.owners[1].asks, req.MinCoverage, req.Memory = 0, 0, memory.NewBudget(size).Open()
		r, _ := w.search(req)
		if wantMissing(t, r, coverage.Partial, "a0001 budget"); w.owners[1].asks > int(size>>21)+1 || len(w.blamed) > 0 {
			t.Errorf("asked %d times, and blamed %v", w.owners[1].asks, w.blamed)
		}
		req.MinCoverage, req.Memory = 1, memory.NewBudget(size).Open()
		if r, _ = w.search(req); !strings.Contains(r.Refusal, "lower limit") {
			t.Errorf("the refusal is %q", r.Refusal)
		}
	}
}

func TestAMemberThatFillsASearchsMemorySpoilsOnlyItsOwnPart(t *testing.T) {
	w := newWorld(t, 3, 1)
	for i := range 100 {
		w.owners[1].addLarge(t, fmt.Sprint("r", i), 1000+i, 100_000)
		w.owners[2].addLarge(t, fmt.Sprint("r", i), i, 30_000)
	}
	w.publish()
	req := w.request("dune", 100)
	req.Memory = memory.NewBudget(10 << 20).Open()
	r, _ := w.search(req)
	wantMissing(t, r, coverage.Partial, "a0001 budget")
}

func TestAReplyLargerThanAnyAskIsNotKept(t *testing.T) {
	w, budget := newWorld(t, 2, 1), memory.NewBudget(1<<30)
	w.add(1, "r", 1, "dune")
	w.publish()
	w.owners[1].alter = func(_ ask.Op, reply *ask.Reply) { reply.Payload = make([]byte, ask.MaxHits+1) }
	req := w.request("dune", 10)
	req.Memory = budget.Open()
	r, _ := w.search(req)
	if wantMissing(t, r, coverage.Partial, "a0001 error"); budget.Free() != 1<<30 {
		t.Error("it was kept")
	}
}

func TestTheSearchWithLeastToFetchHasTheNextTurn(t *testing.T) {
	ts, woken := turns{places: 1}, ""
	named := func(name string) *turn { return &turn{wake: func() { woken += name }} }
	first, large, small := named("first"), named("large"), named("small")
	if !ts.take(0, first, 50, longestTurn) || ts.take(0, large, 60, longestTurn) || ts.take(0, small, 2, longestTurn) || woken != "" {
		t.Fatal("one place was not one turn")
	}
	if ts.take(1, first, 49, longestTurn) || woken != "small" || !ts.take(2, small, 2, longestTurn) {
		t.Fatalf("%q was woken, and the small search did not pass", woken)
	}
	if ts.take(3, first, 49, longestTurn) || !ts.take(2+longestTurn, first, 49, longestTurn) {
		t.Fatal("a turn did not lapse when it should")
	}
	if ts.leave(3+longestTurn, first); woken != "smalllarge" {
		t.Errorf("%q were woken", woken)
	}
}
