package link

import (
	"sync"
	"time"
)

// alarm is a timer that many can set. It never rings once its core is closed. Its lock comes after all others.
type alarm struct {
	core *Core
	ring func(now time.Duration)

	mu    sync.Mutex
	timer Timer         // nil until it is first set
	at    time.Duration // never while it is not set
}

func (m *Core) newAlarm(ring func(now time.Duration)) *alarm {
	a := &alarm{core: m, ring: ring, at: never}
	m.alarms = append(m.alarms, a)
	return a
}

// by has it ring no later than at.
func (a *alarm) by(now, at time.Duration) { a.between(now, -never, at) }

// between has it ring at latest, unless it is set for a time from earliest to then.
func (a *alarm) between(now, earliest, latest time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.at >= earliest && a.at <= latest || a.core.closed.Load() {
		return
	}
	if a.at = latest; a.timer == nil {
		a.timer = a.core.cfg.Host.AfterFunc(latest-now, a.fire)
	} else {
		a.timer.Reset(latest - now)
	}
}

func (a *alarm) fire() {
	if a.stop(); !a.core.closed.Load() {
		a.ring(a.core.now())
	}
}

func (a *alarm) stop() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.at != never {
		a.at = never
		a.timer.Stop()
	}
}
