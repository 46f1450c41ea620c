// Package answer is the owner's side of a search. It queues asks fairly, answers
// them from the node's store, and tracks which records searches still hold.
package answer

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/ask"
	"tidewater/internal/clock"
	"tidewater/internal/manifest"
	"tidewater/internal/query"
	"tidewater/internal/store"
	"tidewater/internal/wire"
)

// Config is what an Answerer works with.
type Config struct {
	Store  *store.Store
	Layers manifest.Layers
	Net    wire.Net
	Clock  clock.Clock
	// Lag returns how long messages have lately waited for this process to read them.
	Lag func() time.Duration
	// Current reports whether the store is known to hold every acknowledged
	// write, and the given ones in particular.
	Current func([]ask.Write) bool
	// Roster returns the highest roster number stored.
	Roster func() uint64
	// Workers is how many goroutines call Serve.
	Workers int
	// Wake says that Serve has work. It must not block.
	Wake func()
	// Failed is told of an ask that the store could not answer.
	Failed func(error)
}

// Stats counts asks by outcome.
type Stats struct {
	Answered, Cached, Shed, Unsupported, Failed atomic.Uint64
}

// Answerer answers other nodes' asks. It is safe for concurrent use.
type Answerer struct {
	Stats Stats

	cfg      Config
	queries  query.Decoder
	handouts handouts
	cache    cache
	scratch  sync.Pool
	trust    trust
	help     help

	mu    sync.Mutex
	queue queue
}

// New returns an Answerer for a store that has just been opened.
func New(cfg Config) *Answerer {
	a := &Answerer{cfg: cfg, queue: queue{workers: cfg.Workers, flows: map[flowKey]*flow{}}}
	a.scratch.New = func() any {
		s := new(scratch)
		if cfg.Workers > 1 {
			s.result.Share = a.share
		}
		return s
	}
	return a
}

// Inherit says that an earlier process may have handed out records until now.
func (a *Answerer) Inherit(now clock.Instant) {
	a.handouts.mu.Lock()
	defer a.handouts.mu.Unlock()
	a.handouts.inherited = now.Mono + longestHold
}

// Receive queues an ask, or turns it away at once.
func (a *Answerer) Receive(now clock.Instant, from wire.NodeID, body []byte) error {
	req, err := ask.ParseRequest(body)
	if errors.Is(err, wire.ErrUnsupported) {
		a.Stats.Unsupported.Add(1)
		a.turnAway(from, ask.Reply{ID: req.ID, Status: ask.Unsupported})
		return nil
	}
	if err != nil {
		return fmt.Errorf("ask: %w", err)
	}
	req.Payload = bytes.Clone(req.Payload)
	j := job{Request: req, from: from, arrived: now.Mono, deadline: now.Mono + req.Budget}
	a.mu.Lock()
	queued := a.queue.push(j)
	a.mu.Unlock()
	if queued {
		a.cfg.Wake()
		return nil
	}
	a.Stats.Shed.Add(1)
	a.turnAway(from, ask.Reply{ID: j.ID, Status: ask.Busy, Load: 255})
	return nil
}

func (a *Answerer) turnAway(from wire.NodeID, reply ask.Reply) {
	reply.Lag, reply.Roster = ask.Millis(a.cfg.Lag()), a.cfg.Roster()
	a.cfg.Net.Send(from, wire.Answer, reply.Append(nil))
}

// Serve answers the next ask, if there is one, and reports whether more wait.
func (a *Answerer) Serve() (more bool) {
	a.mu.Lock()
	j, ok := a.queue.pop()
	a.mu.Unlock()
	if !ok {
		return a.lendAHand()
	}
	s := a.scratch.Get().(*scratch)
	start := a.cfg.Clock().Mono
	reply := ask.Reply{ID: j.ID, Load: ask.Millis(start - j.arrived), Lag: ask.Millis(a.cfg.Lag())}
	reply.Status, reply.Payload = a.answer(&j, start, s)
	reply.Roster = a.cfg.Roster()
	s.frame = reply.Append(s.frame[:0])
	a.cfg.Net.Send(j.from, wire.Answer, s.frame)
	if cap(s.frame) <= maxScratch {
		a.scratch.Put(s)
	}

	took := a.cfg.Clock().Mono - start
	a.mu.Lock()
	defer a.mu.Unlock()
	a.queue.charge(&j, took)
	if a.queue.asks == 0 {
		clear(a.queue.flows)
	}
	return a.queue.asks > 0
}

// Load estimates how long a new ask would wait.
func (a *Answerer) Load() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.queue.wait(a.queue.asks)
}

func (a *Answerer) answer(j *job, now time.Duration, s *scratch) (ask.Status, []byte) {
	var payload []byte
	var err error
	switch {
	case now >= j.deadline:
		err = store.ErrStopped
	case j.Op == ask.OpProve:
		// A proof is checked against what its owner signed, so even a recovering keeper may give one.
		s.payload, err = manifest.Prove(s.payload[:0], j.Payload, a.cfg.Layers)
		payload = s.payload
	case !a.cfg.Current(j.After):
		return ask.Recovering, nil
	case j.Op == ask.OpSearch:
		payload, err = a.search(j, now, s)
	case j.Op == ask.OpStats:
		payload, err = a.wordStats(j)
	default:
		err = wire.ErrMalformed
	}
	switch {
	case err == nil:
		a.Stats.Answered.Add(1)
		return ask.OK, payload
	case errors.Is(err, store.ErrStopped):
		a.Stats.Shed.Add(1)
		return ask.Busy, nil
	case errors.Is(err, wire.ErrUnsupported):
		a.Stats.Unsupported.Add(1)
		return ask.Unsupported, nil
	}
	a.Stats.Failed.Add(1)
	a.cfg.Failed(fmt.Errorf("answering member %d: %w", j.from, err))
	return ask.Failed, nil
}
