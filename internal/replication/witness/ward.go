package witness

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/manifest"
)

// heardFile has a slot for each ward, with its ID and progress stamp: these come too often for the state file.
const heardFile = "witness-heard"

// ward is what this node holds about one owner whose witness it is, or once was. The exported fields are saved in the
// state file, and custody in the addenda log. A stamp or a manifest is replaced only by a higher one.
//
// After a start the witness abstains. It vouches for the owner's pledge number once confirmed is set. It may list the
// owner once current is set too and the owner is silent, and withdraws the listing when it stores a newer header or manifest.
//
// A ward is kept after the owner has replaced this witness. An owner with an empty disk knows only its first witnesses,
// and finds the later ones through the headers that they hold.
type ward struct {
	_      struct{} `cbor:",toarray"`
	Owner  wire.NodeID
	Stamps [slots]stamp
	// Doubt is set while the stamps may be older than some that this node has echoed.
	Doubt bool

	custody

	// confirmed is set once the owner has sent this process its header, and current once the owner has sent it a
	// manifest or said that its writes need no addenda. A merge sets both.
	confirmed, current bool
	// cured says that those have ended a Doubt, on the strength of something that the log may yet lack.
	cured bool
	merge
	// heardAt is when the owner last sent this process a header or an addendum, and calledAt when mayBeRunning last
	// asked it to.
	heardAt, calledAt time.Duration
	// sent is when the owner's process with the nonce asker sent that, by its own clock.
	sent   time.Duration
	asker  uint64
	listed bool
	// appendedAt is when the leader of the owner's register last sent a new manifest.
	appendedAt time.Duration
	// crowdedTo is until when the owner's register is not asked for entries, since the disk had no room for the last.
	crowdedTo time.Duration
	// joint says that the pledge before the header's still holds; see Witness.handsOver. It is set only along with a
	// header of a higher number, so a handover that has ended here never begins again.
	joint  bool
	leases leases // given to the owner's mirror
	// viewed is the owner's manifest in the view, and silent says that it had no recent beat, as of the last look.
	viewed *manifest.Manifest
	silent bool
}

// names reports whether a pledge of the ward's that may be in force names a witness.
func (d *ward) names(witness wire.NodeID) bool {
	h := d.Stamps[header]
	return slices.Contains(h.Witnesses, witness) || d.joint && slices.Contains(h.Before, witness)
}

// unconfirmed reports whether a witness abstains although the ward's pledge names it.
func (d *ward) unconfirmed(witness wire.NodeID) bool {
	return (!d.confirmed || !d.current) && d.names(witness)
}

// hear notes a sign that the owner is running. A message that a later one has overtaken is none.
func (d *ward) hear(now time.Duration, m *message) {
	if m.asker != d.asker || m.sent >= d.sent {
		d.heardAt, d.sent, d.asker = now, m.sent, m.asker
	}
}

// wardship is the node's state as a witness of others, apart from the wards, which are in state.Wards. Witness.mu
// guards it.
type wardship struct {
	nonce uint64    // names this process in messages; random, and never 0
	heard *slotFile // the open heardFile
	log   addendaLog
	// unlogged says that the log may lack something, and change that what the node vouches for may have changed.
	unlogged, change bool
	// These are sent by sendReplies, once the state and the log are saved.
	owed    []request
	replies []reply
	relays  []*manifest.Manifest
	// registers has a ward for each archive whose register this node has been asked about, and reports their replies that are due.
	registers []*register.Ward
	reports   []envelope
	// postponed holds each member's last tell, while the process is unsure.
	postponed []received

	openedAt, mergeFrom, nextLook time.Duration
	strays                        bool // this start has dropped a ward that no member of its roster signed
}

// reply is a testimony that is due.
type reply struct {
	to wire.ReturnAddress
	message
}

// request is an echo that is due.
type request struct {
	owner wire.NodeID
	asker uint64
	sent  time.Duration
}

// owe notes that an owner's message is to be echoed, in place of any earlier one.
func (k *wardship) owe(owner wire.NodeID, m *message) {
	k.owed = append(slices.DeleteFunc(k.owed, func(r request) bool { return r.owner == owner }), request{owner, m.asker, m.sent})
}

// call sends an owner an echo that it did not ask for, unless one is due anyway. A checked owner answers with a tell.
func (k *wardship) call(owner wire.NodeID) {
	if !slices.ContainsFunc(k.owed, func(r request) bool { return r.owner == owner }) {
		k.owed = append(k.owed, request{owner: owner})
	}
}

func (w *Witness) openWardship(now clock.Instant) (err error) {
	w.wardship.nonce = w.cfg.Register.Process()
	w.wardship.openedAt, w.wardship.mergeFrom = now.Mono, now.Mono+rules.MergeWait
	w.wardship.strays = w.reseatWards()
	var heard [][]byte
	if w.wardship.heard, heard, err = openSlots(w.cfg.Data, heardFile); err != nil {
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
	whole, err := w.openAddenda()
	w.wentBack = w.state.Generation < w.mark.generation
	old := !whole || w.wentBack
	if old || w.wardship.strays || w.state.Generation == 0 {
		err = errors.Join(err, w.notes.update(w.cfg.Home, func(n *notes) { n.ForgotUpTo = 0 }))
	}
	if old {
		w.state.Generation, w.state.Amnesia = max(w.state.Generation, w.mark.generation), true
		w.dirty, w.wardship.unlogged = true, !whole
	}
	for _, d := range w.state.Wards {
		d.Doubt = d.Doubt || old
	}
	if err == nil && old {
		err = w.saveState() // before the log is written afresh, which would hide that it was old
	}
	return err
}

// ward returns an owner's ward, which is new if there was none.
func (w *Witness) ward(owner wire.NodeID) *ward {
	if i := w.findWard(owner); i >= 0 {
		return w.state.Wards[i]
	}
	member, _ := w.roster.ByID(owner)
	d := &ward{Owner: owner, Doubt: w.mayHaveForgotten(member)}
	w.state.Wards = append(w.state.Wards, d)
	return d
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

// hearTell handles a tell or a report from an owner. It keeps each stamp that outranks the one held, but
// takes a header only from the process with the highest claim. It returns the ward if that is the sender, and otherwise nil.
func (w *Witness) hearTell(now clock.Instant, sender wire.ReturnAddress, m *message) *ward {
	from := sender.Machine.Member()
	owner, member := w.roster.ByID(from)
	if !member {
		return nil
	}
	var held [slots]stamp
	i := w.findWard(from)
	if i >= 0 {
		held = w.state.Wards[i].Stamps
	}
	if held[header].paired() && !m.knowsRegisters { // it would take its own folder for current
		return nil
	}
	if !w.genuine(owner, m.stamps, held) {
		w.counts.forged.Add(1)
		return nil
	}
	if m.kind == tell {
		w.wardship.owe(from, m)
		if c := w.contact(from); c != nil && c.claimed && m.asker != c.last.nonce && !c.poked {
			c.poke() // this node's witness has restarted, and abstains until it is told
		}
	}
	if !m.stamps[claim].exists() {
		return nil
	}
	d := w.ward(from)
	// A claim replaces only one that its process has seen, or two that start together could both pass their checks.
	if m.stamps[claim].outranks(d.Stamps[claim]) && (m.over == 0 || m.over == d.Stamps[claim].name()) {
		d.Stamps[claim], w.dirty = m.stamps[claim], true
		if d.manifest == nil {
			w.unlist(d) // it was listed as one that never started
		}
	}
	// Even a fenced process's progress is kept: it may have acknowledged those writes.
	if s := m.stamps[progress]; s.outranks(d.Stamps[progress]) {
		d.Stamps[progress] = s
		if w.wardship.heard.put(w.findWard(from), s.append(binary.AppendUvarint(nil, uint64(from)))) != nil {
			w.dirty = true // the state file holds it too, and reports a failing disk
		}
	}
	if !m.stamps[claim].same(d.Stamps[claim]) {
		w.wardship.owe(from, m)
		return nil
	}
	if h := m.stamps[header]; h.outranks(d.Stamps[header]) {
		d.joint = m.joint && h.Major > d.Stamps[header].Major && !committed(h, d.manifest)
		d.Stamps[header], w.dirty, w.wardship.change = h, true, true
		w.unlist(d)
	}
	if m.stamps[header].exists() && m.nonce == w.wardship.nonce {
		w.confirm(d, true, m.confirmed)
		d.hear(now.Mono, m)
	}
	return d
}

// confirm notes that a ward's header, its manifest or both are as high as any that this node may have forgotten.
func (w *Witness) confirm(d *ward, header, manifest bool) {
	w.wardship.change = w.wardship.change || header && !d.confirmed
	d.confirmed, d.current = d.confirmed || header, d.current || manifest
	if d.confirmed && d.current && d.Doubt {
		d.Doubt, d.cured, w.dirty = false, true, true
	}
}

// settleDoubts keeps each Doubt in the state file until the log has what ended it.
func (w *Witness) settleDoubts() {
	for _, d := range w.state.Wards {
		if !d.cured {
			continue
		}
		if w.wardship.unlogged {
			d.Doubt = true
		} else {
			w.confirm(d, false, false)
			d.cured = false
		}
	}
}

// sendReplies sends the queued echoes, receipts, testimonies and relays. It must be called after save and show, so that
// whatever a reply confirms is durable, and no later beat of this node vouches for something older.
func (w *Witness) sendReplies(now clock.Instant) {
	current := w.Status().Answers && w.hasLease(now) && w.roster == w.cfg.Chain.Current()
	for _, due := range w.wardship.owed {
		m := message{kind: echo, nonce: w.wardship.nonce, asker: due.asker, sent: due.sent, roster: w.roster.Version(), current: current, beside: w.takingOver}
		m.dropped, m.rechartered = w.cfg.Chain.DroppedKeys(), w.rechartered()
		if len(w.state.Own.p.Witnesses) == pledge.MinWitnesses && w.contact(due.owner) != nil {
			m.extent = w.extent()
		}
		if i := w.findWard(due.owner); i >= 0 {
			d := w.state.Wards[i]
			m.stamps, m.confirmed, m.doubt = d.Stamps, d.confirmed, d.Doubt
		}
		w.reply(wire.ReturnAddress{Machine: due.owner.FirstMachine()}, &m)
	}
	for _, r := range w.wardship.replies {
		w.reply(r.to, &r.message)
	}
	for _, m := range w.wardship.relays {
		w.cfg.Relay(m)
	}
	w.sendReports()
	w.wardship.owed, w.wardship.replies, w.wardship.relays = w.wardship.owed[:0], nil, nil
}
