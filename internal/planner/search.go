package planner

import (
	"math/rand/v2"
	"sync"
	"time"

	"tidewater/internal/ask"
	"tidewater/internal/clock"
	"tidewater/internal/manifest"
	"tidewater/internal/query"
	"tidewater/internal/roster"
	"tidewater/internal/wire"
)

// phase is how far a search has come. Phases that cannot pay are passed over.
type phase uint8

const (
	probing  phase = iota // keepers are proving words absent
	weighing              // a sample of nodes is telling the rarity of words
	asking                // the survivors are answering
	done
)

// target is a member that the local pass could not rule out.
type target struct {
	id      wire.NodeID
	archive string
	// manifest is the one version by which the member is judged throughout; it may be nil.
	manifest *manifest.Manifest
	records  int64             // by that version
	yield    float32           // guessed from it
	evidence manifest.Evidence // empty unless proofs may rule it out
	after    []ask.Write
	watched  bool // the request has a token for it
	silent   bool // it has no live beat
	confirms bool // it is counted in Search.confirmed

	asked    bool
	answered bool   // hits is its latest reply
	reason   Reason // why not, once it is given up
	pending  bool   // an ask is on its way
	rounds   int    // asks so far
	bodies   int    // asked for in the last of them
	hits     ask.Hits
}

// Search is one search in progress. One goroutine at a time may use it.
type Search struct {
	planner *Planner
	req     Request
	serial  uint64
	rand    *rand.Rand
	wake    func()
	inbox   []event // guarded by planner.mu

	start    clock.Instant
	deadline time.Duration
	lag      time.Duration // of the network, at the start
	phase    phase
	query    []byte // encoded
	calls    calls

	roster  *roster.Roster
	probe   *manifest.Probe
	targets []target
	// confirmed counts members that show no roster newer than ours.
	confirmed int
	disputed  bool // the roster may be one side of a fork
	// closed: the search names only known members, so newcomers cannot matter.
	closed bool
	// oldest is the age, at the start, of the oldest beat that the search relies on.
	oldest time.Duration

	report  report
	probes  probes
	weights weights
	wave    wave
	result  Result
	scratch *scratch
}

// scratch is the lists that a broad search would otherwise have to grow to a thousand items.
type scratch struct {
	targets []target
	calls   []call

	misses    manifest.Misses
	rest      []wire.NodeID
	manifests []*manifest.Manifest
	warmer    manifest.Warmer
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// Start begins a search. The caller then calls Step, at once and whenever wake
// is called, until it is done. wake must not block.
func (p *Planner) Start(now clock.Instant, req Request, wake func()) *Search {
	req.Deadline = min(req.Deadline, ask.MaxDeadline)
	req.Page.Limit = min(req.Page.Limit, query.MaxLimit)
	s := &Search{planner: p, req: req, wake: wake, start: now, deadline: now.Mono + req.Deadline}
	s.lag = p.Lag(now.Mono)
	p.register(s)
	s.scratch = scratches.Get().(*scratch)
	s.targets, s.calls.list = s.scratch.targets, s.scratch.calls
	s.probe = manifest.NewProbe(req.Query)
	s.probes.odds, s.probes.ends = make(odds, len(s.probe.Lengths())), now.Mono+req.Deadline*2/5
	s.query = req.Query.Append(nil)
	p.cfg.View.Read(s.eliminate)
	if !s.report.overloaded {
		s.probeRound(now.Mono)
	}
	return s
}

// Step moves the search on. It returns how long the caller may wait, if it is
// not woken, before the next step.
func (s *Search) Step(now clock.Instant) (wait time.Duration, finished bool) {
	if s.overdue(now) {
		return 0, true
	}
	s.takeEvents(now.Mono)
	s.expireCalls(now.Mono)
	var next time.Duration
	if s.phase == probing {
		next = s.stepProbing(now.Mono)
	}
	if s.phase == weighing {
		next = s.stepWeighing(now.Mono)
	}
	if s.phase == asking {
		next = s.stepAsking(now.Mono)
	}
	if s.phase == done {
		return 0, true
	}
	return max(min(next, s.calls.nextExpiry)-now.Mono, 0), false
}

// overdue reports whether it is too late to return records. An owner holds back
// a delete only until the deadline and the grace have passed.
func (s *Search) overdue(now clock.Instant) bool { return now.Mono > s.deadline+ask.Grace }

// Finish ends the search and returns its result. Called before the search is
// done, it gives up on whoever has not answered.
func (s *Search) Finish(now clock.Instant) Result {
	s.planner.forget(s)
	if s.overdue(now) {
		s.abandon()
	} else if s.phase != done {
		s.conclude()
	}
	result := s.account()
	clear(s.targets)
	clear(s.calls.list)
	s.scratch.targets, s.scratch.calls = s.targets[:0], s.calls.list[:0]
	scratches.Put(s.scratch)
	return result
}
