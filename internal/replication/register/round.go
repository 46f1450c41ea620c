package register

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/rules"
)

// round is a leader's sending of one tail. It is committed once a quorum have given receipts within rules.ReplyTime of each other,
// and free once no process that lacks its entries has a lease. They are then shown (rule 7).
type round struct {
	why     purpose
	setups  []*Setup
	seq     uint64
	beganAt time.Duration

	committed, free bool
	// unwitnessed says that the other machine may have stood in for the witnesses, so planners may not hear of its entries.
	unwitnessed bool
	committedAt time.Duration
	receipts    []receipt
	// reached is the process of the other machine that has stored the tail, or zero.
	reached uint64
}

// receipt is one peer's part in a round.
type receipt struct {
	from *peer
	reply
}

func (r *round) of(p *peer) *reply {
	for i := range r.receipts {
		if r.receipts[i].from == p {
			return &r.receipts[i].reply
		}
	}
	return nil
}

// counts reports whether a reply shows that its sender holds the round's tail.
func (r *round) counts(now clock.Instant, by *reply) bool {
	return by.fresh(now) && by.asked.Mono >= r.beganAt && by.holds.Seq >= r.seq
}

// add keeps a peer's first reply that counts. Any lease that it gives later is counted only by a process that has the tail.
func (r *round) add(now clock.Instant, p *peer, by *reply) {
	if r.counts(now, by) && r.of(p) == nil {
		r.receipts = append(r.receipts, receipt{p, *by})
	}
}

// dismisses reports whether the round closes the register by a full write quorum, with nobody standing in.
func (r *round) dismisses(now clock.Instant) bool {
	return len(r.setups) > 0 && r.setups[0].Final && !slices.ContainsFunc(r.setups, func(s *Setup) bool {
		stored := 0
		for _, by := range r.receipts {
			if by.fresh(now) && slices.Contains(s.Witnesses, by.from.key) {
				stored++
			}
		}
		return stored < rules.WriteQuorum(len(s.Witnesses))
	})
}

// over returns when the leases that a quorum of a round's receipts list have ended. Any quorum lists every lease that counts,
// so a witness that has just started, or lies, holds nothing back. End gives the end of a lease that was asked for at a time.
func (m *Machine) over(r *round, end func(l Lease, at time.Duration) time.Duration) time.Duration {
	if r == nil {
		return longAgo
	}
	until := longAgo
	for _, s := range r.setups {
		var buf [pledge.MaxWitnesses]time.Duration
		ends, all, heard := buf[:0], longAgo, false
		for i := range r.receipts {
			if by := &r.receipts[i]; slices.Contains(s.Witnesses, by.from.key) {
				last := m.lastLease(r, by, end)
				if all, heard = max(all, last), true; by.standing != Forgetful {
					ends = append(ends, last)
				}
			}
		}
		if need, _ := quorum(m.first, r.why, len(s.Witnesses)); len(ends) >= need {
			slices.Sort(ends)
			all = ends[need-1]
		} else if !heard || r.unwitnessed {
			all = end(Lease{}, r.committedAt)
		}
		until = max(until, all)
	}
	return until
}

func (m *Machine) lastLease(r *round, by *receipt, end func(l Lease, at time.Duration) time.Duration) time.Duration {
	last := longAgo
	for _, l := range by.leases {
		// The appends of a first machine meet every lease but that of another of its own processes, which its promises do.
		if at := by.cameAt - l.Age; (r.why == toAppend || !l.OfSecond) && (l.Process != 0 || at >= m.drains.noneBefore) {
			last = max(last, end(l, at))
		}
	}
	return last
}

// freeAt returns when a committed round may be shown.
func (m *Machine) freeAt(r *round) time.Duration {
	end := func(l Lease, at time.Duration) time.Duration {
		switch {
		case l.Process != 0 && (l.Process == r.reached || l.Process == m.predecessor && m.mandate.SawEnd):
			return longAgo
		case l.Led != 0 && l.Led == m.reign.source && r.seq == m.reign.base: // it has these entries, and soon stops reading past them
			return at + rules.LeadTime
		}
		return at + rules.LeaseTime
	}
	return max(m.over(r, end), m.over(m.reign.fence, end))
}

// tally takes each round as far as the receipts allow.
func (m *Machine) tally(now clock.Instant) {
	g := &m.reign
	for i, r := range g.rounds {
		if !r.committed && m.agree(r.setups, toAppend, func(p *peer) (bool, Standing) { return r.counts(now, &p.receipt), p.receipt.standing }) {
			r.committed, r.committedAt, g.usual = true, now.Mono, smooth(g.usual, now.Mono-r.beganAt)
			if g.waitingAt = never; i+1 < len(g.rounds) {
				g.waitingAt = g.rounds[i+1].beganAt
			}
			r.unwitnessed = slices.ContainsFunc(r.setups, m.orphaned)
			if m.counts.rounds.Add(1); len(r.setups) > 0 {
				g.proven = now.Add(-min(max(now.Mono-r.beganAt, 0), rules.ReplyTime))
			}
		}
		if !r.committed {
			continue
		}
		m.eachPeer(func(p *peer) { r.add(now, p, &p.receipt) })
		if by := &m.other.receipt; r.reached == 0 && by.holds.Epoch == g.epoch && by.holds.Seq >= r.seq {
			r.reached = m.other.process
		}
		if !r.free && r.dismisses(now) {
			m.dismissedIn = g.epoch
		}
		synced := m.synced.Epoch == g.epoch && m.synced.Seq >= r.seq
		if !r.free && (m.state == Serving || synced && m.reached(now, m.freeAt(r))) {
			r.free = true
			m.reveal(r.seq)
		}
		if r.free && m.state == Settling && m.shown >= r.seq {
			m.settle(now, r)
		}
	}
	last := len(g.rounds) - 1
	for len(g.rounds) > 0 && m.spentRound(now.Mono, g.rounds[0], g.rounds[last]) && m.state != Settling || len(g.rounds) > 1 && !g.rounds[0].committed && g.rounds[1].committed {
		g.rounds[0] = nil
		g.rounds, last = g.rounds[1:], last-1
	}
}

// spentRound reports whether further receipts are of no use to a round. The newest stands for any that is not committed.
// A delete of a pair's may gain by one after its ticket is done.
func (m *Machine) spentRound(now time.Duration, r, newest *round) bool {
	if !r.free {
		return !r.committed && r != newest && now >= r.beganAt+rules.ReplyTime
	}
	wanted := len(m.reign.tickets) > 0 && m.reign.tickets[0].after < r.beganAt
	return now >= r.committedAt+lingerTime || !wanted && (m.state == Serving || len(r.receipts) > len(m.witnesses))
}

// settle ends Settling, once the adopted log is shown.
func (m *Machine) settle(now clock.Instant, r *round) {
	if len(r.setups) > 1 {
		m.drains.changedAt = now.Mono
	}
	if m.terms.newest().Final {
		m.enter(now, Closing)
	} else {
		m.enter(now, Leading)
	}
}

// smooth moves an average wait a quarter of the way to a sample. The sample is capped, so that one pause is soon forgotten.
func smooth(usual, sample time.Duration) time.Duration {
	if sample = min(sample, renewEvery); usual == 0 {
		return sample
	}
	return usual + (sample-usual)/4
}
