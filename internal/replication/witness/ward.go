package witness

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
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
	// inherited says that the process before had both, and that this one has resumed.
	inherited bool
	// cured says that those have ended a Doubt, on the strength of something that the log may yet lack.
	cured bool
	merge
	closing
	// toldAt is when the owner's last tell came, and needs what that said.
	toldAt time.Duration
	needs  bool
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
	// joint says that the pledge before the header's still holds; see pledgeChain.handsOver. It is set only along with a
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

// Wards is the node's role as a witness of others. It keeps what each ward has told it, says so in echoes, receipts and
// testimonies, and lists a ward that is silent. The caller serialises all calls, and saves the state file before sendReplies.
type Wards struct {
	cfg    *Config
	node   wardsNode
	signer signer
	counts *counters
	// It shares three files with the node's role as an owner: Wards, Amnesia and Reseated of the state, logged of the mark,
	// and ForgotUpTo of the notes. dirty says that its part of the state differs from the file.
	state *state
	mark  *mark
	notes *notes
	dirty bool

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
	// early holds one append of each member's that came while the node's original could still be vouching.
	early  []received
	juror  juror
	notice notice
	// leaves has the wards for which this node's word still counted when it learnt of its removal.
	leaves []wire.NodeID

	openedAt, mergeFrom, nextLook time.Duration
	strays                        bool // this start has dropped a ward that no member of its roster signed
}

// wardsNode is what Wards knows of the node's role as an owner.
type wardsNode struct {
	members func() *roster.Roster
	voice   func() register.Voice
	// originalVotedUntil returns when another process with the node's key may last have voted, or zero.
	originalVotedUntil     func(now clock.Instant) time.Duration
	outrunsOriginalsWrites func(now clock.Instant, owner wire.NodeID, told stamp) bool
	sawAllOf               func(*roster.Member) bool
	knowsAllAdmissions     func() bool
	// These two are the only calls that change anything there.
	heardTell     func(from wire.NodeID, process uint64)
	outgrewJuries func(now clock.Instant) bool
}

// reply is a testimony, a plea or an assent that is due.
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
func (w *Wards) owe(owner wire.NodeID, m *message) {
	w.owed = append(slices.DeleteFunc(w.owed, func(r request) bool { return r.owner == owner }), request{owner, m.asker, m.sent})
}

// call sends an owner an echo that it did not ask for, unless one is due anyway. A checked owner answers with a tell.
func (w *Wards) call(owner wire.NodeID) {
	if !slices.ContainsFunc(w.owed, func(r request) bool { return r.owner == owner }) {
		w.owed = append(w.owed, request{owner: owner})
	}
}

// open loads the wards' own files, and reports whether their log is whole.
func (w *Wards) open(now clock.Instant) (whole bool, err error) {
	w.nonce = w.cfg.Register.Process()
	w.openedAt, w.mergeFrom = now.Mono, now.Mono+rules.MergeWait
	w.strays, w.juror = w.reseatWards(), newJuror(now, w.cfg.Self)
	var heard [][]byte
	if w.heard, heard, err = openSlots(w.cfg.Data, heardFile); err != nil {
		return false, err
	}
	for _, value := range heard {
		r := wire.NewReader(value)
		owner, s := r.NodeID(), readStamp(&r)
		i := w.findWard(owner)
		m, member := w.node.members().ByID(owner)
		if r.Err() == nil && i >= 0 && member && s.outranks(w.state.Wards[i].Stamps[progress]) && w.signer.wasSigned(s, progress, m.Key) {
			w.state.Wards[i].Stamps[progress] = s
		}
	}
	return w.openAddenda()
}

// doubt notes that the disk is an old one.
func (w *Wards) doubt(logIsWhole bool) {
	w.state.Amnesia, w.dirty, w.unlogged = true, true, !logIsWhole
	for _, d := range w.state.Wards {
		d.Doubt = true
	}
}

func (w *Wards) close() error { return errors.Join(w.heard.close(), w.log.close()) }

// ward returns an owner's ward, which is new if there was none.
func (w *Wards) ward(owner wire.NodeID) *ward {
	if i := w.findWard(owner); i >= 0 {
		return w.state.Wards[i]
	}
	member, _ := w.node.members().ByID(owner)
	d := &ward{Owner: owner, Doubt: w.mayHaveForgotten(member)}
	w.state.Wards = append(w.state.Wards, d)
	return d
}

func (w *Wards) findWard(owner wire.NodeID) int {
	return slices.IndexFunc(w.state.Wards, func(d *ward) bool { return d.Owner == owner })
}

// genuine reports whether a member has signed each of its stamps that would be stored.
func (w *Wards) genuine(owner *roster.Member, told, held [slots]stamp) bool {
	for slot, s := range told {
		if s.outranks(held[slot]) && !s.verify(w.signer.context, slot, owner.Key) {
			return false
		}
	}
	return true
}

// hearTell handles a tell or a report from an owner. It keeps each stamp that outranks the one held, but
// takes a header only from the process with the highest claim. It returns the ward if that is the sender and is not closed, and otherwise nil.
func (w *Wards) hearTell(now clock.Instant, sender wire.ReturnAddress, m *message) *ward {
	from := sender.Machine.Member()
	owner, member := w.node.members().ByID(from)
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
		w.owe(from, m)
		w.node.heardTell(from, m.asker)
	}
	if !m.stamps[claim].exists() {
		return nil
	}
	d := w.ward(from)
	// A claim replaces only one that its process has seen, or two that start together could both pass their checks.
	if m.stamps[claim].outranks(d.Stamps[claim]) && (m.over == 0 || m.over == d.Stamps[claim].name()) && m.mayReplace(d.Stamps[claim]) {
		d.Stamps[claim], w.dirty = m.stamps[claim], true
		if d.manifest == nil {
			w.unlist(d) // it was listed as one that never started
		}
	}
	// Even a fenced process's progress is kept: it may have acknowledged those writes.
	if s := m.stamps[progress]; s.outranks(d.Stamps[progress]) {
		d.Stamps[progress] = s
		if w.heard.put(w.findWard(from), s.append(binary.AppendUvarint(nil, uint64(from)))) != nil {
			w.dirty = true // the state file holds it too, and reports a failing disk
		}
	}
	if !m.stamps[claim].same(d.Stamps[claim]) {
		w.owe(from, m)
		return nil
	}
	if m.kind == tell {
		d.toldAt, d.needs = now.Mono, m.needs
	}
	if m.closed && m.stamps[header].exists() && !d.confirmed {
		w.suspectClosing(d)
	}
	if d.closed() {
		w.beginLift(d)
		d.hear(now.Mono, m)
		return nil
	}
	if h := m.stamps[header]; h.outranks(d.Stamps[header]) {
		d.joint = m.joint && h.Major > d.Stamps[header].Major && !committed(h, d.manifest)
		d.Stamps[header], w.dirty, w.change = h, true, true
		w.unlist(d)
	}
	if m.stamps[header].exists() && m.nonce == w.nonce {
		w.confirm(d, true, m.confirmed)
		d.hear(now.Mono, m)
	}
	return d
}

// confirm notes that a ward's header, its manifest or both are as high as any that this node may have forgotten.
func (w *Wards) confirm(d *ward, header, manifest bool) {
	w.change = w.change || header && !d.confirmed
	d.confirmed, d.current = d.confirmed || header, d.current || manifest
	if d.confirmed && d.current && d.Doubt {
		d.Doubt, d.cured, w.dirty = false, true, true
	}
}

// settleDoubts keeps each Doubt in the state file until the log has what ended it.
func (w *Wards) settleDoubts() {
	for _, d := range w.state.Wards {
		if !d.cured {
			continue
		}
		if w.unlogged {
			d.Doubt = true
		} else {
			w.confirm(d, false, false)
			d.cured = false
		}
	}
}

// sendReplies sends the queued echoes, receipts, testimonies and relays. It must be called after save and show, so that
// whatever a reply confirms is durable, and no later beat of this node vouches for something older.
// echoTo gives what the node says of itself to an owner.
func (w *Wards) sendReplies(echoTo func(owner wire.NodeID) message) {
	for _, due := range w.owed {
		m := echoTo(due.owner)
		m.kind, m.nonce, m.asker, m.sent = echo, w.nonce, due.asker, due.sent
		if i := w.findWard(due.owner); i >= 0 {
			d := w.state.Wards[i]
			m.stamps, m.confirmed, m.doubt, m.closed = d.Stamps, d.confirmed, d.Doubt, d.closed()
		}
		w.reply(wire.ReturnAddress{Machine: due.owner.FirstMachine()}, &m)
	}
	for _, r := range w.replies {
		w.reply(r.to, &r.message)
	}
	for _, m := range w.relays {
		w.cfg.Relay(m)
	}
	w.sendReports()
	w.owed, w.replies, w.relays = w.owed[:0], nil, nil
}

// reply sends an echo or a testimony, marked with the voice that the process has now.
func (w *Wards) reply(to wire.ReturnAddress, m *message) {
	v := w.node.voice()
	if v == register.Mute {
		return
	}
	m.doubt, m.unsure = m.doubt || v != register.Votes, v == register.Unsure
	w.cfg.Net.Send(to.Machine, wire.ForWitness, m.encode())
}
