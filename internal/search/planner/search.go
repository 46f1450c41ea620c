package planner

import (
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/model/bucket"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner/pacing"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

// Search is one search in progress. Planner.Start eliminates members and sets up the screener. Step runs the current
// stage, and begins the next when that is done; no stage runs twice. Finish must be called exactly once, at any point,
// and the Search must not be used afterwards. One goroutine at a time may use it.
type Search struct {
	planner *Planner
	job     job
	pruner  *manifest.Pruner
	plan    plan
	calls   calls
	scratch *scratch
	due     time.Duration // when the next step is, unless the search is woken

	stage      stage // nil once the search is done
	eliminator eliminator
	handover   *handover // nil unless the search was handed over
	screener   screener
	queue      *queue // this field and those below are nil until the search reaches their stage
	weigher    *weigher
	collector  collector
}

// scratch holds the lists that have an item for each member. They are pooled, so that a broad search need not allocate
// them.
type scratch struct {
	targets   []target
	ledger    ledger
	tray      tray
	encoded   []byte
	prospects []prospect
	sieve     sieve
	prober    prober
}

// emptied returns a list's memory, cleared so that it keeps nothing alive.
func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// Start begins a search. The caller then calls Step, at once and whenever wake
// is called, until it is done. wake must not block.
func (p *Planner) Start(now clock.Instant, req Request, wake func()) *Search {
	req.Deadline = min(req.Deadline, ask.MaxDeadline)
	req.Page.Limit = min(req.Page.Limit, query.MaxLimit)
	req.Page.Count = req.Page.Count || req.Since != nil // as in a count, only a proof that rules out is of use
	today := record.Time(now.Wall)
	if p.cfg.Today != nil {
		today = max(today, p.cfg.Today())
	}
	s := &Search{planner: p, pruner: manifest.NewPruner(req.Query, req.Page).For(req.Reader(), today), scratch: scratches.Get().(*scratch), due: never}
	s.job = job{
		Request: req, encoded: req.Query.AppendPacked(s.scratch.encoded), start: now, deadline: now.Mono + req.Deadline, ends: now.Mono + req.Deadline, lag: p.cfg.Lag(),
		self: p.cfg.Self.Member(), net: &s.calls, shape: shapeOf(&req), prober: &s.scratch.prober,
		ownLag: p.cfg.Lag, clock: p.cfg.Clock, within: p.cfg.Within, stats: &p.Stats, turns: &p.turns, wake: wake,
	}
	if req.Typed != nil { // a sample is no partial answer
		s.job.stats = new(Stats)
	}
	s.job.prices = pacing.Prices{Line: p.cfg.Net.Path(p.cfg.Self), QueryBytes: len(s.job.encoded), Placed: req.Query.Has(query.Intersects, query.Within)}
	s.job.ofThePast = s.job.shape.Worded && !s.job.prices.Placed && s.pruner.Ends()
	s.calls = calls{job: &s.job, cfg: &p.cfg, peers: &p.peers, credit: &p.credit, plan: &s.plan, inbox: &inbox{wake: wake, memory: req.Memory, tray: s.scratch.tray}, ledger: &s.scratch.ledger, nextExpiry: never}
	s.calls.serial, s.job.rand = p.register(now.Mono, s.calls.inbox, req.Linger)
	if req.Linger {
		s.calls.released = p.unreleased.released()
	}
	p.cfg.Admission.SearchWaited(now.Mono, s.job.lag, req.Waited)
	s.plan.targets = s.scratch.targets

	var groups *groups
	p.cfg.View.Read(func(state *view.State) {
		s.job.roster, groups = state.Roster, p.groupsOf(state)
		if req.Since != nil {
			s.job.Since = req.Since.Under(state.Roster)
		}
		s.job.ticket = ticket{control: p.cfg.Admission, chance: admission.NewTicket(len(state.Roster.Members), s.job.rand.Float64())}
		if s.job.habit = p.habitAt(now.Mono, s.job.prices.Line); s.job.habit.borne {
			s.job.lag = 0
		}
		if req.Favoured || s.job.habit.halts {
			s.job.ticket.chance = admission.Lucky()
		}
		e := &s.eliminator
		*e = eliminator{job: &s.job, cfg: &p.cfg, state: state, pruner: s.pruner, sieve: &s.scratch.sieve, plan: &s.plan}
		s.job.prober.begin(&s.job, s.pruner, groups, p.cfg.Layers)
		s.job.prober.own = e.run(groups.ids)
		s.calls.timekeeper.begin(&s.calls, state)
	})
	needsDate := !s.calls.timekeeper.proved() // and so a reply, even with no target
	if s.plan.refused = s.plan.refused || !s.job.admit(len(s.plan.targets)) || needsDate && s.job.tooLate(); s.plan.refused {
		s.calls.timekeeper = timekeeper{} // a refusal must cost no message, and wait for none
	}
	s.screener = newScreener(&s.job, &s.plan)
	if req.Since == nil && req.Typed == nil { // a deputy is sent neither
		s.handover = s.handOver(now.Mono)
	}
	if s.handover != nil {
		s.stage = s.handover
	} else {
		s.stage = s.screening(now.Mono)
	}
	return s
}

// screening returns the screener, or the weigher that runs it.
func (s *Search) screening(now time.Duration) stage {
	j := &s.job
	if j.Page.Order != query.Relevance || len(j.Page.Weights.IDF) > 0 || len(j.Query.ScoredWords()) == 0 ||
		s.plan.refused || len(s.plan.targets) == 0 || j.mostAsks() == 0 || now >= j.deadline {
		return &s.screener
	}
	var members []target
	s.planner.cfg.View.Read(func(state *view.State) { members = s.eliminator.weighed(state, j.prober.groups.ids) })
	s.weigher = newWeigher(now, &s.screener, &s.plan, members)
	s.calls.stage, s.calls.tallier = s.weigher, &s.weigher.tallier
	return s.weigher
}

// Step hands new replies to the current stage, and does the work that is due. It returns how long the caller may wait,
// if it is not woken, before the next step.
func (s *Search) Step(now clock.Instant) (wait time.Duration, finished bool) {
	s.planner.cfg.Admission.TurnWaited(now.Mono, now.Mono-s.due)
	defer func() { s.due = max(now.Mono+wait, s.job.clock().Mono) }()
	if s.overdue(now) || s.stage == nil && s.calls.timekeeper.proved() {
		return 0, true
	}
	if !s.plan.refused && s.job.outbid(now.Mono) {
		s.plan.refused = true
		return 0, true
	}
	if s.job.readsFirst(now.Mono, now.Mono-s.due) {
		return readTime, false
	}
	if s.calls.deliver(now.Mono); s.handover != nil && s.handover.result != nil {
		s.planner.deputyRests.Store(0)
		return 0, true
	}
	for s.job.prober.hedge(now.Mono); s.stage != nil; s.stage = s.nextStage(now.Mono) {
		if next, done := s.stage.step(now.Mono); !done {
			dateAt, _ := s.calls.timekeeper.step(now.Mono, false)
			next = min(next, s.job.prober.nextHedge(), dateAt)
			return max(min(next, s.calls.nextExpiry, s.job.nextLook(now.Mono))-now.Mono, 0), false
		}
	}
	if next, done := s.calls.timekeeper.step(now.Mono, true); !done {
		return max(min(next, s.calls.nextExpiry)-now.Mono, 0), false
	}
	return 0, true
}

// nextStage begins the stage after the one that is done, and returns nil after the last.
func (s *Search) nextStage(now time.Duration) stage {
	s.calls.forget()
	if h, failed := s.stage.(*handover); failed {
		if !s.plan.refused || h.failure != coverage.Busy { // a busy deputy refuses only some, and this search has lost nothing by it
			s.planner.deputyRests.Store(int64(now + deputyRest))
		}
		return s.screening(now)
	}
	if s.collector != nil {
		return nil
	}
	if s.weigher != nil {
		s.weigher.conclude()
	}
	if s.job.Since != nil {
		s.job.prober.stop()
	}
	s.queue = newQueue(&s.job, &s.plan, s.scratch.prospects, manifestBound)
	s.scratch.prospects = s.queue.waiting
	s.queue.admit(now)
	switch {
	case s.job.Since != nil:
		s.collector = newFollower(now, &s.job, s.queue)
	case s.job.Typed != nil:
		s.collector = newSuggester(now, &s.job, s.queue)
	case s.job.Aggregate:
		s.collector = newCounter(now, &s.job, s.queue)
	default:
		s.collector = newAsker(now, &s.job, s.queue)
	}
	s.calls.stage = s.collector
	return s.collector
}

// overdue reports whether it is too late to return records. An owner holds back
// a delete only until the deadline and the grace have passed.
func (s *Search) overdue(now clock.Instant) bool { return now.Mono > s.job.deadline+ask.Grace }

// Finish ends the search and returns its result. Called before the search is
// done, it gives up on whoever has not answered.
func (s *Search) Finish(now clock.Instant) Result {
	s.planner.forget(s.calls.serial)
	var release func()
	if s.job.Linger {
		release = s.planner.releaser(now.Mono, &s.calls)
	}
	s.calls.cancel(now.Mono)
	s.scratch.tray = s.calls.inbox.close()
	o := outcome{probes: s.job.prober.sent}
	if s.job.Since != nil {
		o.changes = firstChanges(&s.job, &s.plan)
	}
	if s.collector != nil {
		s.collector.conclude(now.Mono, &o, s.overdue(now))
	} else if s.job.Aggregate {
		o.counts.Tables = make([]bucket.Table, len(s.job.Page.Groupings))
	}
	if s.weigher != nil {
		o.probes += s.weigher.requests()
	}
	o.probes += s.plan.dropRuledOut() // coverage counts only the asks to the eligible
	o.overloaded = o.overloaded || s.plan.refused
	if !s.calls.timekeeper.proved() && !s.plan.refused {
		s.eliminator.retract()
	}
	if o.changes != nil {
		o.changes.pass(&s.plan)
	}
	var result Result
	if s.handover != nil && s.handover.result != nil {
		result = s.handover.conclude(s.overdue(now))
	} else {
		result = account(&s.job, &s.plan, &o, func(m *manifest.Manifest) bool { return s.pruner.Judge(m, s.planner.cfg.Layers).RuledOut() })
	}
	result.Release, result.lackedRoom = release, o.overloaded || o.oversize
	if s.job.Explain {
		result.Coverage.Requests = append(s.calls.explain(now.Mono), result.Coverage.Requests...)
	}

	s.job.prober.end()
	s.calls.empty()
	s.scratch.targets, s.scratch.prospects, s.scratch.encoded = emptied(s.plan.targets), emptied(s.scratch.prospects), s.job.encoded[:0]
	scratches.Put(s.scratch)
	return result
}
