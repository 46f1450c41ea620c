package link

import (
	"errors"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// This file decides when a link is dialled through a relay, and when one that is relayed is dialled straight again.

// approach is one way to make a connection.
type approach uint8

const (
	straight approach = iota // to the address in the roster
	detour                   // by a circuit
)

// The plans of a dial: the approaches that it tries, in order.
var (
	onlyStraight  = []approach{straight}
	onlyDetour    = []approach{detour}
	straightFirst = []approach{straight, detour}
	detourFirst   = []approach{detour, straight}
)

// patientFailures is how many dials of an outage keep to the way that last worked, and to the homes. A
// dial that a router swallows takes ConnectTimeout, in which the link cannot try another.
const patientFailures = 5

var errNoAddr = errors.New("the peer has no address")

func (l *link) failuresLocked() int {
	if l.outage == nil {
		return 0
	}
	return l.outage.failures
}

func (l *link) planLocked() []approach {
	switch {
	case roster.IsNoAddr(l.addr), l.relayed.Load() && l.outboundOnly.Load() && l.failuresLocked() <= patientFailures:
		return onlyDetour
	case l.relayed.Load() && (l.outboundOnly.Load() || l.failuresLocked() <= patientFailures):
		return detourFirst
	}
	return straightFirst
}

// expectsDetourLocked reports whether either end is known to be out of the other's reach. Otherwise a peer that cannot be dialled is most likely down.
func (l *link) expectsDetourLocked() bool {
	return l.outboundOnly.Load() || roster.IsNoAddr(l.addr) || l.connections == 0 && l.core.reach.verdict() == OutboundOnly
}

// approachLocked begins the first approach that is left of the plan.
func (d *Dial) approachLocked() {
	l, m := d.link, d.link.core
	switch d.greeted = false; {
	case d.plan[0] == detour:
		relays := 1
		switch expected := l.expectsDetourLocked(); {
		case d.bypass, l.failuresLocked() > patientFailures, !expected && (l.relayed.Load() || l.failuresLocked() > 1 && d.swallowedLocked()):
			relays = allRelays
		case expected, l.connections == 0 && d.swallowedLocked():
			relays = maxHomes
		}
		d.stopLocked = func() {}
		m.call(call{to: l.id, service: LinkService, eager: l.relayed.Load() && l.expectsDetourLocked() && l.failuresLocked() == 1, done: d.called}, relays)
	case roster.IsNoAddr(l.addr):
		d.failSoonLocked(errNoAddr)
	default:
		d.connectLocked()
	}
}

// swallowedLocked reports whether the dial has had no answer at all, as from a router. A machine whose process is down refuses at once.
func (d *Dial) swallowedLocked() bool {
	return d.reached == 0 && d.link.core.now()-d.began >= ConnectTimeout/2
}

// noteFailureLocked follows the failure of an approach.
func (d *Dial) noteFailureLocked() {
	switch now := d.link.core.now(); {
	case d.plan[0] != straight || d.admission != admitted || d.reached != 0:
	case d.swallowedLocked():
		d.unanswered = !d.link.expectsDetourLocked()
	default:
		d.server.refused(now-d.left, now)
	}
	d.server.release(d)
}

// called takes the outcome of a detour's call.
func (d *Dial) called(c *Circuit, err error) {
	if err != nil {
		d.Failed(err)
		return
	}
	d.Connected()
	d.link.mu.Lock()
	defer d.link.mu.Unlock()
	if d.link.dial != d {
		c.Close()
		return
	}
	d.stopLocked = c.Close
	d.link.core.cfg.Host.Secure(c, d)
}

// nextApproachLocked follows the failure of one, and reports whether another has begun. A member that dies
// is dialled by all the others at once, so a detour that is unlikely to help is made late and seldom.
func (d *Dial) nextApproachLocked() bool {
	l, now := d.link, d.link.core.now()
	if len(d.plan) == 1 || d.greeted {
		return false
	}
	if d.plan[1] == detour && !l.expectsDetourLocked() && (l.connections > 0 || !d.swallowedLocked()) {
		if now < l.nextDetour || d.resolve == tentative && l.state() == wire.Cold {
			return false
		}
		l.nextDetour = now + l.core.random.within(l.core.longestIdleWait())
	}
	d.plan = d.plan[1:]
	d.approachLocked()
	return true
}

// stopStraighteningLocked follows the loss of a relayed connection. A straight dial that has had no answer would hold up the detour.
func (l *link) stopStraighteningLocked() {
	if d := l.dial; d != nil && d.reached == 0 {
		l.stopDialingLocked()
	}
}

// straightenLocked has a relayed link dialled straight after a while, unless the peer says that it cannot be. The wait grows with the connection's age.
func (l *link) straightenLocked(now time.Duration) {
	c, m := l.conn, l.core
	if c.straighten != nil {
		c.straighten.Stop()
	}
	if c.circuit == nil || c.peer.outboundOnly {
		return
	}
	wait := min(now-c.since+firstIdleWait, max(m.longestIdleWait(), ConnectTimeout))
	c.straighten = m.cfg.Host.AfterFunc(m.random.within(wait), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.conn == c && l.dial == nil {
			l.startLocked(&Dial{plan: onlyStraight})
		}
	})
}
