package register

import (
	"slices"
	"time"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/rules"
)

// purpose is what a quorum is for.
type purpose uint8

const (
	toClaim purpose = iota
	toAppend
	toRead // a lease, or the poll that catches a witness up
	toHold // the lease of a first machine that leads
)

// quorum is rule 1: how many of some witnesses a machine needs, and whether only votes count. The first machine needs fewer,
// since its own folder holds every entry that so few have stored. The second makes up for that folder.
func quorum(first bool, why purpose, witnesses int) (need int, votesOnly bool) {
	switch {
	case !first && why <= toAppend:
		return rules.SecondQuorum(witnesses), true
	case !first:
		return rules.ReadQuorum(witnesses), true
	case why == toClaim:
		return rules.ClaimQuorum(witnesses), false
	case why == toAppend:
		return rules.WriteQuorum(witnesses), true
	case why == toHold:
		return rules.LeaseQuorum(witnesses), true
	}
	return rules.ReadQuorum(witnesses), false
}

// SecondCanLead reports whether so many witnesses can make a quorum for the second machine.
func SecondCanLead(witnesses int) bool {
	need, _ := quorum(false, toClaim, witnesses)
	return need <= witnesses
}

// quorumIn is this machine's quorum in a setup. If that is thin, the one witness that holds the second machine's last write may
// have gone back to an earlier disk. It cannot always tell, but it does not vote until it has caught up.
func (m *Machine) quorumIn(s *Setup, why purpose) (need int, votesOnly bool) {
	need, votesOnly = quorum(m.first, why, len(s.Witnesses))
	if m.founding() {
		need = min(need, rules.WriteQuorum(len(s.Witnesses)))
	}
	return need, votesOnly || m.thin(s)
}

// founding reports whether the machine is beginning a register that no other process can have begun, so that a read quorum has nothing to
// find. Any other first has such a quorum store its claim on the node's key, and every Report names the claim that is held.
func (m *Machine) founding() bool {
	return m.mandate.Fresh && m.best == &noTail && (!m.open() || m.state == Settling && m.reign.source == 0) &&
		m.mandate.Holder != 0 && !slices.ContainsFunc(m.witnesses, func(p *peer) bool { return p.heard.exists() && p.holder != m.mandate.Holder })
}

// thin reports whether removals may have left at most one witness of a quorum of the second machine's.
func (m *Machine) thin(s *Setup) bool {
	second, _ := quorum(false, toAppend, len(s.Witnesses))
	return m.state != Serving && m.removedFrom(s) >= second-1
}

func (m *Machine) removedFrom(s *Setup) (removed int) {
	for _, key := range s.Witnesses {
		if m.witness(key) == nil {
			removed++
		}
	}
	return removed
}

// ballot returns from when a peer's word counts, and how much. Lower is better, so it may give an age too. Never is no word.
type ballot func(*peer) (time.Duration, Standing)

// when returns the lowest value at which there is a quorum in each of some setups, or never.
func (m *Machine) when(setups []*Setup, why purpose, of ballot) time.Duration {
	at := longAgo
	for _, s := range setups {
		at = max(at, m.whenIn(s, why, of))
	}
	return at
}

// agree reports whether there is a quorum in each of some setups.
func (m *Machine) agree(setups []*Setup, why purpose, of func(*peer) (bool, Standing)) bool {
	return m.when(setups, why, func(p *peer) (time.Duration, Standing) {
		if yes, standing := of(p); yes {
			return 0, standing
		}
		return never, Refusing
	}) < never
}

func (m *Machine) whenIn(s *Setup, why purpose, of ballot) time.Duration {
	need, votesOnly := m.quorumIn(s, why)
	var buf [pledge.MaxWitnesses]time.Duration
	counted, all, removed := buf[:0], longAgo, 0
	for _, key := range s.Witnesses {
		p := m.witness(key)
		if p == nil {
			if removed++; removed == len(s.Witnesses) { // they may run on, unaware, and grant the second machine its lease
				all = never
			}
			continue
		}
		at, standing := of(p)
		if standing == Refusing || votesOnly && standing != Voting {
			at = never
		}
		if all = max(all, at); standing != Forgetful {
			counted = append(counted, at)
		}
	}
	at := never
	if slices.Sort(counted); need > 0 && len(counted) >= need {
		at = counted[need-1]
	}
	switch { // rule 25
	case !m.first || m.state == Serving:
		return at
	case !m.orphaned(s):
		return min(at, all)
	}
	// Nobody catches up the witnesses of such a setup, so any number may have forgotten. All will do if the rest meet each quorum.
	if second, _ := quorum(false, toAppend, len(s.Witnesses)); len(s.Witnesses)-len(counted) < second {
		at = min(at, all)
	}
	onWord := m.vouchedAt != never || m.lossAccepted()
	switch {
	case why >= toRead:
		return at
	case onWord && (m.mandate.Want.Second == Key{} || m.mandate.GivesUpSecond): // the operator has dropped the second machine, or its writes
		return longAgo
	case onWord && why == toAppend && s.Second != (Key{}) && s.Second != m.mandate.Want.Second: // or replaced it by one that can promise, but takes no tail of this register
		return longAgo
	}
	// A second machine that has had no lease may be an old copy, unless the operator vouches.
	if byOther, standing := of(&m.other); standing == Voting || standing == Abstaining && onWord {
		return min(at, byOther)
	}
	return at
}

// orphaned reports whether a roster's step may have left too few of a setup's witnesses, or too few that vote, to meet each quorum
// of the second machine's. The first then has that machine stand in for them, and closes the register.
func (m *Machine) orphaned(s *Setup) bool {
	need, _ := quorum(false, toAppend, len(s.Witnesses))
	restarted := func(key Key) bool {
		p := m.witness(key)
		return p != nil && (p.heard.standing == Forgetful || p.heard.standing == Abstaining)
	}
	if m.thin(s) && slices.ContainsFunc(s.Witnesses, restarted) {
		return true
	}
	removed := m.removedFrom(s)
	return m.state != Serving && (removed > 0 && removed >= min(need, len(s.Witnesses)) || s.Number < m.mandate.LeastNumber)
}
