package planner

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/search/admission"
	"tidewater/internal/search/ask"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/wire"
)

// priced makes some members name a price with every reply.
func (w *world) priced(price admission.Price, members ...int) {
	for _, m := range members {
		w.owners[m].alter = func(_ ask.Op, reply *ask.Reply) { reply.Price = price.Steps() }
	}
}

// completes returns how many of 200 searches of some members are complete. It fails if one is refused after it has asked.
func (w *world) completes(from, to int) (n int) {
	req := w.request("dune", 20)
	req.MinCoverage = 1
	for _, o := range w.owners[from:to] {
		req.Archives.Only = append(req.Archives.Only, o.archive)
	}
	for range 200 {
		if r, _ := w.search(req); r.Coverage.Status == coverage.Complete {
			n++
		} else if c := r.Coverage; c.Asked > 0 || c.Missing[0].Reason != coverage.OverBudget {
			w.t.Fatalf("refused with %+v", c)
		}
	}
	return n
}

func TestAPriceRefusesDearSearchesFirstAndOnlyThoseThatNeedItsMembers(t *testing.T) {
	w := crowd(t)
	w.priced(5, 1, 2)
	if dear, cheap, elsewhere := w.completes(1, 80), w.completes(1, 3), w.completes(3, 80); dear < 5 || dear > 50 || cheap < 140 || elsewhere != 200 {
		t.Errorf("of 200 searches, %d of 79 members completed, %d of two, and %d of the others", dear, cheap, elsewhere)
	}
	w.priced(0, 1, 2)
	if w.now = w.now.Add(2 * time.Second); w.completes(1, 80) != 200 {
		t.Error("searches are still refused after the price has had time to fall")
	}
}

func TestNoOneMembersPriceRefusesASearch(t *testing.T) {
	w := crowd(t)
	w.owners[1].alter = func(_ ask.Op, reply *ask.Reply) { reply.Load, reply.Price = 255, 255 }
	if all, alone := w.completes(0, 80), w.completes(1, 2); all != 200 || alone != 200 {
		t.Errorf("of 200 searches, %d of everybody completed and %d of that member", all, alone)
	}
}

func TestRepliesThatAreLateOrWereNeverAskedForNameNoPrice(t *testing.T) {
	w := crowd(t)
	req := w.request("dune", 5)
	req.Archives.Only = []string{"a0001"}
	s := w.planner.Start(w.now, req, func() {})
	s.Step(w.now)
	for i := range uint64(3000) {
		reply := ask.Reply{ID: s.calls.serial<<callBits - 1000 + i, Status: ask.Busy, Load: 255, Price: 255}
		must(t, w.planner.Receive(w.now, wire.NodeID(1+i%2), reply.Append(nil)))
	}
	if len(s.calls.inbox.events) > 1 {
		t.Errorf("the search holds %d replies", len(s.calls.inbox.events))
	}
	if s.Finish(w.now); w.completes(0, 80) != 200 {
		t.Error("searches are refused")
	}
}

// press gives the planner the highest price of its own.
func (w *world) press() {
	for range 3000 {
		w.now = w.now.Add(time.Millisecond)
		w.planner.cfg.Admission.SearchWaited(w.now.Mono, time.Second)
	}
}

func TestASearchThatWillBeRefusedOpensNoManifests(t *testing.T) {
	w := newWorld(t, judgedFreely+2, 1)
	for m := range w.owners {
		w.add(m, "r", m, "dune")
	}
	w.publish()
	w.press()
	req := w.request("petrel", 5)
	explained, _ := w.search(req)
	req.Explain = false
	r, _ := w.search(req)
	// Only the planner has been ruled out, by its own summary.
	if c := r.Coverage; c.Status != coverage.Refused || c.Eligible != len(w.owners)-1 || c.Asked+w.probes > 0 || c.Missing[0].Reason != coverage.OverBudget {
		t.Errorf("%s with %d eligible, after %d asks and %d probes", c.Status, c.Eligible, c.Asked, w.probes)
	}
	if explained.Coverage.Eligible >= r.Coverage.Eligible {
		t.Errorf("with explain, %d are eligible", explained.Coverage.Eligible)
	}
}

func TestASearchThatTakesAPartialAnswerAsksFewerUnderAPrice(t *testing.T) {
	w := crowd(t)
	w.priced(4, 1, 2)
	partial := 0
	for range 50 {
		w.planner.cfg.Admission.Heard(w.now.Mono, 1, 4)
		w.planner.cfg.Admission.Heard(w.now.Mono, 2, 4)
		switch r, _ := w.search(w.request("dune", 20)); {
		case r.Coverage.Status == coverage.Refused || r.Coverage.Asked < 16:
			t.Fatalf("%s after asking %d", r.Coverage.Status, r.Coverage.Asked)
		case r.Coverage.Status == coverage.Partial && r.Coverage.Missing[0].Reason == coverage.OverBudget:
			partial++
		}
	}
	if partial < 25 {
		t.Errorf("%d of 50 were partial", partial)
	}
}

func TestALongSearchThatIsGivenUpCancelsItsOpenAsks(t *testing.T) {
	for deadline, want := range map[time.Duration]int{ask.DefaultDeadline: 0, ask.MaxDeadline: 1} {
		w := crowd(t)
		req := w.request("dune", 20)
		req.Deadline, req.Archives.Only = deadline, []string{"a0001", "a0002"}
		s := w.planner.Start(w.now, req, func() {})
		s.Step(w.now)
		asks := slices.Clone(w.mail)
		w.answer(asks[0])
		w.mail = nil
		if s.Finish(w.now); len(w.mail) != want {
			t.Fatalf("with a deadline of %v, %d messages follow", deadline, len(w.mail))
		}
		for _, sent := range w.mail {
			open, _ := ask.ParseRequest(asks[1].body)
			if cancel, err := ask.ParseRequest(sent.body); err != nil || sent.to != asks[1].to || cancel.Op != ask.OpCancel || cancel.ID != open.ID {
				t.Errorf("member %d is sent %+v: %v", sent.to, cancel, err)
			}
		}
	}
}
