package planner

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

// reporting makes some members send a report with every reply.
func (w *world) reporting(report admission.Report, members ...int) {
	for _, m := range members {
		w.owners[m].alter = func(_ ask.Op, reply *ask.Reply) { reply.Report = report }
	}
}

// priced makes the planner hold a price, until the clock moves.
func (w *world) priced(price admission.Price) {
	control := w.planner.cfg.Admission
	for control.Quote(w.now.Mono) < price {
		w.now = w.now.Add(time.Millisecond)
		control.SearchWaited(w.now.Mono, 0, time.Duration(82*math.Exp(float64(price)/5))*time.Millisecond)
	}
}

func (w *world) completes(from, to int) int { return w.completesAt(0, from, to) }

// completesAt returns how many of 200 searches of some members are complete at a price. It fails if one is refused after it has asked.
// These members publish no manifest, so the roster is in doubt, and a search counts as complete if none of them is missing.
func (w *world) completesAt(price admission.Price, from, to int) (n int) {
	req := w.request("dune", 20)
	req.MinCoverage = 0.999
	for _, o := range w.owners[from:to] {
		req.Archives.Only = append(req.Archives.Only, o.archive)
	}
	for range 200 {
		w.priced(price)
		if r, _ := w.search(req); r.Coverage.Status != coverage.Refused && len(r.Coverage.Missing) == 0 {
			n++
		} else if c := r.Coverage; c.Asked > 0 || c.Missing[0].Reason != coverage.OverBudget {
			w.t.Fatalf("refused with %+v", c)
		}
	}
	return n
}

func TestAPriceRefusesDearSearchesFirst(t *testing.T) {
	w := crowd(t)
	if dear, cheap := w.completesAt(3, 1, 80), w.completesAt(3, 1, 2); dear < 1 || dear > 50 || cheap < 140 {
		t.Errorf("of 200 searches, %d of 79 members completed, and %d of one", dear, cheap)
	}
	if w.now = w.now.Add(2 * time.Second); w.completes(1, 80) != 200 {
		t.Error("searches are still refused after the price has had time to fall")
	}
}

func TestTheLagThatMostMembersReportSetsAPrice(t *testing.T) {
	w := crowd(t)
	for m := range w.owners {
		w.reporting(admission.Report{Lag: time.Second}, m)
	}
	w.search(w.request("dune", 20))
	if w.now = w.now.Add(100 * time.Millisecond); w.completes(1, 80) > 50 {
		t.Error("searches are not refused")
	}
}

func TestASearchEndsWhenThePriceLeapsAndItsAsksCarryItsBid(t *testing.T) {
	w, ended := crowd(t), 0
	for range 20 {
		w.now, w.mail = w.now.Add(2*time.Second), nil
		req := w.request("dune", 20)
		req.MinCoverage, req.Deadline = 1, ask.MaxDeadline
		s := w.planner.Start(w.now, req, func() {})
		s.Step(w.now)
		for _, sent := range w.mail {
			if r, _ := ask.ParseRequest(sent.body); r.Op == ask.OpSearch && r.Bid != s.job.ticket.bid || r.Op == ask.OpProve && r.Bid != 0 {
				t.Fatalf("a request of kind %d bids %d", r.Op, r.Bid)
			}
		}
		w.priced(6)
		s.Step(w.now)
		ended += one(strings.Contains(s.Finish(w.now).Refusal, "overloaded"))
	}
	if ended < 15 {
		t.Errorf("%d of 20 searches ended", ended)
	}
}

var alarming = admission.Report{Lag: time.Hour, Lasting: 255}

func TestNoOneMembersPriceRefusesASearch(t *testing.T) {
	w := crowd(t)
	w.owners[1].alter = func(_ ask.Op, reply *ask.Reply) { reply.Load, reply.Report = 255, alarming }
	for range 50 {
		w.now = w.now.Add(20 * time.Millisecond)
		w.planner.cfg.Admission.Heard(w.now.Mono, 1, alarming)
		w.planner.cfg.Admission.Quote(w.now.Mono)
	}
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
		reply := ask.Reply{ID: s.calls.serial<<callBits - 1000 + i, Status: ask.Busy, Load: 255, Report: alarming}
		must(t, w.planner.Receive(w.now, wire.NodeID(1+i%2).FirstMachine(), reply.Append(nil)))
	}
	if len(s.calls.inbox.events) > 1 {
		t.Errorf("the search holds %d replies", len(s.calls.inbox.events))
	}
	s.Finish(w.now)
	if w.now = w.now.Add(100 * time.Millisecond); w.completes(0, 80) != 200 {
		t.Error("searches are refused")
	}
}

func TestASearchThatWillBeRefusedOpensNoManifests(t *testing.T) {
	w := newWorld(t, judgedFreely+2, 1)
	for m := range w.owners {
		w.add(m, "r", m, "dune")
	}
	w.publish()
	w.priced(7)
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
	partial := 0
	for range 50 {
		w.priced(2)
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

func TestABacklogRefusesALateSearchThatNeedsOnlyTheDate(t *testing.T) {
	const long = 400 * time.Millisecond
	for name, c := range map[string]struct {
		price   admission.Price
		waited  time.Duration
		refused bool
	}{"late in a backlog": {3, long, true}, "prompt in a backlog": {3, 0, false}, "late after a pause": {0, long, false}} {
		w := newWorld(t, 8, 1)
		w.publish()
		w.now = w.now.Add(time.Second)
		w.priced(c.price)
		req := w.request("petrel", 5)
		req.Waited, req.Deadline = c.waited, req.Deadline-c.waited
		r, took := w.search(req)
		want := coverage.Complete
		if c.refused {
			want = coverage.Refused
		}
		if got := r.Coverage; got.Status != want || got.Eligible > 0 || c.refused != (took == 0) {
			t.Errorf("%s: after %v, %+v", name, took, got)
		}
	}
}

func TestRepliesThatAllComeLateShowThePlannersOwnBacklog(t *testing.T) {
	for late, keepsUp := range map[wire.NodeID]bool{0: true, 9: true, 20: false} {
		w := newWorld(t, 21, 1)
		for i := range 4000 {
			w.now = w.now.Add(time.Millisecond)
			from := wire.NodeID(i*7%20 + 1)
			reply := ask.Reply{Date: w.now.Wall + int64(from)*1e6} // no two clocks agree
			if i >= 100 && from <= late {
				reply.Date -= 100_000
			}
			must(t, w.planner.Receive(w.now, from.FirstMachine(), reply.Append(nil)))
		}
		if w.planner.cfg.Admission.KeepsUp(w.now.Mono) != keepsUp {
			t.Errorf("with %d of 20 late, keeping up is not %v", late, keepsUp)
		}
	}
}

// A leap second sets all their clocks back together, as does one correction on a machine that they share.
func TestMembersWhoseClocksAreSetBackShowNoBacklog(t *testing.T) {
	for _, step := range []time.Duration{50 * ms, time.Second, time.Hour} {
		w, back := newWorld(t, 12, 1), time.Duration(0)
		for m, o := range w.owners {
			w.add(m, "a", m, "kelp")
			o.link.RTT, o.alter = 5*ms, func(_ ask.Op, r *ask.Reply) { r.Date = w.now.Wall - back.Microseconds() }
		}
		w.publish()
		for i := range 100 {
			if w.planner.cfg.Admission.SearchWaited(w.now.Mono, 0, 0); i == 10 {
				back = step
			}
			r, _ := w.search(w.request("kelp", 5))
			if w.now = w.now.Add(45 * ms); r.Coverage.Status != coverage.Complete {
				t.Fatalf("after a step of %v, search %d is %s", step, i, r.Coverage.Status)
			}
		}
	}
}
