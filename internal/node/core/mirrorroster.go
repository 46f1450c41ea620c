package core

import (
	"fmt"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/summary/view"
)

// nodeRosterFile lies in a mirror's folder, and holds the version of the last roster that its node ran with, by vfs.SaveCBOR.
const nodeRosterFile, nodeRosterFormat = "node-roster", 1

// recallNodeRoster passes over a file that is absent or damaged, since the node or its last manifest tells again.
func (m *Mirror) recallNodeRoster() {
	var version uint64
	if vfs.LoadCBOR(m.cfg.Home, nodeRosterFile, nodeRosterFormat, &version) == nil {
		m.ranWith.Store(version)
	}
}

// nodeRanWith takes the version of the node's roster, which other members have confirmed to it.
func (m *Mirror) nodeRanWith(version uint64) {
	if version == 0 || m.ranWith.Load() == version {
		return
	}
	if err := m.joinNodesSide(version); err != nil {
		m.cfg.Failed(fmt.Errorf("giving up a roster that the node has left: %w", err))
		return
	}
	m.ranWith.Store(version)
	if err := vfs.SaveCBOR(m.cfg.Home, nodeRosterFile, nodeRosterFormat, version); err != nil && !vfs.NoRoom(err) {
		m.cfg.Failed(fmt.Errorf("noting the node's roster: %w", err))
	}
}

// joinNodesSide takes the node's roster whole if a change of stewards divides it from the mirror's. That is what the node's
// operator did to give up a side of a fork.
func (m *Mirror) joinNodesSide(version uint64) error {
	m.seating.Lock()
	defer m.seating.Unlock()
	chain := m.Chain()
	if chain == nil || chain.Current().Includes(version) {
		return nil
	}
	file, err := vfs.ReadFile(m.cfg.Home, config.RosterFile)
	if err != nil {
		return err
	}
	nodes, err := roster.ParseFile(file)
	if err != nil || nodes.Version() != version || chain.Merged(nodes) {
		return err
	}
	if chain, err = chain.GiveUpFor(nodes); err == nil {
		m.chain.Store(chain)
		m.rosterChanged(chain.Current())
	}
	return err
}

// standIn has the mirror's manifests say of the roster what its node's did. The node's last manifest may say more than it told the mirror.
func (m *Mirror) standIn(s *seat) {
	var r *roster.Roster
	ranWith := m.ranWith.Load()
	s.View.Read(func(v *view.State) {
		r = v.Roster
		if shown := v.Entries[s.Machine.Member()].Stored; r.Shared(shown) > r.Shared(ranWith) {
			ranWith = shown
		}
	})
	if p := m.Publisher(); p != nil {
		p.StandIn(len(r.Members), ranWith)
	}
}
