package core

import "tidewater/internal/replication/witness"

// HoldsAcknowledged returns an error unless a store that has reached seq holds every write
// that this node has noted as acknowledged. It asks no witness, so it cannot tell if the note is old too.
func (m *Member) HoldsAcknowledged(seq uint64) error {
	acknowledged, err := witness.ReadAcknowledged(m.cfg.Home)
	if err != nil {
		return err
	}
	return acknowledged.HeldBy(m.cfg.Data, seq)
}
