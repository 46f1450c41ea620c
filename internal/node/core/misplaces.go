package core

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// misplaces is answer.Config.Misplaces for an archive. A planner of 0.4.0, which offers no substitutes, keeps a reader's
// places by ID alone. So it loses that of a member whose ID has changed, by a merge or by a second admission.
// A mirror that was made after a drop never hears of it, so at a mirror any change of stewards counts.
func misplaces(planner wire.Path, chain *roster.Chain, archive string, isMirror bool) bool {
	r := chain.Current()
	self, ok := r.ByArchive(archive)
	return ok && (self.Contested || chain.Dropped(self.Key) || isMirror && r.MayHaveRenumbered(self.ID)) && !planner.Offers.Has(wire.OffersSubstitutes)
}

func (m *Member) misplaces(planner wire.MachineID) bool {
	return misplaces(m.cfg.Net.Path(planner), m.cfg.Chain, m.Self.Archive, false)
}

func (m *Mirror) misplaces(planner wire.MachineID) bool {
	chain := m.chain.Load()
	return chain != nil && misplaces(m.cfg.Net.Path(planner), chain, m.archive, true)
}
