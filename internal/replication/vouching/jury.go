package vouching

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/manifest"
)

// Closable reports whether a manifest's pledge is one whose witnesses may close it: it names six, and no mirror.
func Closable(m *manifest.Manifest) bool {
	p := m.Standing.Own
	return p != nil && p.Kind == pledge.Manifest && p.Mirror == 0 && len(p.Witnesses) == pledge.MaxWitnesses
}

// Closing returns what a juror may take up about a member, if enough of its witnesses have closed it or enough jurors carry it.
func (ps Pledges) Closing(id wire.NodeID) (pledge.Closing, bool) {
	member, m := ps.pledged(id)
	if m == nil || !Closable(m) {
		return pledge.Closing{}, false
	}
	_, ok := ps.vouched(member, m.Standing.Own.Witnesses, rules.ClosingQuorum, func(s *pledge.Standing, h pledge.Held) bool {
		return bearsOut(h, m) && s.Absences.Closes(id, ps.view.Roster.Version())
	})
	if !ok {
		_, ok = ps.carried(m)
	}
	return pledge.Closing{Owner: id, Edition: m.Edition()}, ok
}

// Listers counts the witnesses that bear a member's manifest out, by beats that are younger than some age.
func (ps Pledges) Listers(id wire.NodeID, age time.Duration) (count int) {
	_, m := ps.pledged(id)
	if m == nil {
		return 0
	}
	for _, witness := range m.Standing.Own.Witnesses {
		if e := ps.view.Entry(witness); e.Fresh(ps.now) && ps.now.Age(e.Vouched) < age {
			if h, holds := e.Manifest.Standing.Holds(id); holds && bearsOut(h, m) {
				count++
			}
		}
	}
	return count
}

// carried reports whether enough fresh jurors carry a closing that a manifest covers. Its owner has then acknowledged
// no later write before asOf, since that takes the assent of one of them.
func (ps Pledges) carried(m *manifest.Manifest) (asOf clock.Instant, ok bool) {
	v := ps.view
	if v.Carriers == 0 || !ps.current || !Closable(m) {
		return asOf, false
	}
	jury, version := placement.Jury(v, m.Owner), v.Roster.Version()
	need := rules.CarryingQuorum(len(jury))
	asOf = ps.currentAt
	for i := 0; need > 0 && need <= len(jury)-i; i++ {
		if e := v.Entry(jury[i]); e.RosterVersion == version && e.Fresh(ps.now) && e.Manifest.Standing.Absences.Carries(m.Owner, m.Edition(), version) {
			asOf, need = ps.older(asOf, e.Vouched), need-1
		}
	}
	return asOf, need == 0
}
