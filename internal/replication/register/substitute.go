package register

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
)

// A second machine that leads replaces a witness that is gone, by a change like any other (rule 15). It cannot sign the member's
// pledge, so the substitute serves only the register: the manifest names just the pledge's witnesses that remain, and a read quorum
// of those meets every quorum of the setup. The first machine changes back to its pledge before it takes a write.
// Planners need such a read quorum to judge a silent archive, so the second machine takes back each of the pledge's that returns.
//
// A dropped witness still testifies to the pledge's others, and has missed every write since. Only six bear that beside a liar.

// substituteAfter is how long a witness may leave a second machine without a reply.
const substituteAfter = time.Minute

// substitution is a reign's search for a substitute.
type substitution struct {
	// next has spare in the place of one witness of from, or is nil. Another spare is tried at until.
	from, next *Setup
	spare      Key
	until      time.Duration
	// tries counts the spares that were tried for a witness that is gone, and recalls the tries of dropped ones.
	tries, recalls int
}

// seekSubstitute chooses the setup that a second machine wants.
func (m *Machine) seekSubstitute(now clock.Instant) {
	s, from := &m.reign.substitution, m.terms.newest()
	if m.first || s.from == from && now.Mono < s.until {
		return
	}
	was := s.next
	s.from, s.next, s.until = from, nil, now.Mono+refreshEvery
	gone := slices.IndexFunc(from.Witnesses, func(key Key) bool {
		p := m.witness(key)
		return p == nil || p.owes && now.Mono >= p.owedSince+substituteAfter
	})
	if gone >= 0 && from.takesSubstitutes() {
		kept := slices.Delete(slices.Clone(from.Witnesses), gone, gone+1)
		spares := slices.DeleteFunc(m.cfg.Witnesses.Spares(m.cfg.Archive.First, kept), func(key Key) bool {
			return key == from.Witnesses[gone] || m.cfg.Witnesses.Path(key).State == wire.Down
		})
		if len(spares) > 0 {
			s.spare, s.tries = spares[s.tries%len(spares)], s.tries+1
			s.next = from.substituted(append(kept, s.spare))
		}
	}
	if s.next == nil {
		s.tries = 0
		m.recall()
	}
	if s.next != was {
		m.meet()
	}
}

// recall wants a dropped witness of the pledge in the place of a substitute, if there is one that may be running.
func (m *Machine) recall() {
	s := &m.reign.substitution
	dropped := slices.DeleteFunc(slices.Clone(s.from.pledged), func(key Key) bool {
		return slices.Contains(s.from.Witnesses, key) || !m.mandate.IsMember(key) || m.cfg.Witnesses.Path(key).State == wire.Down
	})
	if i := slices.Index(s.from.Named(), Key{}); i >= 0 && len(dropped) > 0 && s.from.takesSubstitutes() {
		s.spare, s.recalls = dropped[s.recalls%len(dropped)], s.recalls+1
		s.next = s.from.substituted(slices.Replace(slices.Clone(s.from.Witnesses), i, i+1, s.spare))
	}
}

// substitutesReady reports whether the spare holds the log, and every witness of the next setup could read that.
func (m *Machine) substitutesReady(now clock.Instant) bool {
	s := &m.reign.substitution
	unable := func(key Key) bool { return !m.cfg.Witnesses.Path(key).Offers.Has(wire.OffersSubstitutes) }
	spare := m.witness(s.spare)
	return s.from == m.terms.newest() && spare != nil && spare.receipt.fresh(now) && !slices.ContainsFunc(s.next.Witnesses, unable)
}

func (s *Setup) takesSubstitutes() bool {
	return s.yields && !s.Final && len(s.Witnesses) == pledge.MaxWitnesses
}

// substituted returns an unsigned setup with other witnesses.
func (s *Setup) substituted(witnesses []Key) *Setup {
	next := *s
	if next.Witnesses, next.signed = witnesses, nil; s.base == nil {
		next.base, next.pledged = s, s.Witnesses
	}
	return &next
}

// Named returns the witnesses for a manifest, with the zero Key for each substitute.
func (s *Setup) Named() []Key {
	named := slices.Clone(s.Witnesses)
	for i, key := range named {
		if s.pledged != nil && !slices.Contains(s.pledged, key) {
			named[i] = Key{}
		}
	}
	return named
}

// parseSubstituted is parseSetup for one that either machine may have made.
func parseSubstituted(signed []byte) (*Setup, error) {
	f := fieldsOf(signed)
	if !f.Next() || f.Tag != setupBase {
		return parseSetup(signed)
	}
	base, err := parseSetup(f.Blob())
	f.Check(err)
	s := base.substituted(nil)
	for s.signed = slices.Clone(signed); f.Next(); {
		if f.Tag == setupWitness {
			s.Witnesses = readWitness(&f, s.Witnesses)
		} else {
			f.Unknown()
		}
	}
	if !s.takesSubstitutes() || !base.takesSubstitutes() {
		f.Fail()
	}
	return s, f.Err()
}

// toWrite returns the setups in which a first machine needs a quorum, if it is to claim and then take a write.
func (m *Machine) toWrite(setups []*Setup) []*Setup {
	if m.first && m.terms.newest().base != nil {
		return append(slices.Clip(setups), &m.mandate.Want)
	}
	return setups
}
