package register

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/rules"
)

// An archive with one machine has the same rounds, receipts and tickets as a pair, and needs less around them. Only a copy of
// the node could take over, so the claim on the member's key (rule 14) is the claim on the archive too. Its incarnation is the
// epoch, its lease the only one, and its pledges give the setups. Nobody could use an entry's body, so the store syncs and
// shows each write by itself, and the Append that follows is Bare. A write is acknowledged once that round is committed.

// Sole is the mandate of a node that is its archive's only machine.
type Sole struct {
	// Epoch is zero unless the node may sign for the archive. The machine is then Serving.
	Epoch uint64
	Duty  Duty
	// Setups has those in which a write needs a quorum, and Witnesses all that are kept up to date.
	Setups    []*Setup
	Witnesses []Key
	// Pledge is the one that the node's manifest shows, or nil.
	Pledge   *pledge.Pledge
	Presence Presence
	// Stamps returns a Rider's, for every write so far.
	Stamps func() []byte
}

// Duty is what a sole machine needs of its witnesses.
type Duty uint8

// The duties.
const (
	Unwitnessed Duty = iota // it has none
	Witnessed               // they must store each write
)

// Presence says whether witnesses may be listing the node as silent. An Append ends a listing, so until the node's beats have
// spread, one goes only to a witness that needs it.
type Presence uint8

// The presences.
const (
	Present   Presence = iota
	Returning          // it has its lease again
	Lapsed
)

// SetSole replaces the last one. Writes that wait fail if the epoch is another, and otherwise need the new setups.
func (m *Machine) SetSole(sole Sole) {
	m.update(func(now clock.Instant) {
		if m.state == Serving && sole.Epoch != m.sole.Epoch {
			m.enter(now, Dormant)
		}
		if m.sole = sole; m.state != Serving {
			return
		}
		for _, r := range m.reign.rounds {
			if !r.committed {
				r.setups = sole.Setups
			}
		}
		m.meet()
	})
}

// Met says that a process of a witness has shown what it holds, and has taken the node's claim. Until then it is sent nothing.
func (m *Machine) Met(witness Key, process uint64, votes bool) {
	m.update(func(clock.Instant) {
		p := m.witness(witness)
		if p == nil || m.state != Serving {
			return
		}
		if p.process != process {
			p.subject, p.flags = subject{}, 0
		}
		if p.retry = min(p.retry, renewEvery); p.process != process || p.unsure && votes && !p.stored {
			p.sentTail, p.owes, p.retry = nil, false, 0
		}
		p.process, p.unsure, p.heard.standing = process, !votes, Voting
	})
}

// Confirm returns a ticket for all that the store has synced so far, or nil if writes are not Witnessed.
func (m *Machine) Confirm(wake func()) *Ticket {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sole.Duty != Witnessed {
		return nil
	}
	t := &Ticket{machine: m, wake: wake}
	m.enqueue(m.cfg.Clock(), t, m.state == Serving)
	return t
}

// CutOff reports whether so many of a sole machine's witnesses are out of reach that a write could not be acknowledged.
func (m *Machine) CutOff() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state == Serving && m.sole.Duty == Witnessed && !m.inReach()
}

// Holder returns the process of a witness that could list the node with a manifest which shows a pledge, or zero.
func (m *Machine) Holder(witness Key, of *pledge.Pledge) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.witness(witness); p != nil && m.reign.pledge == of && m.holdsPledge(p) {
		return p.process
	}
	return 0
}

// StoredAt returns when the last round was sent for which a witness has given its receipt, or zero.
func (m *Machine) StoredAt(witness Key) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.witness(witness); p != nil && p.receipt.exists() {
		return p.receipt.asked.Mono
	}
	return 0
}

func (m *Machine) holdsPledge(p *peer) bool {
	return m.state == Serving && p.flags&Led != 0 && p.receipt.exists() && p.receipt.asked.Mono >= m.reign.pledgedAt
}

// serve is a step of a machine that is Serving.
func (m *Machine) serve(now clock.Instant) {
	g := &m.reign
	if m.sole.Duty == Unwitnessed && len(g.tickets) == 0 {
		return
	}
	if m.tally(now); g.owesRound() && m.spaced(now) && m.mayBeginRound(now) || m.manifestDue(now) {
		m.beginBareRound(now)
		m.tally(now) // there may be no witnesses left to wait for
	}
	for _, p := range m.witnesses {
		if p.process != 0 && g.sent.tail != nil && len(g.tickets) > 0 && !m.withholds(now, p) {
			m.press(now, p)
		}
	}
	if m.endTickets(now); len(g.tickets) > 0 || g.sent.tail == nil {
		return
	}
	m.due = never // no write is left to press for
	if now.Mono < g.signAfter {
		m.dueBy(g.signAfter)
	}
	for _, p := range m.witnesses {
		if p.process != 0 && !m.withholds(now, p) {
			m.remind(now, p)
		}
	}
}

// SpaceRounds has a sole machine's writes share rounds that begin at least so far apart. It is called before any write.
func (m *Machine) SpaceRounds(gap func(now time.Duration) time.Duration) { m.spacing = gap }

func (m *Machine) spaced(now clock.Instant) bool {
	return m.spacing == nil || m.reached(now, m.reign.beganAt+m.spacing(now.Mono))
}

// manifestDue reports whether the witnesses are to have another manifest, though no write waits for that.
func (m *Machine) manifestDue(now clock.Instant) bool {
	switch g := &m.reign; {
	case g.sent.tail == nil || g.pledge != m.sole.Pledge:
		return slices.ContainsFunc(m.witnesses, func(p *peer) bool { return p.process != 0 }) && m.reached(now, g.signAfter)
	case g.refreshAt == 0:
		g.refreshAt = never
		return m.sole.Presence == Present && m.cfg.Witnesses.Outdated(now)
	}
	return false
}

// beginBareRound reads the stamps first, so that the manifest covers all that they name.
func (m *Machine) beginBareRound(now clock.Instant) {
	g, stamps := &m.reign, m.sole.Stamps()
	if err := m.cfg.Witnesses.Cover(now, g.epoch, nil); err != nil {
		g.signAfter = now.Mono + failedWait
		m.dueBy(g.signAfter)
		m.failTickets(err)
		return
	}
	first := g.sent.tail == nil
	g.sent.tail, g.stamps = &Tail{Position: Position{Epoch: g.epoch}}, stamps
	if m.openRound(now, m.sole.Setups, 0); first || g.pledge != m.sole.Pledge {
		g.pledge, g.pledgedAt = m.sole.Pledge, g.beganAt
	}
}

// press sends the last round to a witness while writes wait: at once if it is answering, and otherwise now and then.
func (m *Machine) press(now clock.Instant, p *peer) {
	g := &m.reign
	unsent := p.sentTail != g.sent.tail
	switch again := p.sentAt + p.usual + retryLeast; {
	case !unsent && p.stored && p.receipt.fresh(now):
		return
	case unsent && !p.late(now):
		m.appendBare(now, p)
	case now.Mono < again:
	case now.Mono >= g.waitingAt+retryLeast || m.cfg.Witnesses.Path(p.key).State != wire.Down:
		m.appendBare(now, p)
	default:
		m.dueBy(g.waitingAt + retryLeast)
		return
	}
	if m.dueBy(p.sentAt + p.usual + retryLeast); p.owes && !p.late(now) {
		m.dueBy(p.overdueAt()) // so that the writer need not be woken to linger
	}
}

// remind sends the last round to a witness that lacks it, less and less often.
func (m *Machine) remind(now clock.Instant, p *peer) {
	g, wait := &m.reign, p.usual+max(p.retry, retryLeast)
	unsent := p.sentTail != g.sent.tail
	needs := p.flags&Led == 0 || p.sentAt < g.pledgedAt || m.sole.Presence != Lapsed && !m.holdsPledge(p)
	switch {
	case !needs && (m.sole.Presence != Present || !unsent && p.stored):
		return
	case unsent && !p.late(now):
		wait = longAgo
	case !needs:
		wait = max(wait, rules.ReplyTime)
	}
	if m.reached(now, p.sentAt+wait) {
		m.appendBare(now, p)
		p.retry = min(max(2*p.retry, retryLeast), refreshEvery)
		m.dueBy(p.retryAt())
	}
}

func (m *Machine) appendBare(now clock.Instant, p *peer) {
	g := &m.reign
	r := &Message{Kind: Append, Flags: Bare, Nonce: p.process, Position: g.sent.tail.Position, Rider: Rider{Stamps: g.stamps}}
	// A witness that has restarted may lack the delta's base, and its reply that says so may be lost.
	r.Whole = p.sentAt == 0 || p.flags&Led == 0 && p.owes && p.retry > 0 && !p.wholeSent
	p.wholeSent = p.wholeSent || r.Whole
	m.noteTail(now, p, g.sent.tail)
	m.counts.appends.Add(1)
	m.address(now, p, r)
	m.sendWitness(now, p, r)
}
