package witness

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/rules"
)

// A removed witness may run on, unaware, and vouch for a pledge to members that are cut off with it. So it counts as one
// that is off, and its removal could leave an owner too few to replace it. One that learns of its removal therefore stops
// vouching, and then sends each ward a last echo: its parting. Nobody can tell that from a witness which has stored the
// owner's next header too, and was removed a moment later. So the owner counts it as having done so.

// parter is what a process knows of removals.
type parter struct {
	// leaves has the wards for which this node's word still counted when it learnt of its removal.
	leaves []wire.NodeID
	// parted has, for each removed witness that has sent its parting, the name of the claim that it last held.
	parted map[wire.NodeID]uint64
}

// prepareParting doubts every ward, since a takeover can bring this node back without the headers that its parting stood for.
func (w *Witness) prepareParting() {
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
	if w.origin() > 0 || i < 0 || !slices.Contains(w.leaves, to) {
		return nil, w.origin() == 0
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
	if w.parted == nil {
		w.parted = map[wire.NodeID]uint64{}
	}
	if _, member := w.roster.ByID(from); !member && m.stamps[claim].same(w.claim) && !m.stamps[header].outranks(w.newest) {
		w.parted[from] = w.claim.name()
	}
}

// departed counts the witnesses that have left while they held this process's claim.
func (w *Witness) departed(witnesses []wire.NodeID) int {
	return len(slices.DeleteFunc(slices.Clone(witnesses), func(id wire.NodeID) bool { return w.parted[id] != w.claim.name() }))
}

// consents reports whether a write quorum of the witnesses agree to a change of pledge. Those that have departed do, but never alone.
func (w *Witness) consents(witnesses []wire.NodeID, agrees func(*contact) bool) bool {
	return w.quorum(func(n int) int { return max(rules.WriteQuorum(n)-w.departed(witnesses), 1) }, witnesses, agrees)
}
