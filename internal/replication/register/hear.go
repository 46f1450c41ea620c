package register

import (
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
)

// maxInbox bounds the messages that wait for the disk. Whatever is dropped is sent again.
const maxInbox = 4096

// HearWitness takes a witness's Report. SameRoster says that this machine has the witness's roster, or a later one.
// It returns when the request was made, if this process made it.
func (m *Machine) HearWitness(from Key, r *Message, sameRoster bool) (asked clock.Instant, ok bool) {
	m.update(func(now clock.Instant) {
		p := m.witness(from)
		if p == nil || m.mandate.IsMember == nil || r.Nonce != m.cfg.Process || r.Sent > m.sent || r.has(Bare) != (m.state == Serving) {
			return
		}
		if r.has(Bare) {
			if p.process != 0 && r.Epoch == m.reign.epoch {
				m.hear(now, p, r)
			}
			return
		}
		if r.Epoch < m.spent() || m.predatesReset(r.Tail) {
			r.Position, r.Tail = Position{}, nil
		}
		a, t := &m.cfg.Archive, r.Tail
		news := t != nil && m.own().older(t.Position) && (t.Epoch > m.epoch || !m.hearsLeader(now))
		if news && (m.best.older(t.Position) || len(r.Entries) > 0) && a.madeTail(t) {
			m.hearTail(r, true)
		}
		if c := &r.Claim; c.Epoch > m.highest && a.madeClaim(c, m.terms.origin().Second, m.best.origin().Second, m.mandate.Want.Second) {
			if m.highest = c.Epoch; c.Machine == m.self && m.state.Leads() { // two copies would take the lead from each other for ever
				m.claimAfter = now.Mono + refreshEvery
			}
		}
		// One that holds no tail has lost its disk or been away all along.
		if r.Standing == Abstaining && r.Epoch == 0 && (m.open() && m.showable > m.terms.origin().Seq || m.best.Shown > m.best.origin().Seq) {
			r.Standing = Forgetful
		}
		if !sameRoster { // it may know of a reset that has replaced it
			r.PromisedTo = 0
		}
		by := m.hear(now, p, r)
		if asked, ok = by.asked, true; by.exists() {
			m.hearGrant(now, p, by, m.state.Leads() && r.Promised <= m.reign.epoch && r.Sent > m.reign.wonAt)
		}
	})
	return asked, ok
}

// predatesReset reports whether a tail is of a register that the node has gone on without, since its witnesses were reset.
func (m *Machine) predatesReset(t *Tail) bool {
	if t == nil || m.open() || t.newest().Number >= m.mandate.LeastNumber || !m.cfg.Archive.madeTail(t) {
		return false
	}
	m.highest = max(m.highest, t.Epoch)
	return true
}

// onlyOtherMayHave reports whether the second machine's tail has entries that a starting first one lacks, and whose witnesses may all
// have been removed. Its operator can vouch only for a folder that has them.
func (m *Machine) onlyOtherMayHave(t *Tail) bool {
	return m.first && !m.mandate.MayLead && m.own().before(t.Position) && slices.ContainsFunc(m.judged(), m.thin)
}

// hearTail takes a tail that one of the archive's machines has made.
func (m *Machine) hearTail(r *Message, sealed bool) {
	if m.highest = max(m.highest, r.Tail.Epoch); m.best.older(r.Tail.Position) {
		m.best = r.Tail
		m.meet()
	}
	if len(r.Entries) > 0 && m.wanted > 0 && len(m.inbox) < maxInbox {
		m.post(arrival{Message: r, sealed: sealed})
	}
}

// hear notes what any peer's Report says.
func (m *Machine) hear(now clock.Instant, p *peer, r *Message) reply {
	by := reply{now.Add(r.Sent - now.Mono), now.Mono, r.Standing, r.Position, r.Leases}
	m.endTransit(now, p, r)
	if r.Sent < p.heard.asked.Mono {
		return by
	}
	if r.Process != p.process && p.process != 0 {
		p.subject = subject{}
	}
	p.process, p.heard, p.holds, p.promised, p.quiet, p.flags = r.Process, by, r.Position, r.Promised, r.Quiet, r.Flags
	p.ripeIn, p.room, p.holder = r.Wait, r.Room, r.Holder
	p.owes, p.owedSince, p.usual = r.Sent < p.sentAt, now.Mono, smooth(p.usual, max(now.Mono-r.Sent, 0))
	switch epoch := m.reign.epoch; {
	case m.state == Claiming && r.Promised == epoch && r.PromisedTo == m.cfg.Process:
		p.promise, p.retry = by, 0
	case !m.state.appends() || r.Promised > epoch:
	case r.Lacks > 0:
		if r.Sent >= p.repairedAt && !p.awaits(now, r.Lacks) && (r.Lacks != p.lacked || now.Mono >= p.repairedAt+retryLeast) {
			p.next, p.lacked, p.repairedAt, p.sentTail, p.retry = r.Lacks, r.Lacks, m.stamp(now), nil, 0
		}
	case r.Epoch == epoch:
		if p.sentTail != nil && r.Sent >= p.tailAt && !r.before(p.sentTail.Position) {
			p.stored, p.retry, p.lacked = true, 0, 0
		}
		if r.Standing == Voting || p == &m.other {
			p.receipt = by
		}
	}
	if !r.has(ripe) {
		p.ripeAt, p.ripeBefore, p.nonceSent = 0, 0, false
	} else if p.ripeAt == 0 {
		if p.ripeAt, m.eagerSince = m.stamp(now), never; m.state.Leads() {
			m.sweptAt = longAgo
		}
	}
	return by
}

// lowestPromise is a ballot of the epochs that the peers have promised.
func (p *peer) lowestPromise() (time.Duration, Standing) {
	if !p.heard.exists() {
		return never, Refusing
	}
	return time.Duration(p.promised), p.heard.standing
}

// LinkChanged says that a session with the other machine has begun or ended.
func (m *Machine) LinkChanged() {
	m.update(func(clock.Instant) {
		m.other, m.leaderHeard, m.refillAfter = peer{}, longAgo, min(m.refillAfter, m.cfg.Clock().Mono+renewEvery)
	})
}

// HearOther takes a message of the other machine's, which this one trusts.
func (m *Machine) HearOther(body []byte) error {
	r, err := Decode(body)
	if errors.Is(err, wire.ErrUnsupported) || err == nil && r.Archive != m.cfg.Archive.First {
		return nil
	} else if err != nil {
		return err
	}
	m.update(func(now clock.Instant) {
		switch {
		case m.mandate.IsMember == nil, r.Kind == Report && r.Nonce != m.cfg.Process:
		case r.Kind == Report && r.has(drained):
			m.hearDrained(now.Mono, r)
		case r.Kind == Report:
			if m.highest = max(m.highest, r.Promised); r.Epoch < m.spent() {
				r.Position, r.Tail = Position{}, nil
			}
			// Its folder is part of a quorum only in the place of the witnesses.
			if r.Tail != nil && (len(r.Entries) > 0 || slices.ContainsFunc(m.judged(), m.orphaned) || m.onlyOtherMayHave(r.Tail)) {
				m.hearTail(r, false)
			}
			m.hear(now, &m.other, r)
		case r.Kind == Drain:
			if m.state.leases() && r.From <= m.last && len(m.drains.asked) < maxInbox {
				m.drains.asked = append(m.drains.asked, r)
				m.cfg.Wake(Showing)
			}
		case len(m.inbox) < maxInbox:
			m.hearRequest(now, r)
		}
	})
	return nil
}

func (m *Machine) hearRequest(now clock.Instant, r *Message) {
	if r.has(sound) && m.heeds(r.Epoch) {
		if m.leaderHeard, m.leaderFlags = now.Mono, r.Flags; r.has(yields) {
			m.yieldedAt = now.Mono
		}
	}
	if r.Kind == Promise && r.Claim.Epoch > m.promised() {
		m.claim = r.Claim
		m.needSync(now)
	}
	if r.Kind == Promise || r.has(leads) {
		m.highest = max(m.highest, r.Promised)
	}
	if in := (arrival{Message: r}); r.Kind == Ask && len(m.inbox) == 0 && m.unsyncedAt == never {
		m.answer(&in)
	} else {
		m.post(in)
	}
}
