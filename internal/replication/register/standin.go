package register

import (
	"slices"

	"tidewater/internal/replication/rules"
)

// StandIn has a second machine take over if nobody leads, though it has no write to make.
func (m *Machine) StandIn() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := m.cfg.Clock(); m.state == Following && !m.hearsLeader(now) {
		m.standInAt = now.Mono
		m.cfg.Wake(Talking)
	}
}

// onlyStandsIn reports whether the leader should give way even to a first machine on probation. No write made it take over,
// and with so few witnesses neither machine could lead once one of them stops.
func (m *Machine) onlyStandsIn() bool {
	return m.state.Leads() && m.reign.standIn &&
		slices.ContainsFunc(m.inForce(), func(s *Setup) bool { return rules.ClaimQuorum(len(s.Witnesses)) >= len(s.Witnesses) })
}
