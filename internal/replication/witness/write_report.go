package witness

import (
	"sync"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/register"
)

// reporter keeps how far the node has written, for its witnesses. Its lock is never held over I/O.
type reporter struct {
	mu      sync.Mutex
	era     era
	written position
	signed  stamp // the progress stamp of written, or none until it is next needed
}

// Committed records a durable write in the mark. If the node has witnesses, it returns the ticket that the reply
// must wait for. Otherwise only the mark can show that the data lacks the write, so it secures that.
// After an error the write must not be acknowledged.
func (w *Witness) Committed(_ clock.Instant, seq uint64, wake func()) (*register.Ticket, error) {
	r := &w.reporter
	r.mu.Lock()
	if seq > r.written.seq {
		r.written, r.signed = position{r.era.Incarnation, r.era.Nonce, seq}, stamp{}
	}
	written := r.written
	r.mu.Unlock()
	if err := w.mark.noteWrite(written); err != nil {
		return nil, err
	}
	if !w.Status().Writes {
		return nil, ErrRecovering
	}
	if t := w.cfg.Register.Confirm(wake); t != nil {
		return t, nil
	}
	return nil, w.mark.secure(written)
}

func (r *reporter) begin(e era, written position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.era, r.written, r.signed = e, written, stamp{}
}

// advance moves on to a position, unless a write has gone that far.
func (r *reporter) advance(p position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.seq > r.written.seq {
		r.written, r.signed = p, stamp{}
	}
}

func (r *reporter) stamp(by signer) stamp {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.written; !r.signed.exists() && p != (position{}) {
		r.signed = by.sign(progress, stamp{Major: p.incarnation, Minor: p.seq, Tag: p.nonce})
	}
	return r.signed
}
