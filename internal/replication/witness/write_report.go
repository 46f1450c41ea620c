package witness

import (
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/register"
)

// reporter tells witnesses how far the node has written. Its lock is never held over I/O.
type reporter struct {
	mu      sync.Mutex
	era     era
	written position
	signed  stamp // the progress stamp of written, or none until it is next needed

	claim stamp
	to    []wire.NodeID
	// every spaces the reports of a busy node, so that the whole alliance makes about 1,000 rounds a second at most.
	every  time.Duration
	nextAt time.Duration
	unsent bool
}

// Committed records a durable write in the mark. If writes are witnessed, it returns the ticket that the reply
// must wait for. Otherwise only the mark can show that the data lacks the write, so it secures that. It then tells the witnesses:
// at once if the node was quiet, and else shortly.
// After an error the write must not be acknowledged.
func (w *Witness) Committed(now clock.Instant, seq uint64, wake func()) (*register.Ticket, error) {
	r := &w.reporter
	r.mu.Lock()
	moved := seq > r.written.seq
	if moved {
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
	if err := w.mark.secure(written); err != nil || !moved {
		return nil, err
	}
	r.mu.Lock()
	waiting := r.unsent
	r.unsent = true
	r.mu.Unlock()
	if _, later := w.sendReport(now); later && !waiting {
		w.cfg.Wake()
	}
	return nil, nil
}

// sendReport sends the report if one is due, or else says when one will be.
func (w *Witness) sendReport(now clock.Instant) (at time.Duration, later bool) {
	r := &w.reporter
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.unsent || len(r.to) == 0 {
		return 0, false
	}
	if now.Mono < r.nextAt {
		return r.nextAt, true
	}
	body := (&message{kind: report, stamps: [slots]stamp{claim: r.claim, progress: r.stampLocked(w.signer)}}).encode()
	for _, id := range r.to {
		w.cfg.Net.Send(id.FirstMachine(), wire.ForWitness, body)
	}
	r.unsent, r.nextAt = false, now.Mono+r.every
	w.counts.reports.Add(1)
	return 0, false
}

func (r *reporter) begin(e era, written position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.era, r.written, r.signed, r.to = e, written, stamp{}, r.to[:0]
}

// advance moves on to a position, unless a write has gone that far.
func (r *reporter) advance(p position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.seq > r.written.seq {
		r.written, r.signed, r.unsent = p, stamp{}, true
	}
}

// address sets where reports go: to the contacts that have echoed the claim. A report to another would overwrite the
// progress stamp by which the disk is checked.
func (r *reporter) address(claim stamp, contacts []*contact, members int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.claim, r.to = claim, r.to[:0]
	r.every = min(max(time.Duration(members)*time.Millisecond, 10*time.Millisecond), time.Second)
	for _, c := range contacts {
		if c.claimed {
			r.to = append(r.to, c.id)
		}
	}
}

func (r *reporter) position() position {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.written
}

func (r *reporter) stamp(by signer) stamp {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.stampLocked(by)
}

func (r *reporter) stampLocked(by signer) stamp {
	if p := r.written; !r.signed.exists() && p != (position{}) {
		r.signed = by.sign(progress, stamp{Major: p.incarnation, Minor: p.seq, Tag: p.nonce})
	}
	return r.signed
}
