package register

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/rules"
	"tidewater/internal/storage/entry"
)

// reign is a machine's state of one epoch that it claims or leads.
type reign struct {
	epoch uint64
	// unfit says that the claim began while the machine was Behind.
	unfit bool
	// standIn says that only StandIn asked for it.
	standIn bool
	// base is the length of the adopted log, and source the epoch in which that had been stored.
	base, source uint64
	wonAt        time.Duration
	// fence has the leases that the promises listed, if this is the first machine.
	fence *round

	sealer sealer
	// sent is what the witnesses are to hold, and notice the same tail for the other machine, with the latest of what is shown.
	sent   window
	notice *Tail
	// mirrored is the last entry that raiseFloor has found at both machines.
	mirrored uint64
	// covered says that a manifest has been signed.
	covered bool

	rounds  []*round  // oldest first
	tickets []*Ticket // those that wait, oldest first
	beganAt time.Duration
	// waitingAt is when the oldest round that is not committed began, or never.
	waitingAt             time.Duration
	usual                 time.Duration // how long a round takes, smoothed
	refreshAt, yieldAfter time.Duration
	// transitTo is when the long Appends of rounds that waited have had their time, or zero.
	transitTo    time.Duration
	substitution substitution
	// proven is as in a Status.
	proven clock.Instant

	// Only a machine that is Serving has these. Its manifests have shown pledge since the round that began at pledgedAt.
	stamps               []byte
	pledge               *pledge.Pledge
	pledgedAt, signAfter time.Duration
}

func (m *Machine) newReign(now clock.Instant) reign {
	r := reign{epoch: m.reign.epoch, standIn: m.reign.standIn, source: m.epoch, sealer: sealer{archive: &m.cfg.Archive, key: m.cfg.Key}, waitingAt: never, beganAt: longAgo}
	if m.first {
		r.fence = &round{why: toClaim, committedAt: now.Mono}
		for _, s := range m.judged() {
			r.fence.setups = append(r.fence.setups, new(*s))
		}
		m.eachPeer(func(p *peer) { r.fence.add(now, p, &p.promise) })
	}
	return r
}

// resign ends a reign.
func (m *Machine) resign() {
	m.failTickets(ErrDeposed)
	m.reign = reign{epoch: m.reign.epoch}
	m.eachPeer(func(p *peer) { p.subject, p.grants[asLeader], p.owed.led = subject{}, grants{}, false })
	m.cfg.Witnesses.Resign()
}

// lead is a step of a machine that leads.
func (m *Machine) lead(now clock.Instant) {
	r := &m.reign
	m.tally(now)
	if confirmed := m.other.receipt.holds.Epoch == r.epoch; !m.terms.Paired && (confirmed || !m.first) {
		m.terms.Paired = true
		m.needSync(now)
	}
	if both := min(m.shown, m.other.holds.Seq); m.other.holds.Epoch == r.epoch && m.other.promised <= r.epoch {
		m.raiseFloor(now, both)
	}
	if m.roundDue(now) {
		if err := m.beginRound(now); err != nil {
			m.cfg.Failed(err)
			m.standDown(now, failedWait)
			m.dueBy(m.claimAfter)
			return
		}
	}
	if t := r.notice; t != nil && t.Shown < min(m.shown, t.Seq) {
		r.notice = m.describe(t.Seq, t.Terms).unsigned()
	}
	m.endTickets(now)
	if m.seekSubstitute(now); m.nextStep(now) != stay {
		m.cfg.Wake(Logging)
	}
	switch {
	case m.stuck(now) && slices.ContainsFunc(m.inForce(), m.orphaned): // so that it says that it is Stranded
		m.standDown(now, retryLeast)
	// Rule 22.
	case m.state == Leading && m.other.flags&eager != 0 && m.other.receipt.fresh(now) && now.Mono >= r.yieldAfter:
		m.enter(now, Yielding)
	case m.state == Yielding && m.reached(now, m.since+rules.ReplyTime):
		r.yieldAfter = now.Mono + refreshEvery
		m.enter(now, Leading)
	}
}

// raiseFloor is rule 11. The floor stays below the setups that follow the last write, so that a backup which lacks only
// those can fetch them, and is not taken for old.
func (m *Machine) raiseFloor(now clock.Instant, upTo uint64) {
	from := max(m.floor, m.reign.mirrored)
	if upTo <= from {
		return
	}
	entries, _ := m.cfg.Log.Entries(from) // which are above the floor
	for _, e := range entries {
		if e.Seq <= upTo && e.Kind != entry.Setup {
			m.floor = e.Seq
			m.untidy(now)
		}
	}
	m.reign.mirrored = upTo
}

// yielded reports whether the first machine may claim without failing a write.
func (m *Machine) yielded() bool {
	return m.state == Yielding && m.shown == m.last && len(m.reign.tickets) == 0
}

// stuck reports whether the leader has long been waiting for its disk, or in vain for its witnesses.
func (m *Machine) stuck(now clock.Instant) bool {
	return now.Mono >= m.unsyncedAt+stuckTime || m.cutOff(now)
}

func (m *Machine) cutOff(now clock.Instant) bool {
	return now.Mono >= m.reign.waitingAt+m.reign.usual+stuckTime && !m.votesComing(now) && !m.sendingLong(now)
}

// votesComing reports whether a quorum answer, of which some have just started and will soon vote.
func (m *Machine) votesComing(now clock.Instant) bool {
	starting := func(p *peer) bool {
		return p.heard.fresh(now) && (p.ripeIn > 0 || p.ripeAt != 0 && now.Mono < p.ripeAt+stuckTime)
	}
	return slices.ContainsFunc(m.witnesses, starting) && m.agree(m.inForce(), toAppend, func(p *peer) (bool, Standing) {
		return starting(p) || p.heard.fresh(now) && p.heard.standing == Voting, Voting
	})
}

func (m *Machine) roundDue(now clock.Instant) bool {
	r := &m.reign
	t := r.sent.tail
	switch {
	case t == nil: // a manifest vouches for the moment at which it is signed, so the first needs a lease (rule 12)
		return m.Status().Leased(now) || m.terms.newest().Final
	case t.Seq < m.last || r.owesRound():
		return m.mayBeginRound(now)
	case t.Shown < m.shown || t.Floor < min(m.floor, m.shown):
		return m.reached(now, r.beganAt+m.tidyWait(now))
	case now.Mono >= r.refreshAt && r.waitingAt == never:
		r.refreshAt = now.Mono + refreshEvery
		return r.covered && m.cfg.Witnesses.Outdated(now)
	}
	return false
}

// tidyWait is how long a round that brings no entry waits for a write to take its place. It costs each witness a sync, and is
// pressing only if the other machine must learn from them what is shown.
func (m *Machine) tidyWait(now clock.Instant) time.Duration {
	if m.inStep(now) && m.other.receipt.holds.Seq >= m.shown {
		return sweepEvery
	}
	return renewEvery
}

// owesRound reports whether a write has come since the last round began.
func (r *reign) owesRound() bool {
	return len(r.tickets) > 0 && r.tickets[len(r.tickets)-1].after >= r.beganAt
}

func (m *Machine) mayBeginRound(now clock.Instant) bool {
	r := &m.reign
	return m.reached(now, m.pacedTo()) && (r.waitingAt == never || m.reached(now, r.beganAt+max(r.usual/8, roundGap)))
}

// Refresh has a leader look now whether its witnesses need a newer manifest.
func (m *Machine) Refresh() { m.update(func(clock.Instant) { m.reign.refreshAt = 0 }) }

// beginRound signs a tail and a manifest for the whole log.
func (m *Machine) beginRound(now clock.Instant) error {
	r := &m.reign
	t, was := m.describe(m.last, m.terms), r.sent
	next := window{tail: t}
	if was.tail != nil && t.Floor < was.next() {
		gone := was.entries[:t.Floor-was.tail.Floor]
		next = was.sharedWith(t)
		t.floorChain, t.lastChain = was.tail.floorChain.over(gone), was.tail.lastChain
	}
	entries, err := m.cfg.Log.Entries(next.next() - 1)
	if err != nil {
		return err
	}
	for _, e := range entries[:t.Seq+1-next.next()] {
		sealed, err := r.sealer.seal(m.partner(t.origin()), e)
		if err != nil {
			return err
		}
		next.entries, next.bytes, t.lastChain = append(next.entries, sealed), next.bytes+len(sealed)+entryOverhead, t.lastChain.with(sealed)
	}
	if r.covered = r.covered || !t.newest().Final; r.covered {
		if err := m.cfg.Witnesses.Cover(now, r.epoch, t.named()); err != nil {
			return err
		}
	}
	t.Tick = TickAt(now.Wall)
	t.signed = m.cfg.Archive.sign(m.cfg.Key, signsTail, t.fields())
	r.sent, r.notice, m.renewedAt, m.sweptAt = next, t, now.Mono, now.Mono
	m.openRound(now, t.Setups, t.Seq)
	return nil
}

func (m *Machine) openRound(now clock.Instant, setups []*Setup, seq uint64) {
	r := &m.reign
	r.beganAt, r.waitingAt = m.stamp(now), min(r.waitingAt, now.Mono)
	r.rounds = append(r.rounds, &round{why: toAppend, setups: setups, seq: seq, beganAt: r.beganAt, receipts: make([]receipt, 0, len(m.witnesses)+1)})
}
