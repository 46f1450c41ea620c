package simulation

import (
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/query"
	"tidewater/internal/node/core"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/cost"
	"tidewater/internal/testing/lockstep"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/mixquery"
	"tidewater/internal/transport/ask"
)

// A client is on another machine of its node's site, so its requests and their replies take no time and no part of the line.

// request is the times of a search or a write.
type request struct {
	sent, ended time.Duration // ended is zero until there is a reply
}

// search is one that a client has sent.
type search struct {
	request
	planner int // the number of its machine
	query   *mix.Query
	result  planner.Result
	line    wire.Path // of its planner, as it began
}

func (m *machine) search(s *search) {
	q, err := mixquery.Translate(s.query)
	if m.fail(err); err != nil {
		return
	}
	s.line = m.sockets.Links.Path(m.member.Machine)
	waited := m.Now() - s.sent
	req := planner.Request{
		Query: q, Page: query.Page{Limit: s.query.PageSize(), Count: s.query.Count}, MaxFanout: -1, MinCoverage: 1,
		Deadline: max(ask.DefaultDeadline-waited, 0), Waited: waited, Explain: true, Linger: true,
	}
	var running *planner.Search
	steps := &stepper{machine: m, step: func() (time.Duration, bool) {
		wait, done := running.Step(m.clock())
		if !done {
			return wait, false
		}
		if s.result, s.ended = running.Finish(m.clock()), m.Now(); s.result.Refusal == "" {
			m.spend(cost.Page)
		}
		if s.result.Release != nil {
			s.result.Release()
			s.result.Release = nil
		}
		return 0, true
	}}
	m.spend(cost.Request)
	running = m.member.Planner.Start(m.clock(), req, steps.wake)
	steps.Fire()
}

// write is one that a client has sent.
type write struct {
	request
	mix.Write
	err error
}

func (m *machine) write(w *write) {
	c, ops := m.alliance.corpus, make([]store.Op, len(w.Versions))
	var made corpus.Record
	for i, v := range w.Versions {
		if ops[i].ID = c.Members[v.Archive].ID(v.Index); w.Delete {
			ops[i].Kind, ops[i].MayBeAbsent = store.Delete, true
			continue
		}
		var err error
		if ops[i].Record, err = abridged.Record(c.Corpus, &made, v); err != nil {
			m.fail(err)
			return
		}
	}
	var running *core.Write
	steps := &stepper{machine: m, step: func() (wait time.Duration, done bool) {
		for wait == 0 && running.State() != core.Ended {
			wait = running.Step()
		}
		if running.State() != core.Ended {
			return wait, false
		}
		_, w.err = running.Outcome()
		w.ended = m.Now()
		return 0, true
	}}
	m.spend(cost.Request + cost.Record*time.Duration(len(ops)))
	running = m.member.NewWrite(ops, 0, steps.wake)
	steps.Fire()
}

// stepper stands for the goroutine of a request. It takes a step whenever one is due or it is woken, until one says that it is done.
type stepper struct {
	machine *machine
	step    func() (wait time.Duration, done bool) // nil once it is done
	due     time.Duration                          // when the timer that was set last fires
	woken   bool
}

func (s *stepper) wake() {
	if !s.woken {
		s.woken = true
		s.machine.At(0, s)
	}
}

func (s *stepper) Fire() {
	if s.woken = false; s.step == nil {
		return
	}
	s.machine.spend(cost.Task)
	wait, done := s.step()
	if at := s.machine.Now() + max(wait, time.Microsecond); done {
		s.step = nil
	} else if at != s.due {
		s.due = at
		s.machine.At(at, lockstep.Func(func() {
			if s.due == at {
				s.Fire()
			}
		}))
	}
}
