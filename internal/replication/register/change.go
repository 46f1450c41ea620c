package register

import (
	"cmp"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/storage/entry"
)

// step is what a leader does next about its setups (rules 15 and 16).
type step uint8

const (
	stay step = iota
	beginChange
	endChange
	closeRegister
)

func (m *Machine) nextStep(now clock.Instant) step {
	t, want := &m.terms, m.want()
	switch newest := t.newest(); {
	case newest.Final || m.state != Leading && m.state != Settling:
	case m.first && (m.state == Leading && (want.Final || want.Second != newest.Second) || slices.ContainsFunc(m.inForce(), m.orphaned)):
		return closeRegister
	case m.state == Settling:
	case t.Ended == 0 && m.shown >= t.Changed:
		return endChange
	case !t.ended(m.shown) || !m.wantsChange():
	case !m.first && !m.substitutesReady(now):
	case m.agree([]*Setup{want}, toAppend, func(p *peer) (bool, Standing) { return p.receipt.fresh(now), Voting }) && m.leasedIn(now, want):
		return beginChange // the new witnesses hold the log already, so neither a write nor the lease waits for them
	}
	return stay
}

// want returns the setup that the machine is to bring about if it leads.
func (m *Machine) want() *Setup { return cmp.Or(m.reign.substitution.next, &m.mandate.Want) }

// wantsChange reports whether that is another than the log's. A merged fork can give a pledge's IDs to other members.
func (m *Machine) wantsChange() bool {
	if !m.first {
		return m.reign.substitution.next != nil
	}
	newest, want := m.terms.newest(), &m.mandate.Want
	joins := func(key Key) bool { return m.witness(key) != nil && !slices.Contains(newest.Witnesses, key) }
	return want.Number > newest.Number || want.Number == newest.Number &&
		(newest.base != nil || !newest.yields || want.DeletesOnly != newest.DeletesOnly || slices.ContainsFunc(want.Witnesses, joins))
}

// changeTerms appends an entry that changes the setups, if one is due. Only Logging calls it.
func (m *Machine) changeTerms() error {
	m.mu.Lock()
	due := m.nextStep(m.cfg.Clock()) != stay
	m.mu.Unlock()
	if !due {
		return nil
	}
	m.adding.Lock()
	defer m.adding.Unlock()
	m.mu.Lock()
	next, e, step := m.note, m.setupEntry(), m.nextStep(m.cfg.Clock())
	switch step {
	case beginChange:
		s := *m.want()
		s.Origin = m.terms.origin()
		next.terms = Terms{Setups: []*Setup{m.terms.newest(), m.signSetup(s)}, Changed: e.Seq, Paired: m.terms.Paired}
	case endChange:
		next.terms.Ended = e.Seq
	case closeRegister:
		next.terms = m.remade(m.inForce(), m.terms.origin(), true)
	case stay:
	}
	m.mu.Unlock()
	if step == stay {
		return nil
	}
	if err := m.cfg.Log.Add(KeepAll, []entry.Entry{e}, entry.Mark{Note: next.encode()}); err != nil {
		return err
	}
	m.update(func(now clock.Instant) {
		m.terms, m.last = next.terms, e.Seq
		if m.needSync(now); step == closeRegister && m.state == Leading {
			m.enter(now, Closing)
		}
		m.meet()
	})
	return nil
}
