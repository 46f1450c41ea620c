package register

import (
	"cmp"
	"slices"
	"sync/atomic"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/rules"
)

// Status is what a Machine last made known of itself.
type Status struct {
	Stance
	// Mirrored is the last entry that is shown, and that the other machine has confirmed to this leader.
	Floor, Mirrored uint64
	// Backlog is how many bytes of entries a leader's witnesses hold.
	Backlog int

	// Proven is when a Sole machine last began a round that was committed, or zero. A write quorum have held its claim since.
	Proven clock.Instant
	// leased and led are when the lease began, and the last one that was asked for as the leader. They are zero if there is none.
	leased, led clock.Instant
}

// Stance is the part of a Status whose changes are announced.
type Stance struct {
	State State
	// Epoch is the highest that this machine has promised. LogEpoch is that in which its log was stored.
	Epoch, LogEpoch uint64
	// Number is that of the log's last setup, and Settled that of the last whose change has ended.
	Number, Settled uint64
	// Open says that the log has a register, and Closed that it had one whose final setup is shown.
	Open, Closed bool
	// Dismissed says that this process closed it by a write quorum, so that no copy of the second machine can have a lease.
	Dismissed bool
	// Paired says that the other machine has confirmed the register's first entry, and InStep that it is keeping up with a leader.
	Paired, InStep bool
	// Linked says that the other machine is connected, however slow it is.
	Linked bool
	// Backed says that every witness that answers a leader votes, so that the other machine could do without it.
	Backed      bool
	DeletesOnly bool
	// Alone says that no other process of the first machine has a lease at a quorum of the witnesses. It is kept only until this one may lead.
	Alone bool
	// Unheard says that a machine is Stranded, and that its former witnesses could end that by answering.
	Unheard bool
	// Lacks is the last entry that a first machine knows of while it is Behind, and otherwise zero.
	Lacks Point
	// Holders counts the witnesses of a Sole machine for which Holder is not zero.
	Holders int
	// Failing says that the last sync of the log failed.
	Failing  bool
	Handover Handover
	// Answers says that the machine had a lease, or needed none.
	Answers bool
	free    bool
}

// Status returns the present one without waiting. The caller must not change it.
func (m *Machine) Status() *Status { return m.status.Load() }

func (m *Machine) publish(now clock.Instant) {
	old, terms := m.Status(), m.terms.at(m.shown)
	newest := terms.newest()
	next := Status{Floor: min(m.floor, m.shown), Mirrored: min(m.shown, m.other.receipt.holds.Seq), Backlog: m.reign.sent.bytes, leased: old.leased, led: old.led}
	next.Stance = Stance{
		State: m.state, Epoch: m.promised(), LogEpoch: m.epoch, Number: newest.Number, Open: newest != &noSetup && !m.closed, Closed: m.closed, Dismissed: m.closed && m.dismissedIn == m.epoch,
		Paired: terms.Paired, InStep: m.inStep(now), Linked: m.cfg.Link.Up(), DeletesOnly: newest.DeletesOnly, free: m.needsNoLease(),
	}
	next.Failing, next.Handover = m.fitness.failing, m.handover(now)
	if newest != &noSetup && m.shown > newest.Seq {
		next.Settled = terms.Setups[0].Number
	}
	if m.first && !m.state.unpaired() && !m.mandate.MayLead {
		next.Alone = m.agree(m.judged(), toClaim, func(p *peer) (bool, Standing) {
			runs := func(l Lease) bool { return !l.OfSecond && l.Age < rules.LeaseTime }
			return p.heard.fresh(now) && !slices.ContainsFunc(p.heard.leases, runs), p.heard.standing
		})
	}
	if m.first && m.state == Behind {
		next.Lacks = m.best.lastEntry()
	}
	next.Backed = m.state.Leads() && !slices.ContainsFunc(m.witnesses, func(p *peer) bool { return p.heard.fresh(now) && p.heard.standing != Voting })
	next.Unheard = m.state == Stranded && m.agree(m.judged(), toClaim, func(p *peer) (bool, Standing) {
		return p != &m.other, cmp.Or(p.heard.standing, Abstaining)
	})
	if next.Proven = old.Proven; m.state == Serving {
		next.Proven = m.reign.proven
		for _, p := range m.witnesses {
			if m.holdsPledge(p) {
				next.Holders++
			}
		}
	}
	if m.regrant {
		next.leased, next.led = m.leases(now)
		m.regrant = false
	}
	if next.Answers = next.Leased(now); next == *old {
		return
	}
	if m.status.Store(new(next)); next.Stance != old.Stance {
		m.cfg.Changed()
	}
}

func (m *Machine) inStep(now clock.Instant) bool {
	if m.state.Leads() {
		return m.cfg.Link.Up() && m.other.receipt.fresh(now)
	}
	return m.hearsLeader(now)
}

// Stats counts what a Machine has done since Open.
type Stats struct {
	Wins    uint64 // epochs
	Rounds  uint64 // that a quorum has stored
	Appends uint64 // sent, to one witness each
}

type counters struct{ wins, rounds, appends atomic.Uint64 }

// Stats returns the counters.
func (m *Machine) Stats() Stats {
	return Stats{m.counts.wins.Load(), m.counts.rounds.Load(), m.counts.appends.Load()}
}
