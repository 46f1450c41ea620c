package core

import "time"

// A delete looks whether the searches that hold its records have released them, after firstHoldPoll for each thousand
// records, and then after twice as long each time, up to holdPoll. Most releases take one round trip.
const firstHoldPoll, holdPoll = 2 * time.Millisecond, 250 * time.Millisecond

// holds is what a Write waits out while it is Holding, beside its receipt's Held. The times are on the monotonic clock. It is
// known from the start how long that can last, but a delete ends sooner if the searches' planners release its records.
type holds struct {
	searched time.Duration // when the searches that this node answered are over
	leased   time.Duration // when no other process of the mirror can answer without the write
	reviewAt time.Duration
	pause    time.Duration // before that review
}

func (w *Write) heldUntil() time.Duration { return max(w.searched, w.receipt.Held, w.leased) }

func (w *Write) beginHolding() {
	if err := w.owed(); err != nil {
		w.endUnacknowledged(err)
		return
	}
	w.stopWaiting()
	w.state = Holding
	w.reviewAfter(w.now(), firstHoldPoll*time.Duration(1+len(w.deleted)/1000))
}

func (w *Write) reviewAfter(now, pause time.Duration) {
	w.pause = min(pause, holdPoll)
	w.reviewAt = now + w.pause
}

func (w *Write) hold() time.Duration {
	now := w.now()
	if len(w.deleted) > 0 && w.reviewAt <= now && now < w.heldUntil() {
		w.review()
	}
	switch left := w.heldUntil() - now; {
	case left <= 0:
		w.state = Ended
		return 0
	case len(w.deleted) > 0:
		return min(left, w.reviewAt-now)
	default:
		return left
	}
}

// review asks both machines again how long searches hold the deleted records. What the mirror says counts in a later review.
func (w *Write) review() {
	m := w.at
	now := m.cfg.Clock()
	w.reviewAfter(now.Mono, 2*w.pause)
	// Each estimate is safe by itself, and a later one may count searches for a record that was written again.
	if w.searched > now.Mono {
		w.searched = min(w.searched, now.Mono+m.Answerer.Held(now, w.token.Seq, w.deleted...))
	}
	if w.registered && w.leased > now.Mono {
		w.leased = w.ticket.Drain(w.deleted)
	}
	if w.shipped != nil {
		if receipt := w.shipped.Receipt(nil); receipt != nil {
			if w.shipped = nil; receipt.Err == nil && receipt.Process == w.receipt.Process {
				w.receipt.Held = min(w.receipt.Held, receipt.Held)
			}
		}
	}
	if w.shipped == nil && w.receipt.Held-now.Mono > holdPoll {
		w.shipped = w.member.Leader.Ship(w.deleted)
	}
}
