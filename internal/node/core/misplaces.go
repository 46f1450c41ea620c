package core

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// misplaces is answer.Config.Misplaces for an archive. A planner of 0.4.0, which offers no substitutes, keeps a reader's
// places by ID alone. So it loses that of a member whose ID has changed, by a merge or by a second admission.
func misplaces(planner wire.Path, chain *roster.Chain, archive string) bool {
	self, ok := chain.Current().ByArchive(archive)
	return ok && (self.Contested || chain.Dropped(self.Key)) && !planner.Offers.Has(wire.OffersSubstitutes)
}

func (m *Member) misplaces(planner wire.MachineID) bool {
	return misplaces(m.cfg.Net.Path(planner), m.cfg.Chain, m.Self.Archive)
}

func (m *Mirror) misplaces(planner wire.MachineID) bool {
	chain := m.chain.Load()
	return chain != nil && misplaces(m.cfg.Net.Path(planner), chain, m.archive)
}
