package link

import (
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/wire"
)

// Dials to one server take turns, so that they slow down as its network does. Only one for which a message waits goes beside another,
// and only while the server answers promptly.

var errJammed = errors.New("the peer's host does not answer in time")

// serverDials is guarded by server.mu.
type serverDials struct{ running, waiting []*Dial }

// admission is what becomes of a dial that wants to connect.
type admission uint8

const (
	admitted admission = iota
	queued
	turnedAway
)

// connectLocked begins a straight approach, or has it wait for its turn.
func (d *Dial) connectLocked() {
	l, m := d.link, d.link.core
	if d.server == nil && !l.outboundOnly.Load() {
		d.server = l.server.Load()
	}
	now := m.now()
	if d.admission == queued {
		m.warmer.recent.postpone(d, now)
	}
	switch d.admission = d.server.admit(d, l.backlog != nil, now); d.admission {
	case admitted:
		m.dials.Add(1)
		d.left, d.stopLocked = now, m.cfg.Host.Dial(l.addr, d)
	case queued:
		d.stopLocked = func() {}
	case turnedAway:
		if l.backlog == nil {
			d.plan = onlyStraight
		}
		d.failSoonLocked(errJammed)
	}
}

func (s *server) admit(d *Dial, needed bool, now time.Duration) admission {
	if s == nil || d.errand != nil {
		return admitted
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.dials.remove(d); {
	case s.is(jammed):
		return turnedAway
	case len(s.dials.running) > 0 && (!needed || s.misses > 0):
		s.dials.waiting = slices.Insert(s.dials.waiting, len(s.dials.waiting)*int(bit(!needed)), d)
		return queued
	}
	s.dials.running = append(s.dials.running, d)
	s.doubtLocked(now, now)
	return admitted
}

func (q *serverDials) remove(d *Dial) {
	same := func(other *Dial) bool { return other == d }
	q.running, q.waiting = slices.DeleteFunc(q.running, same), slices.DeleteFunc(q.waiting, same)
}

// release ends a dial's turn, or its wait for one.
func (s *server) release(d *Dial) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dials.remove(d); len(s.dials.running) == 0 && len(s.dials.waiting) > 0 {
		s.core.cfg.Host.AfterFunc(0, s.dials.waiting[0].takeTurn)
	}
}

func (d *Dial) takeTurn() {
	d.link.mu.Lock()
	defer d.link.mu.Unlock()
	if d.link.dial == d && d.admission == queued {
		d.connectLocked()
	}
}

// refused takes the time in which a dial failed without connecting. The error may be this machine's own, so that is no round trip.
func (s *server) refused(took, now time.Duration) {
	if s != nil {
		s.mu.Lock()
		took = max(took, s.least)
		s.mu.Unlock()
		s.heard(took, now, byStream)
	}
}

func (l *link) awaitsTurn() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.dial != nil && l.dial.admission == queued && l.state() == wire.Cold
}

// seekWayRound follows a test dial. A server that has long answered nothing, and yet takes a call through a relay in passable time,
// is not jammed but cut from this machine. Its streams are not written, so they would not break for minutes.
func (s *server) seekWayRound(to *link) {
	if !s.isMute() {
		return
	}
	s.core.Call(to.id, LinkService, func(c *Circuit, err error) {
		if err != nil {
			return
		}
		if c.Close(); c.RoundTrip() < assumedTrip+passableWithin && s.isMute() {
			for _, l := range s.links {
				l.bypass()
			}
		}
	})
}

func (s *server) isMute() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.is(jammed) && s.core.now()-s.lastAt >= AckTimeout
}

// bypass moves a link to a relay, unless it is on its way there.
func (l *link) bypass() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reachable.Load() {
		l.conn.breakLocked(errJammed)
	}
	if !l.retired && l.conn == nil && l.dial == nil {
		l.startLocked(&Dial{plan: onlyDetour, bypass: true})
	}
}
