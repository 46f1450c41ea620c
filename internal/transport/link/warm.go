package link

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
)

// The warmer connects to every member ahead of need. Its pause between dials
// grows with congestion, the time that handshakes take beyond their round trips.
// An idle machine then warms 1,000 links in seconds, while processes that share
// one slow down until queueing for its CPUs is short. The pause is
// congestion²/warmScale, but at most warmFactor times congestion, so that
// warming goes on while other work keeps the machine busy.
const (
	warmScale         = 3 * time.Millisecond
	warmFactor        = 3
	assumedCongestion = 8 * time.Millisecond // until measured
	maxCongestion     = 500 * time.Millisecond
	// With this many recent dials under way the warmer waits, leaving the host to those that carry a message.
	maxWarmDials = 16
	// WorkingTime is the longest that a handshake counts as working. One that outlasts it is waiting for its peer.
	WorkingTime = 250 * time.Millisecond
	// restTime is the wait before another pass over links that are still cold.
	restTime = time.Second
	// introduceWithin bounds the wait for Introduced, since a large cold mesh warms slowly.
	introduceWithin = 3 * time.Second
	// A first ask takes three more round trips for its connection, and a search asks in several stages. From distantTrip on that
	// misses the usual deadline, so the wait is then up to introduceFarWithin.
	distantTrip        = 50 * time.Millisecond
	introduceFarWithin = 5 * time.Minute

	never = time.Duration(math.MaxInt64)
)

// phase is what the warmer is doing. Each roster takes it from firstPass back to idle.
type phase uint8

const (
	stopped   phase = iota // before Start, and after Close
	idle                   // no link is cold
	firstPass              // a member that misses it may just be starting, and is not yet called down
	settling               // it lets that pass's dials finish, but for those that a paused peer holds up
	resting                // some links are still cold
	laterPass
)

type warmer struct {
	core *Core
	// congestion is how much longer than the network alone recent dials took.
	congestion  atomic.Int64
	lastReached atomic.Int64 // when a dial last connected
	started     atomic.Int64
	introduced  atomic.Bool
	recent      recentDials

	mu        sync.Mutex
	phase     phase
	timer     Timer   // runs unless the phase is stopped or idle
	newRoster bool    // one has come since the last first pass began
	left      []*link // to be dialled in this pass
	settleBy  time.Duration
}

func (w *warmer) init(m *Core) {
	w.core = m
	w.congestion.Store(int64(assumedCongestion))
	w.lastReached.Store(int64(-never / 2))
	w.started.Store(int64(never))
}

func (w *warmer) start() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.core.closed.Load() {
		w.started.Store(int64(w.core.now()))
		w.phase, w.timer = idle, w.core.cfg.Host.AfterFunc(0, w.run)
	}
}

func (w *warmer) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.phase != stopped {
		w.phase = stopped
		w.timer.Stop()
	}
}

func (w *warmer) rosterChanged() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.newRoster = true; w.phase == idle {
		w.timer.Reset(0)
	}
}

func (w *warmer) run() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if wait := w.stepLocked(); wait != never {
		w.timer.Reset(wait)
	}
}

// stepLocked does what is due, and returns the wait before the next step.
func (w *warmer) stepLocked() time.Duration {
	switch w.phase {
	case idle:
		if w.newRoster {
			w.newRoster = false
			return w.beginLocked(firstPass)
		}
	case firstPass:
		if wait, more := w.dialNextLocked(tentative); more {
			return wait
		}
		w.phase, w.settleBy = settling, w.core.now()+WorkingTime
		return 0
	case settling:
		if w.core.now() < w.settleBy && w.core.anyLink((*link).dialing) || w.core.anyLink((*link).awaitsTurn) {
			return WorkingTime / 25
		}
		w.introduced.Store(true)
		return w.endPassLocked()
	case resting:
		return w.beginLocked(laterPass)
	case laterPass:
		if wait, more := w.dialNextLocked(firm); more {
			return wait
		}
		return w.endPassLocked()
	}
	return never
}

// beginLocked begins a pass, which dials each cold link once. Its order is random, so that few dials cross.
func (w *warmer) beginLocked(pass phase) (wait time.Duration) {
	w.phase, w.left = pass, w.core.linksThat((*link).cold)
	w.core.random.shuffle(w.left)
	return 0
}

func (w *warmer) dialNextLocked(r resolve) (wait time.Duration, more bool) {
	for len(w.left) > 0 {
		l := w.left[0]
		if l.cold() && w.recent.count(w.core.now()) >= maxWarmDials {
			return WorkingTime / 10, true
		}
		if w.left = w.left[1:]; l.dialIfCold(r) {
			return w.pause(), true
		}
	}
	w.left = nil
	return 0, false
}

func (w *warmer) endPassLocked() (wait time.Duration) {
	if w.core.anyLink((*link).cold) {
		w.phase = resting
		return restTime
	}
	w.phase = idle
	return 0
}

func (w *warmer) noteHandshake(took, roundTrip time.Duration) {
	sample := min(max(took-2*roundTrip, 0), maxCongestion)
	w.congestion.Store((3*w.congestion.Load() + int64(sample)) / 4)
}

func (w *warmer) pause() time.Duration {
	congestion := time.Duration(w.congestion.Load())
	return min(congestion*congestion/warmScale, warmFactor*congestion)
}

// pausing reports whether the last dial to reach a peer did so less than a pause ago.
func (w *warmer) pausing() bool { return w.core.now()-time.Duration(w.lastReached.Load()) < w.pause() }

// Introduced reports whether this process has had its chance to connect to every
// member. Until then, some may take it to be down still, and not wait for its answers, and searches
// between it and distant members may time out. Once it is true it stays so.
func (m *Core) Introduced() bool {
	w := &m.warmer
	if !w.introduced.Load() {
		waited := m.now() - time.Duration(w.started.Load())
		w.introduced.CompareAndSwap(false, waited >= introduceFarWithin || waited >= introduceWithin && !m.anyLink((*link).distant))
	}
	return w.introduced.Load()
}

func (m *Core) anyLink(is func(*link) bool) bool {
	return slices.ContainsFunc(m.table.Load().links, func(l *link) bool { return l != nil && is(l) })
}

// cold reports whether the warmer has yet to connect a link. One between two mirrors waits for its first message.
func (l *link) cold() bool {
	return l.state() == wire.Cold && (l.id.IsFirst() || l.core.self.IsFirst())
}

func (l *link) distant() bool { return l.roundTrip() >= distantTrip }

func (l *link) dialing() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.dial != nil
}

func (l *link) dialIfCold(r resolve) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.cold() && l.dialLocked(r)
}

// recentDials holds the dials under way that began within WorkingTime, oldest first.
type recentDials struct {
	mu    sync.Mutex
	dials []*Dial
}

func (r *recentDials) add(d *Dial) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dials = append(r.dials, d)
}

func (r *recentDials) remove(d *Dial) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.Index(r.dials, d); i >= 0 {
		r.dials = slices.Delete(r.dials, i, i+1)
	}
}

// postpone changes when a dial began, which count reads without the link's lock. The caller holds that.
func (r *recentDials) postpone(d *Dial, began time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d.began = began
}

func (r *recentDials) count(now time.Duration) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dials = slices.DeleteFunc(r.dials, func(d *Dial) bool { return now-d.began >= WorkingTime })
	return len(r.dials)
}
