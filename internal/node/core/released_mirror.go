package core

import (
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/replication/witness"
)

// A mirror that its node has named without pairing answers under the lease of witness.Inquirer.

func (m *Mirror) inquire(s *serving) time.Duration {
	id, admitted := m.Self()
	if !admitted {
		return Idle
	}
	return s.inquirer.Tick(m.cfg.Clock(), id.Member(), m.lineage.Load(), m.Chain().Current().Version(), m.Follower.InStep())
}

func (m *Mirror) hearTestimony(s *serving, from wire.ReturnAddress, body []byte) error {
	reached := s.Store.Seq() // first, since the replica has the era of every write that the store shows
	steps, err := s.inquirer.Receive(from.Machine, body, m.lineage.Load(), s.Store, reached)
	if len(steps) > 0 {
		_ = m.CatchUp(steps...) // a step that it cannot take is for its node to bring, or is sent again
	}
	return err
}

func (w *Write) awaitLeases() time.Duration {
	m := w.member
	ends, known := m.Witness.LeasesEnd(w.receipt.Process, w.ticket, len(w.deleted) > 0)
	// A node that has lost its pledge, as by a reset, no longer knows of the leases. The status shows that first.
	if m.Leader != nil && !m.Witness.Status().Writes {
		return w.fail(witness.ErrRecovering)
	}
	if w.leased = max(w.leased, ends); !known {
		return w.stay(pledgePoll)
	}
	w.beginHolding()
	return 0
}
