package core

import (
	"errors"
	"time"

	"tidewater/internal/membership/witness"
	"tidewater/internal/model/record"
	"tidewater/internal/search/answer"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/datadir"
	"tidewater/internal/storage/store"
)

// opOverhead is more than the log adds to a record and its id.
const opOverhead = 32

// Ack is the outcome of a write that reached the store.
type Ack struct {
	Token planner.Token
	// Ticket, unless it is nil, must be done before any reply. The caller steps or abandons it.
	Ticket *Ticket
	// Wait is how long to hold the reply back, until no search can return a deleted record.
	Wait time.Duration
	// Holds, unless it is nil, can show later that less will do.
	Holds *Holds
}

// EarlierDeletes returns an op that is written alone and changes nothing. It waits as a second attempt
// at every earlier delete would, for a client that no longer knows their ids.
func EarlierDeletes() store.Op {
	return store.Op{Kind: store.Delete, ID: answer.AnyID, MayBeAbsent: true}
}

// Write applies a batch. The order of its steps is what makes an acknowledgement safe:
//
//  1. The pledge admits the records, so a silent node is never ruled out wrongly.
//  2. The summary widens, so no beat vouches for a manifest that lacks them.
//  3. The store syncs them.
//  4. The mirror, if there is one, syncs them too, and its searches see them.
//  5. The mark learns the sequence, so a rolled-back data folder is noticed.
//  6. A write quorum of witnesses sync the summary and the sequence, if the pledge is manifest.
//     They can then describe a silent node, show up a rolled-back machine, and stop an outdated copy.
//  7. Any other process of the mirror, such as a copy of its folder, stops answering.
//  8. Deletes wait out the searches that hold their records, on either machine.
//
// A refusal by the store comes with an Ack too. It tells of earlier writes, which may
// still be waiting: the first attempt of a delete, say.
func (m *Member) Write(ops []store.Op) (Ack, error) {
	records := make([]*record.Record, 0, len(ops))
	var deleted []string
	var size int64
	for _, op := range ops {
		if op.Kind == store.Delete {
			deleted = append(deleted, op.ID)
		} else {
			records, size = append(records, op.Record), size+int64(len(op.Record.JSON)+len(op.Record.ID)+opOverhead)
		}
	}
	if len(ops) == 1 && ops[0].MayBeAbsent && ops[0].ID == answer.AnyID {
		ops = nil
	}
	if len(records) > 0 {
		if err := m.keepReserve(); err != nil {
			return Ack{}, err
		}
	}
	release, err := m.Witness.Admit(records)
	if err != nil {
		return Ack{}, err
	}
	defer release()
	if m.Leader != nil {
		if size > 0 { // the store may commit all that are in flight as one
			defer m.inFlight.Add(-size)
			size = m.inFlight.Add(size)
		}
		if err := m.Leader.Admit(size); err != nil {
			return Ack{}, err
		}
	}
	era := m.Witness.EraName()

	widened := m.Publisher.Widen(records)
	seq, applied := m.Store.Apply(ops)
	widened()
	if store.Refused(applied) && !m.Witness.Status().Answers {
		return Ack{}, witness.ErrRecovering // the disk may be old, so it proves nothing about an id
	}
	if store.Refused(applied) {
		seq = m.Store.Seq()
	} else if applied != nil {
		return Ack{}, applied
	}

	now, t := m.cfg.Clock(), &Ticket{member: m, seq: seq}
	ack := Ack{Token: planner.Token{Archive: m.Self.Archive, Incarnation: era, Seq: seq}, Ticket: t}
	if len(deleted) > 0 && (applied == nil || errors.Is(applied, store.ErrNotFound)) {
		t.deleted, ack.Wait = deleted, m.Answerer.Deleted(now, seq, deleted...)
		ack.Holds = &Holds{ticket: t, own: now.Mono + ack.Wait}
	}
	if m.Leader != nil {
		t.shipped = m.Leader.Ship(t.deleted)
		return ack, applied
	}
	if err := t.commit(now); err != nil {
		return Ack{}, err
	}
	if t.witnessed == nil {
		ack.Ticket = nil
	}
	return ack, applied
}

func (m *Member) keepReserve() error {
	if m.cfg.Reserve == nil {
		return nil
	}
	return m.cfg.Reserve.Fill(datadir.ReserveSize(m.Store.SegmentBytes()))
}
