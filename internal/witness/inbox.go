package witness

import (
	"errors"
	"sync"

	"tidewater/internal/clock"
	"tidewater/internal/wire"
)

type received struct {
	from wire.NodeID
	at   clock.Instant
	message
}

// maxQueued bounds the addenda, inquiries or testimonies of one member that wait for a Tick. Whatever is dropped is sent again.
const maxQueued = 32

// inbox holds messages until the next Tick. A tell, a report and an echo carry
// their sender's whole state, so the last of each is enough.
type inbox struct {
	mu     sync.Mutex
	queued []received
}

func (b *inbox) put(in received) {
	b.mu.Lock()
	defer b.mu.Unlock()
	alike := 0
	for i := range b.queued {
		old := &b.queued[i]
		if old.from != in.from || old.kind != in.kind {
			continue
		}
		if alike++; in.kind <= echo {
			if !old.stamps[progress].outranks(in.stamps[progress]) {
				*old = in
			}
			return
		}
	}
	if alike < maxQueued {
		b.queued = append(b.queued, in)
	}
}

func (b *inbox) take() []received {
	b.mu.Lock()
	defer b.mu.Unlock()
	queued := b.queued
	b.queued = nil
	return queued
}

// Receive takes a receipt at once, and queues any other message for the next Tick, so that no link waits for the disk.
func (w *Witness) Receive(now clock.Instant, from wire.NodeID, body []byte) error {
	m, err := decode(body)
	switch {
	case errors.Is(err, wire.ErrUnsupported):
	case err != nil:
		return err
	case m.kind == receipt:
		w.rounds.hear(now, from, &m)
	default:
		w.inbox.put(received{from, now, m})
		w.cfg.Wake()
	}
	return nil
}
