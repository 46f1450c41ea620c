package core

import (
	"time"

	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/store"
)

// Replies is those that a machine sends with records which no search holds, such as listings. It is a permit.Registry.
type Replies interface {
	DeletedElsewhere(seq uint64, ids []string)
	Held(ids []string) time.Duration
}

// withdrawReplies tells them of the deletes that are about to be shown. Those of this machine's own reign tell them by themselves.
func (r *replica) withdrawReplies(entries []entry.Entry, upTo uint64) {
	if r.cfg.Replies == nil || r.Register == nil {
		return
	}
	status := r.Register.Status()
	for _, e := range entries {
		if e.Seq > upTo || status.State.Leads() && e.Epoch == status.LogEpoch {
			break
		}
		if ids, _ := store.DeletedBy(e); len(ids) > 0 { // the store has read it before
			r.cfg.Replies.DeletedElsewhere(e.Seq, ids)
		}
	}
}
