package core

import (
	"time"

	"tidewater/internal/search/ask"
	"tidewater/internal/storage/mirror"
)

// Holds is a delete's wait for the searches that have its records. It is known from the start how long that can last,
// but it ends sooner if their planners release the records. One goroutine at a time may use it, once the Ticket is done.
type Holds struct {
	ticket *Ticket
	own    time.Duration  // when the searches that this node answered are over
	asking *mirror.Ticket // nil unless the mirror has been asked again
}

// Left returns how long the reply must still be held back. It does not wait: what the mirror says counts in a later call.
func (h *Holds) Left() time.Duration {
	t, m := h.ticket, h.ticket.member
	now := m.cfg.Clock()
	// Each estimate is safe by itself, and a later one may count searches for a record that was written again.
	if h.own > now.Mono {
		h.own = min(h.own, now.Mono+m.Answerer.Held(now, t.deleted...))
	}
	if h.asking != nil {
		if receipt := h.asking.Receipt(nil); receipt != nil {
			if h.asking = nil; receipt.Err == nil && receipt.Process == t.process {
				t.held = min(t.held, receipt.Held)
			}
		}
	}
	if h.asking == nil && t.held-now.Mono > ask.DefaultDeadline+ask.Hold {
		h.asking = m.Leader.Ship(t.deleted)
	}
	return max(h.own, t.Held()) - now.Mono
}
