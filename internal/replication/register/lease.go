package register

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/rules"
)

// A process reads only within rules.LeaseTime of asking a quorum of witnesses, none of which then held more than it does (rule 5).
// Each receipt lists those leases, so nothing is shown while a process that lacks it may be reading.

// lessee is a machine's state of its own lease.
type lessee struct {
	// regrant says that the grants or the setups have changed since the Status was made.
	regrant bool
	// wasLeased says that this process has had a lease, so its folder is no old copy.
	wasLeased bool
	// dropping is set while the log drops entries, and aside while the machine standsAside.
	dropping, aside bool
	// renewedAt is when a quorum were last asked, and sweptAt when all were.
	renewedAt, sweptAt time.Duration
	// eagerSince is since when the machine has been waiting for something from the witnesses, or never.
	eagerSince time.Duration
	// vouchedAt is when the operator gave their word that this folder is the newest, or never. It holds until there is a lease.
	vouchedAt time.Duration
	// lossClaim is the last epoch that this process has claimed on the strength of accept-loss.
	lossClaim uint64
}

func newLessee() lessee {
	return lessee{renewedAt: longAgo, sweptAt: longAgo, eagerSince: never, vouchedAt: never}
}

// grants has when the requests were made that a witness last granted, and last granted while it voted.
type grants struct{ any, voted clock.Instant }

// The kinds of grant.
const (
	asAnyone = iota
	asLeader // asked for while leading, of a witness that had promised nothing higher
)

// owed is a grant that counts once the log is as high as the witness's was.
type owed struct {
	reply
	led bool
	// since is when the witness was first found to be ahead.
	since time.Duration
}

// hearGrant notes the grant in a witness's reply.
func (m *Machine) hearGrant(now clock.Instant, p *peer, by reply, led bool) {
	next := owed{by, led, now.Mono}
	if p.owed.exists() && m.own().before(by.holds) {
		if p.owed.fresh(now) { // under a stream of writes the newest may never be reached
			return
		}
		next.since = p.owed.since
	}
	p.owed = next
	m.countGrants()
}

func (m *Machine) countGrants() {
	for _, p := range m.witnesses {
		o := p.owed
		if !o.exists() || m.own().before(o.holds) {
			continue
		}
		if p.owed = (owed{}); o.asked.Mono < p.leasesFrom {
			continue
		}
		m.regrant = true
		if p.grants[asAnyone].take(o.reply); o.led {
			p.grants[asLeader].take(o.reply)
		}
		p.unsure = o.standing == Forgetful
	}
}

func (g *grants) take(by reply) {
	if by.asked.Mono > g.any.Mono {
		g.any = by.asked
	}
	if by.standing == Voting && by.asked.Mono > g.voted.Mono {
		g.voted = by.asked
	}
}

// giveUpGrants is rule 6. It comes before the log drops entries, and voids the grants on their way too.
func (m *Machine) giveUpGrants() {
	m.dropping, m.regrant = true, true
	for _, p := range m.witnesses {
		p.grants, p.owed, p.leasesFrom = [2]grants{}, owed{}, never
	}
}

// asksForLease reports whether the next request to a witness does. A lease that the machine could not count would only delay writes.
func (m *Machine) asksForLease(now clock.Instant, p *peer) bool {
	lags := p.owed.exists() && !m.state.Leads() && (!m.hearsLeader(now) || now.Mono >= p.owed.since+renewEvery)
	return m.state.leases() && !m.dropping && !lags && !m.aside
}

// leaseAge returns how long ago a quorum's grants of one kind were asked for, or never.
func (m *Machine) leaseAge(now clock.Instant, s *Setup, why purpose, kind int) time.Duration {
	_, votesOnly := m.quorumIn(s, why)
	return m.whenIn(s, why, func(p *peer) (time.Duration, Standing) {
		switch g := p.grants[kind]; {
		case votesOnly:
			return ageOf(now, g.voted), Voting
		case p.unsure:
			return ageOf(now, g.any), Forgetful
		default:
			return ageOf(now, g.any), Abstaining
		}
	})
}

// ages returns those of the lease in a setup, and of the lease that was asked for as the leader.
func (m *Machine) ages(now clock.Instant, s *Setup) (leased, led time.Duration) {
	led = min(m.leaseAge(now, s, toHold, asLeader), m.leaseAge(now, s, toRead, asLeader))
	return min(led, m.leaseAge(now, s, toRead, asAnyone)), led
}

func (m *Machine) leasedIn(now clock.Instant, s *Setup) bool {
	age, _ := m.ages(now, s)
	return age < rules.LeadTime
}

// leases returns when the two leases began, or zeros.
func (m *Machine) leases(now clock.Instant) (leased, led clock.Instant) {
	if !m.state.leases() || m.wentBack() {
		return leased, led
	}
	var age, ledAge time.Duration
	for _, s := range m.inForce() {
		a, b := m.ages(now, s)
		age, ledAge = max(age, a), max(ledAge, b)
	}
	if age < rules.LeaseTime {
		leased, m.vouchedAt, m.wasLeased = now.Add(-age), never, true
	}
	if ledAge < rules.LeaseTime && m.state.Leads() && m.state != Settling {
		led = now.Add(-ledAge)
	}
	return leased, led
}

// needsNoLease reports whether the machine may read since its register has yet to begin, or on the operator's word.
func (m *Machine) needsNoLease() bool {
	return m.state.leases() && !m.wentBack() && !m.own().before(m.best.Position) && (!m.open() && m.mandate.Fresh || m.vouchedAlone())
}

// vouchedAlone reports whether the operator has vouched for a log with no entry in doubt, to which the second machine can have added none.
func (m *Machine) vouchedAlone() bool {
	return m.vouchedAt != never && m.open() && (m.state == Leading || m.shown == m.last) &&
		!slices.ContainsFunc(m.inForce(), func(s *Setup) bool { return SecondCanLead(len(s.Witnesses)) })
}

// Vouch gives the operator's word that this folder is the archive's newest, and that no other process acts for it.
// No operator can know what a second machine has done that is out of reach, so that gives no lease if it could lead. See whenIn too.
func (m *Machine) Vouch() {
	m.update(func(now clock.Instant) { m.vouchedAt, m.regrant = now.Mono, true })
}

// Leased reports whether the machine may read now.
func (s *Status) Leased(now clock.Instant) bool {
	return s.free || within(ageOf(now, s.leased), rules.LeaseTime)
}

// Read is rule 8. It returns an error unless a read that arrives now may be answered. The read must then wait until the entries
// up to pending are shown or dropped, unless none of them could change its answer, and be allowed again at its snapshot.
func (m *Machine) Read(now clock.Instant) (pending uint64, err error) {
	switch s := m.Status(); {
	case s.free || within(ageOf(now, s.led), rules.LeadTime):
		return 0, nil
	case s.Leased(now):
		return m.cfg.Log.Last(), nil
	case s.State == Behind:
		return 0, ErrBehind
	case s.State == Stranded:
		return 0, ErrStranded
	case !s.State.leases() && !m.first:
		return 0, ErrRetired
	}
	m.cfg.Wake(Talking) // a pause or a step of the clock may have made the renewal due
	return 0, ErrNoLease
}
