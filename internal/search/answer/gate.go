package answer

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport/ask"
)

// maxWaiting bounds the asks that wait at a Gate.
const maxWaiting = 4096

// Gate holds back an ask while an entry that could change its answer is pending, since the archive's other machine may have
// shown that already. A waiting ask holds no worker and no snapshot. A Gate is safe for concurrent use.
type Gate struct {
	answerer *Answerer
	pending  func(clock.Instant) (seq uint64, err error)
	wake     func()

	mu      sync.Mutex
	waiting []waiting
}

type waiting struct {
	sender   wire.ReturnAddress
	body     []byte
	arrived  clock.Instant
	deadline time.Duration
	seq      uint64
}

// NewGate returns one in front of an Answerer. Pending returns an error if the machine may not read, and otherwise the last
// entry that a read must wait for. Wake asks for a call of Release, and must not block.
func NewGate(a *Answerer, pending func(clock.Instant) (seq uint64, err error), wake func()) *Gate {
	return &Gate{answerer: a, pending: pending, wake: wake}
}

// Receive is as for an Answerer.
func (g *Gate) Receive(now clock.Instant, sender wire.ReturnAddress, body []byte) error {
	a := g.answerer
	seq, refusal := g.pending(now)
	if refusal == nil && g.passed(seq) {
		return a.Receive(now, sender, body)
	}
	req, err := ask.ParseRequest(body)
	switch {
	case err != nil || req.Op != ask.OpSearch || refusal != nil && a.atHome(sender.Machine, &req) || refusal == nil && !g.touches(&req):
		return a.Receive(now, sender, body)
	case refusal != nil:
		reply := ask.Reply{ID: req.ID, Status: ask.Recovering}
		if a.cfg.Problem != nil {
			reply.Payload = []byte(a.cfg.Problem())
		}
		a.turnAway(now.Mono, sender, req.Purpose(), reply)
		return nil
	}
	w := waiting{sender, bytes.Clone(body), now, now.Mono + req.Budget, seq}
	g.mu.Lock()
	room := len(g.waiting) < maxWaiting
	if room {
		g.waiting = append(g.waiting, w)
	}
	g.mu.Unlock()
	if room {
		a.Stats.Parked.Add(1)
		g.wake()
	} else {
		g.refuse(now.Mono, &w)
	}
	return nil
}

// passed reports whether the entries up to seq are shown or dropped.
func (g *Gate) passed(seq uint64) bool {
	s := g.answerer.cfg.Store
	return seq == 0 || s.Seq() >= seq || s.Seq() >= s.Last()
}

func (g *Gate) touches(req *ask.Request) bool {
	search, err := ask.ParseSearch(req.Payload)
	if err != nil || search.Since != nil { // any write is a change
		return err == nil
	}
	q, err := g.answerer.queries.Decode(search.Query)
	return err == nil && g.answerer.cfg.Store.Touches(q)
}

func (g *Gate) refuse(now time.Duration, w *waiting) {
	req, _ := ask.ParseRequest(w.body)
	g.answerer.Stats.Shed.Add(1)
	g.answerer.turnAway(now, w.sender, req.Purpose(), ask.Reply{ID: req.ID, Status: ask.Busy})
}

// Release lets through the asks that need wait no longer, and refuses those whose deadline has come. It returns how long until
// the next deadline, if any ask still waits. It must be called whenever entries have been shown or dropped.
func (g *Gate) Release(now time.Duration) (wait time.Duration, pending bool) {
	var due []waiting
	g.mu.Lock()
	g.waiting = slices.DeleteFunc(g.waiting, func(w waiting) bool {
		if left := w.deadline - now; left > 0 && !g.passed(w.seq) {
			if !pending || left < wait {
				wait, pending = left, true
			}
			return false
		}
		due = append(due, w)
		return true
	})
	g.mu.Unlock()
	for i := range due {
		if w := &due[i]; now >= w.deadline {
			g.refuse(now, w)
		} else {
			_ = g.answerer.Receive(w.arrived, w.sender, w.body) // it has been parsed before
		}
	}
	return wait, pending
}
