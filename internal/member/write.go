package member

import (
	"errors"
	"time"

	"tidewater/internal/planner"
	"tidewater/internal/record"
	"tidewater/internal/store"
	"tidewater/internal/witness"
)

// Ack is the outcome of a write that reached the store.
type Ack struct {
	Token planner.Token
	// Wait is how long to hold the reply back, until no search can return a deleted record.
	Wait time.Duration
}

// Write applies a batch. The order of its steps is what makes an acknowledgement safe:
//
//  1. The pledge admits the records, so a silent node is never ruled out wrongly.
//  2. The summary widens, so no beat vouches for a manifest that lacks them.
//  3. The store syncs them.
//  4. The mark and the witnesses learn the sequence, so a rolled-back disk is noticed.
//  5. Deletes wait out the searches that hold their records.
//
// store.ErrNotFound comes with an Ack too: it may be the retry of a delete whose
// first attempt is still waiting.
func (m *Member) Write(ops []store.Op) (Ack, error) {
	records := make([]*record.Record, 0, len(ops))
	var deleted []string
	for _, op := range ops {
		if op.Kind == store.Delete {
			deleted = append(deleted, op.ID)
		} else {
			records = append(records, op.Record)
		}
	}
	release, err := m.Witness.Admit(records)
	if err != nil {
		return Ack{}, err
	}
	defer release()
	incarnation := m.Witness.Status().Incarnation

	widened := m.Publisher.Widen(records)
	seq, applied := m.Store.Apply(ops)
	widened()
	if store.Refused(applied) && !m.Witness.Status().Answers {
		return Ack{}, witness.ErrRecovering // the disk may be old, so it proves nothing about an id
	}
	if errors.Is(applied, store.ErrNotFound) {
		seq = m.Store.Seq()
	} else if applied != nil {
		return Ack{}, applied
	}

	now := m.cfg.Clock()
	if err := m.Witness.Committed(now, seq); err != nil {
		return Ack{}, err
	}
	ack := Ack{Token: planner.Token{Archive: m.Self.Archive, Incarnation: incarnation, Seq: seq}}
	if len(deleted) > 0 {
		ack.Wait = m.Answerer.Deleted(now, seq, deleted...)
	}
	return ack, applied
}
