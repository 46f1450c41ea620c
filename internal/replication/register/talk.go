package register

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/rules"
)

// resendSize is the most bytes of entries that are sent again before their receiver has asked for them.
const resendSize = 64 << 10

// talk sends the requests that are due.
func (m *Machine) talk(now clock.Instant) {
	m.witnesses = slices.DeleteFunc(m.witnesses, func(p *peer) bool {
		told := p.stored && p.sentTail != nil && len(p.sentTail.Setups) == 1 || p.owes && now.Mono >= p.owedSince+refreshEvery
		return p.former && told
	})
	m.judgeLine(now)
	for _, p := range m.inTurn(now) {
		m.tend(now, p)
	}
	if m.cfg.Link.Up() {
		m.tend(now, &m.other)
	}
	m.renew(now)
	speaks := (m.state.Leads() || m.first && !m.hearsLeader(now)) && (m.other.sentAt == 0 || m.other.sentAt+retryLeast < m.renewedAt)
	if m.cfg.Link.Up() && (speaks || m.yielded() && !m.other.yieldSent) {
		m.ask(now, &m.other)
	}
}

// tend sends a peer what is new, and repeats what it has not confirmed.
func (m *Machine) tend(now clock.Instant, p *peer) {
	var fresh, unconfirmed bool
	switch t := m.tailFor(p); {
	case m.wantsPromise(p):
		fresh, unconfirmed = !p.claimSent, p.promise.age(now) >= rules.ReplyTime-renewEvery
	case t != nil && !m.withholds(now, p):
		midway := p.sentTail != nil && p.next <= p.sentTail.Seq // its reply asks for the next batch
		fresh, unconfirmed = p.sentTail != t && !midway || !p.nonceSent && m.polled(now, p), m.lacksTail(p)
	}
	if fresh && !p.late(now) {
		m.ask(now, p)
	} else if (fresh || unconfirmed) && now.Mono >= p.retryAt() {
		m.repeat(now, p)
	}
	if fresh || unconfirmed {
		m.dueBy(p.retryAt())
	}
}

func (m *Machine) wantsPromise(p *peer) bool {
	return m.state == Claiming && m.syncedPromise == m.reign.epoch && (p != &m.other || slices.ContainsFunc(m.judged(), m.orphaned))
}

// tailFor returns the tail that a leader wants a peer to hold, or nil.
func (m *Machine) tailFor(p *peer) *Tail {
	if p == &m.other {
		return m.reign.notice
	}
	return m.reign.sent.tail
}

func (m *Machine) lacksTail(p *peer) bool {
	unled := p != &m.other && p.heard.standing == Voting && p.flags&Led == 0
	return p.sentTail != m.tailFor(p) || !p.stored || unled
}

// polled reports whether a leader may catch a witness up: a quorum have shown no higher epoch since that was heard to be ripe (rule 13).
// No witness votes in a new register before that. So if one stops just after the first claim, the replies to that serve as the poll.
// That one may have voted for the first entry before it stopped, so this goes on once the machine leads.
func (m *Machine) polled(now clock.Instant, p *peer) bool {
	ripeAt := p.ripeAt
	if m.mandate.Fresh && m.reign.source == 0 && now.Mono >= m.reign.wonAt+retryLeast {
		ripeAt = cmp.Or(p.ripeBefore, ripeAt)
	}
	return p.ripeAt != 0 && !slices.ContainsFunc(m.inForce(), func(s *Setup) bool {
		why := toRead
		if m.first && m.orphaned(s) { // whoever stands in for its witnesses at a claim does so here, or those of the other setup would never vote
			why = toClaim
		}
		return !m.agree([]*Setup{s}, why, func(q *peer) (bool, Standing) {
			return q.heard.fresh(now) && q.heard.asked.Mono > ripeAt && q.promised <= m.reign.epoch, q.heard.standing
		})
	})
}

// renew keeps the lease. It asks only the nearest witnesses that make a quorum, and all of them while it is waiting for anything.
func (m *Machine) renew(now clock.Instant) {
	every := never
	if m.eager(now) {
		m.eagerSince = min(m.eagerSince, now.Mono)
		every = min(max((now.Mono-m.eagerSince)/2, retryLeast/4), renewEvery)
		m.askWhenChanged(now)
	} else if m.eagerSince = never; m.state.Leads() && now.Mono >= m.renewedAt+renewEvery {
		every = sweepEvery
	}
	switch {
	case now.Mono >= m.sweptAt+every && every != never:
		m.sweptAt, m.renewedAt = now.Mono, now.Mono
		for _, p := range m.witnesses {
			if !p.owes {
				m.ask(now, p)
			} else if now.Mono >= p.retryAt() {
				m.repeat(now, p)
			}
		}
	case now.Mono >= m.renewedAt+renewEvery:
		m.renewedAt = now.Mono
		for _, s := range m.toWrite(m.inForce()) {
			m.askNearest(now, s)
		}
	}
	if m.dueBy(m.renewedAt + renewEvery); every != never {
		m.dueBy(m.sweptAt + every)
	}
}

// askWhenChanged asks each witness again at the moment at which it has said that its answer will be another.
func (m *Machine) askWhenChanged(now clock.Instant) {
	for _, p := range m.witnesses {
		at := p.heard.cameAt + p.ripeIn
		if p.ripeIn == 0 && (m.state.Leads() || p.quiet >= quietTime) || p.owes || !p.heard.exists() {
			continue
		} else if p.ripeIn == 0 {
			at += quietTime - p.quiet
		}
		if !m.reached(now, at) {
			continue
		}
		if m.ask(now, p); p.ripeIn == 0 && !m.first { // see leaderGone
			m.sweptAt = longAgo
		}
	}
}

func (m *Machine) askNearest(now clock.Instant, s *Setup) {
	why := toRead
	if m.state.Leads() {
		why = toHold
	} else if m.first { // it claims as soon as it can
		why = toClaim
	}
	need, _ := quorum(m.first, why, len(s.Witnesses))
	var buf [pledge.MaxWitnesses]*peer
	peers := buf[:0]
	for _, key := range s.Witnesses {
		if p := m.witness(key); p != nil {
			peers = append(peers, p)
		}
	}
	cost := func(p *peer) time.Duration {
		if p.late(now) || p.heard.standing != Voting || p.owed.exists() {
			return never
		}
		return p.usual
	}
	slices.SortStableFunc(peers, func(a, b *peer) int { return cmp.Compare(cost(a), cost(b)) })
	if need < len(peers) && cost(peers[max(need-1, 0)]) != never {
		peers = peers[:need]
	}
	for _, p := range peers {
		if p.sentAt < m.renewedAt && (!p.owes || now.Mono >= p.retryAt()) {
			m.ask(now, p)
		}
	}
}

// eager reports whether the machine is waiting for something that any witness may bring.
func (m *Machine) eager(now clock.Instant) bool {
	leased, led := m.Status().leased, m.Status().led
	if m.regrant {
		leased, led = m.leases(now)
	}
	if m.state.Leads() {
		leased = led
	}
	var slowest time.Duration
	for _, p := range m.witnesses {
		if m.state.Leads() && p.heard.fresh(now) && p.heard.standing != Voting && !p.former {
			return true
		}
		slowest = max(slowest, p.usual)
	}
	patience := min(renewEvery+2*slowest+retryLeast/2, rules.LeaseTime-renewEvery)
	switch {
	case ageOf(now, leased) >= patience, m.state == Claiming:
		return true
	case m.state.Leads():
		return m.reign.waitingAt != never && m.reached(now, m.reign.waitingAt+renewEvery) || m.wantsChange()
	default:
		return !m.defers(now) && (m.wantsLead(now) || m.own().before(m.best.Position))
	}
}

// repeat is ask for a peer that has not confirmed the last request.
func (m *Machine) repeat(now clock.Instant, p *peer) {
	p.retry = min(max(2*p.retry, retryLeast), renewEvery)
	if t := m.tailFor(p); t != nil && !m.withholds(now, p) {
		p.next = t.Seq + 1
		if from := p.holds.Seq + 1; p.holds.Epoch == t.Epoch && p.retry < renewEvery && !p.awaits(now, from) && sizeOf(m.reign.sent.batch(from)) <= resendSize {
			p.next = from
		}
	}
	m.ask(now, p)
}

// ask sends a peer whichever request brings it furthest.
func (m *Machine) ask(now clock.Instant, p *peer) {
	r := &Message{Kind: Ask}
	switch t := m.tailFor(p); {
	case m.wantsPromise(p):
		r.Kind, r.Claim, p.claimSent = Promise, m.claim, true
	case t != nil && (m.lacksTail(p) || m.polled(now, p)) && !m.withholds(now, p):
		if p.next == 0 { // it says what it lacks of the adopted log
			p.next = max(t.Seq, 1)
		}
		r.Kind, r.Tail, r.From = Append, t, max(p.next, t.Floor+1)
		if p == &m.other {
			r.Entries = m.plainBatch(r.From, t.Seq)
		} else {
			r.Entries = m.reign.sent.batch(r.From)
			m.counts.appends.Add(1)
		}
		if m.polled(now, p) {
			r.Nonce, p.nonceSent = p.process, true
		}
		p.next = r.From + uint64(len(r.Entries))
		m.noteTail(now, p, t)
	}
	m.send(now, p, r)
}

// noteTail says that a peer is about to be sent a tail.
func (m *Machine) noteTail(now clock.Instant, p *peer, t *Tail) {
	if p.sentTail != t {
		p.sentTail, p.tailAt, p.stored = t, m.stamp(now), false
	}
}

// address names a request, and begins the wait for its Report.
func (m *Machine) address(now clock.Instant, p *peer, r *Message) {
	r.Process, r.Sent = m.cfg.Process, m.stamp(now)
	if p.sentAt = r.Sent; !p.owes {
		p.owes, p.owedSince = true, now.Mono
	}
}

// stamp returns the present time, or just after the last that it has returned.
func (m *Machine) stamp(now clock.Instant) time.Duration {
	m.sent = max(now.Mono, m.sent+1)
	return m.sent
}

func (m *Machine) send(now clock.Instant, p *peer, r *Message) {
	r.Archive, r.Position, r.Promised = m.cfg.Archive.First, m.own(), m.highest
	r.set(leads, m.state.Leads())
	r.set(sound, m.state.Leads() && !m.stuck(now) && !m.offers(now) && (m.Status().Leased(now) || now.Mono < m.reign.wonAt+stuckTime))
	r.set(shaky, m.health.onProbation(now) || m.onlyStandsIn())
	if m.address(now, p, r); p == &m.other {
		p.yieldSent = m.yielded()
		r.set(yields, p.yieldSent)
		m.cfg.Link.Send(r.Encode())
		return
	}
	if m.asksForLease(now, p) {
		r.Flags, p.leasesFrom = r.Flags|wantsLease, min(p.leasesFrom, r.Sent)
	} else {
		p.leasesFrom = never
	}
	if p.heard.exists() && p.holds.Epoch == 0 && m.open() && m.terms.names(p.key) {
		r.Fellows = m.terms.newest().Witnesses
	}
	m.sendWitness(now, p, r)
}

func (m *Machine) sendWitness(now clock.Instant, p *peer, r *Message) {
	if p.usual == 0 {
		p.usual = m.cfg.Witnesses.Path(p.key).RTT
	}
	m.cfg.Witnesses.Send(p.key, r)
	m.charge(now, p, r)
	m.noteTransit(now, p, r) // with the manifest that Send has added
}
