package witness

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
)

// A removed witness may run on, unaware, and vouch for a pledge to members that are cut off with it. So it counts as one
// that is off, and its removal could leave an owner too few to replace it. One that learns of its removal therefore stops
// vouching, and then sends each ward a last echo: its parting. Nobody can tell that from a witness which has stored the
// owner's next header too, and was removed a moment later. So the owner counts it as having done so.

// prepareParting doubts every ward, since a takeover can bring this node back without the headers that its parting stood for.
func (w *Wards) prepareParting() {
	w.leaves, w.dirty = nil, true
	for _, d := range w.state.Wards {
		if !d.Doubt && !d.closed() { // a closing is lifted only by the jury
			w.leaves = append(w.leaves, d.Owner)
		}
		if !d.Doubt {
			d.Doubt, d.confirmed = true, false
		}
	}
}

// Parting returns what a removed node has to tell a member, which may be nothing. Until ok, the node may still be vouching, or has not saved its doubt.
func (w *Witness) Parting(to wire.NodeID) (body []byte, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := w.wards.findWard(to)
	if w.member.origin() > 0 || i < 0 || !slices.Contains(w.wards.leaves, to) {
		return nil, w.member.origin() == 0
	}
	if w.unsaved() { // its doubt is not yet saved
		return nil, false
	}
	return (&message{kind: echo, stamps: w.state.Wards[i].Stamps}).encode(), true
}

// Parted takes the parting of a removed member.
func (w *Witness) Parted(now clock.Instant, from wire.NodeID, body []byte) {
	if m, err := decode(body); err == nil && m.kind == echo {
		m.parting = true
		w.inbox.put(received{from, wire.ReturnAddress{Machine: from.FirstMachine()}, now, m, nil})
		w.cfg.Wake()
	}
}

func (w *Witness) hearParting(now clock.Instant, from wire.NodeID, m *message) {
	w.followRoster(now)
	w.panel.noteParting(from, m)
}
