package register

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/rules"
	"tidewater/internal/storage/entry"
)

// considerClaim begins a claim if one is wanted, and would succeed (rules 21 and 22). The first machine leads whenever it can, unless it is on probation.
// The second takes over only for a write, or for an entry in doubt. Until then planners go on judging the archive by the
// first's manifest, whose filters the keepers hold.
func (m *Machine) considerClaim(now clock.Instant) {
	if m.fitness.failing {
		m.ableSince = never
		return
	}
	judged := m.judged()
	answering := func(p *peer) (bool, Standing) { return p.heard.fresh(now), p.heard.standing }
	level := m.state != Behind && !m.wentBack() && now.Mono < m.levelAt+quietTime
	if !m.first {
		// A new mirror may have copied the log of its predecessor's register, in which the first machine accepts no tail of this one's.
		if level && m.terms.origin().Second == m.self && m.wantsLead(now) && m.leaderGone(now, toClaim) && m.reached(now, m.claimAfter) {
			m.beginClaim(now)
		}
		return
	}
	reachable := m.agree(judged, toClaim, answering)
	if stranded := !reachable && slices.ContainsFunc(judged, m.orphaned); stranded && m.state == Following {
		m.enter(now, Stranded)
	} else if !stranded && m.state == Stranded {
		m.enter(now, Following)
	}
	able := m.mandate.MayLead && reachable && (level || m.state == Behind && m.givesUp()) && (m.open() || m.best != &noTail || m.mandate.MayBegin)
	if !able || m.holdsBack(now) || m.hearsLeader(now) && !m.agree(m.toWrite(judged), toAppend, answering) {
		m.ableSince = never
		return
	}
	m.ableSince = min(m.ableSince, now.Mono)
	polite := m.hearsLeader(now) && now.Mono >= m.yieldedAt+renewEvery
	if (!polite || m.reached(now, m.ableSince+rules.ReplyTime)) && m.reached(now, m.claimAfter) {
		m.beginClaim(now)
	}
}

// wantsLead reports whether a second machine has a reason to take over.
func (m *Machine) wantsLead(now clock.Instant) bool {
	return m.needsLead(now) || now.Mono < m.standInAt+rules.ReplyTime
}

// needsLead reports whether that reason is a write, or an entry in doubt.
func (m *Machine) needsLead(now clock.Instant) bool {
	return m.last > m.showable || now.Mono < m.wantedAt+rules.ReplyTime
}

// givesUp reports whether the operator has given up whatever the best tail has beyond this log.
func (m *Machine) givesUp() bool {
	return m.best != &noTail && !m.best.lastEntry().After(m.mandate.GivenUp) && m.mandate.GivesUp > 0 && m.mandate.Want.Final
}

// lossAccepted reports whether the operator has given up every epoch that this machine knows of, but for its own claims since.
func (m *Machine) lossAccepted() bool {
	return m.mandate.GivesUp >= m.promised() || m.mandate.GivesUp > 0 && m.promised() == m.lossClaim
}

// beginClaim is rule 2. The witnesses are asked once the machine's own promise is synced.
func (m *Machine) beginClaim(now clock.Instant) {
	c := Claim{Epoch: max(m.highest+1, m.mandate.LeastEpoch, m.spent(), TickAt(now.Wall)), Process: m.cfg.Process, Machine: m.self}
	if m.first != (c.Epoch%2 == 1) { // so that the two machines never split the votes for one epoch
		c.Epoch++
	}
	c.signed = m.cfg.Archive.sign(m.cfg.Key, signsClaim, c.fields())
	if m.lossAccepted() {
		m.lossClaim = c.Epoch
	}
	m.claim, m.highest, m.ableSince = c, c.Epoch, never
	m.reign = reign{epoch: c.Epoch, unfit: m.state == Behind, standIn: !m.first && !m.needsLead(now)}
	m.enter(now, Claiming)
	m.eachPeer(func(p *peer) { p.subject = subject{ripeBefore: p.ripeAt} })
	m.needSync(now)
}

// canvass is a step of a machine that claims.
func (m *Machine) canvass(now clock.Instant) {
	// No liar can raise the epoch that a whole quorum have reached, so this needs no signature.
	refusedUpTo := m.when(m.judged(), toClaim, (*peer).lowestPromise)
	switch {
	case m.elected(now):
		if m.reign.unfit {
			m.reveal(m.last)
		}
		if m.mayWin(now) {
			m.cfg.Wake(Logging)
		}
	case m.reached(now, m.since+rules.ReplyTime), m.first && !m.mandate.MayLead:
		if refusedUpTo != never {
			m.highest = max(m.highest, uint64(max(refusedUpTo, 0)))
		}
		m.standDown(now, retryLeast)
		m.dueBy(m.claimAfter)
	}
}

// elected reports whether a quorum have promised, in the setups of the highest tail that they hold.
func (m *Machine) elected(now clock.Instant) bool {
	return m.state == Claiming && m.syncedPromise == m.reign.epoch && m.agree(m.judged(), toClaim, func(p *peer) (bool, Standing) {
		known := !m.own().before(p.promise.holds) || !m.best.before(p.promise.holds)
		return p.promise.fresh(now) && known, p.promise.standing
	})
}

func (m *Machine) mayWin(now clock.Instant) bool {
	switch {
	case !m.elected(now):
		return false
	case m.reign.unfit:
		return m.givesUp() && m.shown == m.last
	}
	return !m.own().before(m.best.Position) && (m.open() || m.mandate.MayBegin && m.shown >= m.last)
}

// win stores the adopted log under the new epoch, if the claim has succeeded (rule 3). Only Logging calls it.
func (m *Machine) win() error {
	m.mu.Lock()
	claiming := m.state == Claiming
	m.mu.Unlock()
	if !claiming {
		return nil
	}
	m.adding.Lock()
	defer m.adding.Unlock()
	m.mu.Lock()
	now := m.cfg.Clock()
	m.recount()
	if m.mandate.IsMember == nil || !m.mayWin(now) {
		m.mu.Unlock()
		return nil
	}
	next, r := m.note, m.newReign(now)
	var first []entry.Entry
	if m.reign.unfit || !m.open() {
		next.terms, first = m.firstTerms(), []entry.Entry{m.setupEntry()}
		r.source = 0
	}
	otherUntil, keep := m.othersLedUntil(now), m.lastSendable()
	if keep < m.last {
		m.giveUpGrants()
	}
	m.mu.Unlock()
	if m.cfg.TakesOver != nil {
		m.cfg.TakesOver(otherUntil)
	}
	if err := m.cfg.Log.Add(keep, first, entry.Mark{Epoch: r.epoch, Note: next.encode()}); err != nil {
		return err
	}
	m.update(func(now clock.Instant) {
		m.last, m.synced.Seq, m.dropping = min(m.last, keep), min(m.synced.Seq, keep), false
		if m.won = r.epoch; first != nil {
			if m.floor, m.last, m.closed = m.last, m.last+1, false; m.mandate.Unasked {
				m.drains.noneBefore = now.Mono
			}
		}
		m.epoch, m.terms, m.best, r.base = r.epoch, next.terms, &noTail, m.last
		if m.needSync(now); m.state == Claiming && m.reign.epoch == r.epoch {
			m.reign, m.reign.wonAt = r, m.stamp(now)
			m.counts.wins.Add(1)
			m.enter(now, Settling)
		}
		m.meet()
	})
	return nil
}

// othersLedUntil returns when another process can last have begun a round that was committed, unless an earlier reign of this
// folder has told of it. Each round asks for a lease, at some witness of every quorum of promises. A write that changes nothing has a round too.
func (m *Machine) othersLedUntil(now clock.Instant) time.Duration {
	switch {
	case !m.reign.unfit && (!m.open() || m.epoch == m.won):
		return longAgo
	case slices.ContainsFunc(m.judged(), m.orphaned):
		return now.Mono
	}
	last := now.Mono - rules.LeaseTime - rules.SearchTime // older leases are not listed
	for _, p := range m.witnesses {
		for _, l := range p.promise.leases {
			last = max(last, p.promise.cameAt-l.Age)
		}
	}
	return last
}

// lastSendable returns the entry before the first pending one that no link can carry, or KeepAll. Release 0.4.0 logged such
// entries. No witness can hold one, so neither it nor any later one was committed, and a new reign may drop them.
func (m *Machine) lastSendable() uint64 {
	pending, _ := m.cfg.Log.Entries(min(max(m.showable, m.terms.Changed, m.terms.Ended), m.last)) // beginRound reports the error
	if i := slices.IndexFunc(pending, func(e entry.Entry) bool { return len(e.Body) >= wire.MaxBody }); i >= 0 {
		return pending[i].Seq - 1
	}
	return KeepAll
}

// firstTerms returns those of a register that begins with the next entry. One that takes the place of a log which was given up
// has that log's witnesses, and is closed from the start.
func (m *Machine) firstTerms() Terms {
	origin := Origin{Second: m.mandate.Want.Second, Epoch: m.reign.epoch, Seq: m.last, Era: m.mandate.Want.Era}
	return m.remade(m.judged(), origin, m.mandate.Want.Final)
}

// remade returns terms that have the witnesses of some setups from the next entry on, and are otherwise as the mandate wants.
func (m *Machine) remade(setups []*Setup, origin Origin, final bool) Terms {
	t := Terms{Changed: m.last + 1, Ended: m.last + 1}
	for _, was := range setups {
		s := m.mandate.Want
		if s.Origin, s.Witnesses, s.Final = origin, was.Witnesses, final; was.Number < m.mandate.LeastNumber || was.Number > s.Number {
			s.Number = was.Number
		}
		s.pledged = was.pledged
		t.Setups = append(t.Setups, m.signSetup(s))
	}
	return t
}

func (m *Machine) signSetup(s Setup) *Setup {
	s.yields = true
	s.signed = m.cfg.Archive.sign(m.cfg.Key, signsSetup, s.fields())
	return &s
}

func (m *Machine) setupEntry() entry.Entry {
	return entry.Entry{Epoch: m.reign.epoch, Process: m.cfg.Process, Seq: m.last + 1, Kind: entry.Setup}
}
