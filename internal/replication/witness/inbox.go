package witness

import (
	"errors"
	"sync"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/register"
)

type received struct {
	from   wire.NodeID
	sender wire.ReturnAddress // of the one of from's machines that sent it
	at     clock.Instant
	message
	register *register.Message // in place of message, unless it is nil
}

// maxQueued bounds the addenda, inquiries or testimonies of one member that wait for a Tick. Whatever is dropped is sent again.
const maxQueued = 32

// inbox holds messages until the next Tick. A tell, a report and an echo carry
// their sender's whole state, so the last of each is enough.
type inbox struct {
	mu      sync.Mutex
	queued  []received
	budgets map[wire.MachineID]ratelimit.Bucket
}

// senderBudget bounds the bytes that one member can make this node sync, or send in testimonies.
// One message may leave it in debt, so that none is too long ever to be taken.
var senderBudget = ratelimit.Limit{PerSecond: 8 << 20, Burst: 16 << 20}

// inquiryCost is about the size of a whole manifest.
const inquiryCost = 48 << 10

func (b *inbox) put(in received) {
	b.mu.Lock()
	defer b.mu.Unlock()
	alike := 0
	for i := range b.queued {
		old := &b.queued[i]
		if old.sender.Machine != in.sender.Machine || old.kind != in.kind || (old.register == nil) != (in.register == nil) {
			continue
		}
		if alike++; in.kind <= echo && in.register == nil {
			overtaken := in.asker == old.asker && in.sent < old.sent
			if !overtaken && !old.stamps[progress].outranks(in.stamps[progress]) && !old.corrects(&in.message) {
				*old = in
			}
			return
		}
	}
	budget, cost := b.budgets[in.sender.Machine], len(in.delta)
	if in.kind == inquiry {
		cost = inquiryCost
	} else if m := in.register; m != nil {
		cost = m.Cost()
	}
	if alike < maxQueued && senderBudget.Has(budget, in.at.Mono, 0) {
		senderBudget.Borrow(&budget, in.at.Mono, int64(cost))
		b.queued, b.budgets[in.sender.Machine] = append(b.queued, in), budget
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
func (w *Witness) Receive(now clock.Instant, from wire.ReturnAddress, body []byte) error {
	m, err := decode(body)
	switch {
	case errors.Is(err, wire.ErrUnsupported):
	case err != nil:
		return err
	case !from.Machine.IsFirst() && m.kind != inquiry:
	case m.kind == receipt: // only an addendum gets one
	case m.kind == addendum:
		w.inbox.put(received{from.Machine.Member(), from, now, m, fromReleased(&m)})
		w.cfg.Wake()
	default:
		w.inbox.put(received{from.Machine.Member(), from, now, m, nil})
		w.cfg.Wake()
	}
	return nil
}

// ReceiveRegister takes a message about another archive's register. It answers at once a request that needs no disk, such as
// one for a lease, and queues any other for the next Tick.
func (w *Witness) ReceiveRegister(now clock.Instant, from wire.ReturnAddress, m *register.Message) {
	if m.Kind == register.Ask && m.From == 0 && m.Fellows == nil && w.mu.TryLock() {
		defer w.mu.Unlock()
		if !w.unsaved() && !w.wards.unlogged && w.member.roster == w.cfg.Chain.Current() {
			w.hear(now, &received{sender: from, register: m})
			w.wards.sendReports()
			return
		}
	}
	w.inbox.put(received{from: from.Machine.Member(), sender: from, at: now, register: m})
	w.cfg.Wake()
}
