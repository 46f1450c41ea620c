package planner

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

func TestARefusalForOverloadSendsNothingAndJudgesNoSilentMember(t *testing.T) {
	w := newWorld(t, 20, 1)
	for m := range w.owners[:10] {
		w.add(m, "r", m, "dune")
	}
	w.publish()
	req := w.request("dune", 5)
	req.Explain, req.MinCoverage = false, 1
	for _, age := range []time.Duration{time.Second, time.Minute} {
		w.now = w.now.Add(age)
		w.priced(7)
		s := w.start(req)
		if _, done := s.Step(w.now); !done || len(w.mail) > 0 {
			t.Fatalf("done at once: %t, with %d messages", done, len(w.mail))
		}
		c := s.Finish(w.now).Coverage
		if c.Status != coverage.Refused || c.Missing[len(c.Missing)-1].Stale {
			t.Errorf("after %v: %+v", age, c)
		}
	}
}

// lateWord has two members say that they are behind, in replies for which no search waits.
func (w *world) lateWord() {
	reply := ask.Reply{Status: ask.Busy, Report: admission.Report{Lag: time.Second}}
	for m := range wire.NodeID(2) {
		must(w.t, w.planner.Receive(w.now, (2+m).FirstMachine(), reply.Append(nil)))
	}
}

func TestWritesPayForMembersWhoseRepliesAreAllLate(t *testing.T) {
	w, admitted := newWorld(t, 4, 1), 0
	w.lateWord()
	for range 10 {
		admitted += one(w.planner.cfg.Admission.Try(w.now.Mono, admission.NewWrite(w.now.Mono, 400, 0.5)) == admission.Admitted)
	}
	if admitted != 1 {
		t.Errorf("%d writes were admitted at once", admitted)
	}
}

func TestASwampedMemberIsLeftToCatchUp(t *testing.T) {
	w := newWorld(t, 4, 1)
	w.owners[1].delay = time.Minute
	req := w.request("dune", 5)
	req.Archives.Only = []string{"a0001"}
	asks := func(when string, deadline time.Duration, want int) {
		t.Helper()
		req.Deadline = deadline
		if r, _ := w.search(req); len(w.mail) != want || len(r.Coverage.Missing) != 1 {
			t.Errorf("%s: %d asks, and %+v", when, len(w.mail), r.Coverage)
		}
	}
	w.lateWord()
	asks("at first", ask.DefaultDeadline, 1)
	asks("after one ask, which may have been lost", ask.DefaultDeadline, 1)
	asks("after two", ask.DefaultDeadline, 0)
	asks("with a raised deadline", time.Second, 1)
	w.now = w.now.Add(restTime)
	w.lateWord()
	asks("after its rest", ask.DefaultDeadline, 1)
	w.now = w.now.Add(time.Minute)
	for range 2 {
		asks("with no overload", ask.DefaultDeadline, 1)
	}
}
