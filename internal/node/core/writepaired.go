package core

import (
	"errors"
	"time"

	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
)

// The steps of a Write to an archive whose machines are paired.

// expectedWait is the longest that a write waits while nothing but time stands in its way.
const expectedWait = 15 * time.Second

// takeOverWait is how long a write waits at a second machine for that to win the lead, beyond WriteWait.
const takeOverWait = 2 * time.Second

func (w *Write) admitToRegister() time.Duration {
	r := w.at
	switch {
	case len(w.records) == 0:
	case r.Register.Status().DeletesOnly && (r.cfg.Sealed || w.member == nil):
		return w.refuse(witness.ErrSealed)
	case r.cfg.Sealed: // until the register has the seal, the mirror could still take records
		return w.refuse(witness.ErrPending)
	}
	if w.member != nil && !w.member.Witness.Status().Writes {
		return w.refuse(witness.ErrRecovering)
	}
	err := r.Register.Admit(int(min(w.bytes, LoneWrite)))
	if w.member == nil && errors.Is(err, register.ErrNotLeading) {
		w.began = max(w.began, min(w.now(), w.arrived+takeOverWait))
	}
	if err == nil && w.member != nil && w.member.Leader != nil {
		err = w.member.Leader.AdmitPaired(w.bytes, int64(r.Register.Status().Backlog))
	}
	if err != nil {
		return w.refuse(err)
	}
	w.state = Storing
	return 0
}

// propose makes the write an entry of the log, which is sent and synced from then on.
func (w *Write) propose() time.Duration {
	r := w.at
	if w.batch == nil {
		if ready, err := w.prepare(); err != nil {
			return w.refuse(err)
		} else if !ready {
			w.state = Staging
			return 0
		}
	}
	defer w.discardBatch()
	var err error
	bytes := int(w.bytes)
	if w.staging != nil {
		bytes = len(w.ops)
	}
	widened := r.Publisher.Widen(w.records)
	w.ticket, err = r.Register.Propose(bytes, w.wake, func(epoch, process uint64) (seq uint64, err error) {
		if w.staging != nil && w.stagedIn != epoch {
			return 0, register.ErrDeposed
		}
		if seq, w.err = r.Store.Last(), nil; len(w.ops) > 0 {
			seq, w.err = r.Store.Propose(w.batch, epoch, process)
		}
		if w.err != nil && !store.Refused(w.err) {
			return 0, w.err
		}
		// What accept-loss gives up at the node is counted in entries, so each outcome that its mirror tells needs one.
		if w.member == nil && (w.err != nil || len(w.ops) == 0) {
			if seq, err = r.Store.ProposeNothing(epoch, process); err != nil {
				return 0, err
			}
		}
		if w.err == nil && len(w.records) > 0 {
			r.unshown.add(seq, widened)
			widened, w.staging = func() {}, nil
		}
		run := r.Store.RunOf(seq)
		w.token = planner.Token{Archive: r.archive, Incarnation: witness.RunName(run.Epoch, run.Process), Seq: seq}
		return seq, nil
	})
	if widened(); err != nil {
		return w.refuse(err)
	}
	if w.bytes > 0 && w.member != nil && w.member.Leader != nil {
		w.member.Leader.Proposed(w.bytes)
	}
	if len(w.ops) > 0 && w.ops[0].Queued != nil {
		w.ops[0].Queued()
	}
	w.began, w.state = w.countsFrom()+w.ticket.Paced(), AwaitingRegister
	return 0
}

func (w *Write) awaitRegister() time.Duration {
	r := w.at
	switch progress, wait, err := w.ticket.Step(); {
	case err != nil:
		return w.fail(err)
	case progress == register.Expected:
		w.began = max(w.began, min(w.now(), w.arrived+expectedWait-WriteWait))
		fallthrough
	case progress != register.Done:
		return w.stay(wait)
	}
	if w.quorum = true; w.member != nil {
		if err := w.member.Witness.NoteEntry(r.Store.RunOf(w.token.Seq).Epoch, w.token.Seq); err != nil {
			return w.fail(err)
		}
	}
	if w.err != nil && !errors.Is(w.err, store.ErrNotFound) {
		w.deleted = nil
	}
	if now := r.cfg.Clock(); len(w.deleted) > 0 {
		w.searched, w.leased = now.Mono+r.Answerer.Deleted(now, w.token.Seq, w.deleted...), w.ticket.Drain(w.deleted)
	}
	w.beginHolding()
	return 0
}
