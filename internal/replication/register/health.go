package register

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/rules"
)

// A machine lapses when a quorum of its witnesses leave it without a reply for rules.ReplyTime, and the first machine also
// when the lead is taken from it, unless its probation invited that. One lapse costs nothing.
// A machine that relapses is on probation: while the other machine is sound, it leaves the lead to that one, and at first asks for
// no lease, so that no read or write waits for it. This decides only who asks for what, and no promise rests on it.

const (
	// A probation counts from the end of a relapse. It grows with the series of lapses, within these bounds.
	probationLeast, probationMost = 15 * time.Second, 2 * time.Minute
	// forgetAfter is how long after a lapse, or its probation, the next is no relapse.
	forgetAfter = time.Minute
	// briefSeries is how long a series may be one passing fault.
	briefSeries = time.Minute
)

// health is what a process remembers of its own lapses.
type health struct {
	inTouch bool
	// firstAt is when the first lapse of a series ended, and backAt when the last did, or never while it lasts.
	firstAt, backAt time.Duration
	probation       time.Duration
	// retried says that the machine has claimed the lead after a probation of this series.
	retried bool
	// excusedTo is when the witnesses of the newest setup have had time to answer.
	excusedTo time.Duration
}

// note takes whether a quorum is answering.
func (h *health) note(now time.Duration, inTouch bool) {
	switch lapses := h.inTouch && !inTouch; {
	case lapses && h.probation == 0 && now < h.firstAt+rules.ReplyTime: // it is still the first
		h.backAt = never
	case lapses && h.remembers(now):
		h.probation, h.backAt = probationLeast, never
	case lapses:
		h.probation, h.firstAt, h.backAt, h.retried = 0, never, never, false
	case inTouch && h.backAt == never:
		if h.firstAt, h.backAt = min(h.firstAt, now), now; h.probation > 0 {
			h.probation = h.nextProbation(now)
		}
	}
	h.inTouch = inTouch
}

// remembers reports whether a lapse would now be a relapse.
func (h *health) remembers(now time.Duration) bool { return now < h.backAt+h.probation+forgetAfter }

// nextProbation is a third of the series so far. Once one has proved too short, all of the series beyond briefSeries is added.
func (h *health) nextProbation(now time.Duration) time.Duration {
	series := now - h.firstAt
	next := max(series/3, probationLeast)
	if h.retried {
		next += max(series-briefSeries, 0)
	}
	return min(next, probationMost)
}

func (h *health) onProbation(now clock.Instant) bool {
	return h.probation > 0 && now.Mono < h.backAt+h.probation
}

// justRelapsed reports whether a probation is in its first part.
func (h *health) justRelapsed(now clock.Instant) bool {
	return h.probation > 0 && now.Mono < h.backAt+probationLeast
}

func (m *Machine) timeReplies(now clock.Instant) {
	for _, p := range m.witnesses {
		if p.heard.exists() {
			p.least = min(cmp.Or(p.least, never), p.heard.took())
		}
	}
}

func (m *Machine) checkHealth(now clock.Instant) {
	m.timeReplies(now)
	inTouch := m.agree(m.inForce(), toHold, func(p *peer) (bool, Standing) { return p.heard.fresh(now), Voting })
	if inTouch || now.Mono >= m.health.excusedTo {
		m.health.note(now.Mono, inTouch)
	}
	if h := &m.health; m.first && m.state == Claiming && h.probation > 0 && !h.onProbation(now) {
		h.retried = true
	}
	if m.watched <= m.showable || m.watched > m.last {
		m.watched, m.watchedAt = m.last, now.Mono
	}
	was := m.aside
	if m.aside = m.standsAside(now); was && !m.aside {
		m.sweptAt, m.eagerSince = longAgo, never
	}
}

// outranks reports whether this machine is fitter to lead than one whose requests, or whose witness's Report, have some flags.
// Of two on probation, the first is. Witnesses that fail put both on probation, so the second allows for the first's ending later.
func (m *Machine) outranks(now clock.Instant, leader Flags) bool {
	return leader&shaky != 0 && (m.first || !m.health.onProbation(now.Add(-rules.ReplyTime)))
}

// defers reports whether the machine hears a leader, and leaves it the lead. A take-over fails the writes on their way,
// so a second machine does so even to one that it outranks, until that holds up its reads.
func (m *Machine) defers(now clock.Instant) bool {
	return m.hearsLeader(now) && (!m.outranks(now, m.leaderFlags) || !m.first && !m.heldUp(now))
}

// heldUp reports whether an entry has long been pending here, or is so while the machine has no lease.
func (m *Machine) heldUp(now clock.Instant) bool {
	return m.watched > m.showable && (m.reached(now, m.watchedAt+2*retryLeast) || !m.Status().Leased(now))
}

// standsAside reports whether the machine has just relapsed, and cannot tell that the leader is gone or on probation too.
// One whose disk is failing counts as that.
func (m *Machine) standsAside(now clock.Instant) bool {
	if m.state != Following || !m.health.justRelapsed(now) && !m.fitness.failing {
		return false
	}
	if m.hearsLeader(now) {
		return m.leaderFlags&shaky == 0
	}
	return !m.agree(m.judged(), toRead, func(p *peer) (bool, Standing) {
		return p.heard.fresh(now) && (p.quiet >= quietTime || p.flags&shaky != 0), Voting
	})
}

// stillSlow reports whether the machine has lately lapsed, and too few witnesses answer it as promptly as they can.
// A claim would then depose the other machine, and probably fail.
func (m *Machine) stillSlow(now clock.Instant) bool {
	return m.health.remembers(now.Mono) && !m.agree(m.judged(), toHold, func(p *peer) (bool, Standing) { return p.prompt(now), Voting })
}

// holdsBack reports whether a first machine's probation, network or disk keeps it from claiming. It gives a claim that has just deposed it time
// to succeed. Only the first machine can close the register or change it, so it waits less for those.
// But once a hand-back has failed, its own network is the likely reason why it wants other witnesses.
func (m *Machine) holdsBack(now clock.Instant) bool {
	switch {
	case m.wantsChange() && !m.health.justRelapsed(now) && !m.health.retried && !m.stillSlow(now):
		return false
	case !m.health.onProbation(now) && !m.stillSlow(now) && !m.fitness.unfit, m.mandate.Want.Final, slices.ContainsFunc(m.judged(), m.orphaned):
		return false
	}
	return m.highest > m.claim.Epoch && !m.reached(now, m.since+rules.ReplyTime) || !m.leaderGone(now, toClaim)
}
