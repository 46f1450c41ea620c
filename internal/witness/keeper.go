package witness

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewater/internal/pledge"
	"tidewater/internal/roster"
	"tidewater/internal/wire"
)

// heardFile has a slot for each ward, with its ID and progress stamp: these come too often for the state file.
const heardFile = "witness-heard"

// ward is an owner for which this node is, or once was, a witness. It is kept for
// good, because an owner with an empty disk follows its headers from its first witnesses.
type ward struct {
	_      struct{} `cbor:",toarray"`
	Owner  wire.NodeID
	Stamps [slots]stamp
	// Doubt is set while the stamps may be older than some that this node has echoed.
	Doubt bool

	// confirmed is set once the owner has answered this process. No disk can show that its
	// whole machine was not rolled back, so after every start a witness abstains until then.
	confirmed bool
}

// keeper is the node's side as a witness of others.
type keeper struct {
	nonce  uint64
	heard  *slotFile
	owed   []request // answered once the state is saved
	change bool      // what the node vouches for may have changed
}

// request is an echo that is due.
type request struct {
	owner wire.NodeID
	asker uint64
}

func (k *keeper) owe(owner wire.NodeID, asker uint64) {
	k.owed = append(slices.DeleteFunc(k.owed, func(r request) bool { return r.owner == owner }), request{owner, asker})
}

func (w *Witness) openKeeper() (err error) {
	w.keeper.nonce = w.cfg.Rand.Uint64() | 1
	w.reseatWards()
	var heard [][]byte
	if w.keeper.heard, heard, err = openSlots(w.cfg.Data, heardFile); err != nil {
		return err
	}
	for _, value := range heard {
		r := wire.NewReader(value)
		owner, s := r.NodeID(), readStamp(&r)
		i := w.findWard(owner)
		m, member := w.roster.ByID(owner)
		if r.Err() == nil && i >= 0 && member && s.outranks(w.state.Wards[i].Stamps[progress]) && w.wasSigned(s, progress, m.Key) {
			w.state.Wards[i].Stamps[progress] = s
		}
	}
	if w.state.Generation < w.mark.generation {
		w.state.Generation, w.state.Amnesia = w.mark.generation, true
		for _, ward := range w.state.Wards {
			ward.Doubt = true
		}
	}
	return nil
}

func (w *Witness) findWard(owner wire.NodeID) int {
	return slices.IndexFunc(w.state.Wards, func(d *ward) bool { return d.Owner == owner })
}

// genuine reports whether a member has signed each of its stamps that would be stored.
func (w *Witness) genuine(owner *roster.Member, told, held [slots]stamp) bool {
	for slot, s := range told {
		if s.outranks(held[slot]) && !s.verify(w.signer.context, slot, owner.Key) {
			return false
		}
	}
	return true
}

// hearTell stores what an owner says.
func (w *Witness) hearTell(from wire.NodeID, m *message) {
	owner, member := w.roster.ByID(from)
	if !member {
		return
	}
	var held [slots]stamp
	i := w.findWard(from)
	if i >= 0 {
		held = w.state.Wards[i].Stamps
	}
	if !w.genuine(owner, m.stamps, held) {
		w.counts.forged.Add(1)
		return
	}
	if m.kind == tell {
		w.keeper.owe(from, m.asker)
	}
	if i < 0 {
		if !m.stamps[claim].exists() {
			return
		}
		i = len(w.state.Wards)
		w.state.Wards = append(w.state.Wards, &ward{Owner: from, Doubt: w.state.Amnesia})
	}
	d := w.state.Wards[i]
	if m.stamps[claim].outranks(d.Stamps[claim]) {
		d.Stamps[claim], w.dirty = m.stamps[claim], true
	}
	// Even a fenced process's progress is kept: it may have acknowledged those writes.
	if s := m.stamps[progress]; s.outranks(d.Stamps[progress]) {
		d.Stamps[progress] = s
		if w.keeper.heard.put(i, s.append(binary.AppendUvarint(nil, uint64(from)))) != nil {
			w.dirty = true // the state file holds it too, and reports a failing disk
		}
	}
	current := m.stamps[claim].same(d.Stamps[claim])
	if current && m.stamps[header].outranks(d.Stamps[header]) {
		d.Stamps[header], w.dirty, w.keeper.change = m.stamps[header], true, true
	}
	if current && m.stamps[header].exists() && m.nonce == w.keeper.nonce && !d.confirmed {
		w.dirty = w.dirty || d.Doubt
		d.confirmed, d.Doubt, w.keeper.change = true, false, true
	}
	if !current {
		w.keeper.owe(from, m.asker)
	}
}

// held lists the pledge numbers to vouch for. A replaced witness abstains, which hides no newer pledge.
func (w *Witness) held() []pledge.Held {
	var held []pledge.Held
	for _, d := range w.state.Wards {
		if h := d.Stamps[header]; d.confirmed && slices.Contains(h.Witnesses, w.cfg.Self) {
			held = append(held, pledge.Held{Owner: d.Owner, Number: h.Major})
		}
	}
	slices.SortFunc(held, func(a, b pledge.Held) int { return cmp.Compare(a.Owner, b.Owner) })
	return held
}

// sendEchoes must follow the save, and show: an echoed header is durable, and no later beat hides it.
func (w *Witness) sendEchoes() {
	for _, due := range w.keeper.owed {
		m := message{kind: echo, nonce: w.keeper.nonce, asker: due.asker, roster: w.roster.Version()}
		if i := w.findWard(due.owner); i >= 0 {
			d := w.state.Wards[i]
			m.stamps, m.confirmed, m.doubt = d.Stamps, d.confirmed, d.Doubt
		}
		w.cfg.Net.Send(due.owner, wire.Witness, m.encode())
	}
	w.keeper.owed = w.keeper.owed[:0]
}
