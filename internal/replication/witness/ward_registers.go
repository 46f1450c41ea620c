package witness

import (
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

// A witness keeps a register.Ward for each owner that is paired. Its updates share the addenda log, and so its syncs. The
// manifests that come with its tails are the owner's addenda, and are listed and merged like any others.

// eraseAfter is how long the log may keep sealed entries that no register needs.
const eraseAfter = 50 * time.Second

// envelope is a message of a register that is due.
type envelope struct {
	to wire.ReturnAddress
	*register.Message
}

// ReceiveRegister takes a message about another archive's register. It answers at once a request that needs no disk, such as
// one for a lease, and queues any other for the next Tick.
func (w *Witness) ReceiveRegister(now clock.Instant, from wire.ReturnAddress, m *register.Message) {
	if m.Kind == register.Ask && m.From == 0 && m.Fellows == nil && w.mu.TryLock() {
		defer w.mu.Unlock()
		if !w.dirty && !w.wardship.unlogged && w.roster == w.cfg.Chain.Current() {
			w.hear(now, &received{sender: from, register: m})
			w.sendReports()
			return
		}
	}
	w.inbox.put(received{from: from.Machine.Member(), sender: from, at: now, register: m})
	w.cfg.Wake()
}

// registerOf returns the ward of an archive's register, which is new if there was none.
func (w *Witness) registerOf(archive register.Key) *register.Ward {
	k := &w.wardship
	if i := slices.IndexFunc(k.registers, func(r *register.Ward) bool { return r.Archive() == archive }); i >= 0 {
		return k.registers[i]
	}
	r := register.NewWard(register.Archive{Alliance: w.roster.Alliance(), First: archive}, register.KeyOf(w.publicKey()), k.nonce)
	k.registers = append(k.registers, r)
	return r
}

func (w *Witness) footing(now clock.Instant, owner *roster.Member, d *ward) *register.Footing {
	f := &register.Footing{
		Votes: w.voice() == register.Votes, Since: max(w.wardship.openedAt, w.originalEnds), Leased: d.leases[0].at, Forgetful: d.Doubt,
		Mirror: register.KeyOf(owner.Mirror().Key), LeastNumber: pledge.First(owner.WitnessReset),
	}
	if w.takingOver && w.overlapEnds == 0 {
		f.Since = now.Mono
	}
	return f
}

func (w *Witness) hearRegister(now clock.Instant, sender wire.ReturnAddress, m *register.Message) {
	machine, known := w.roster.Machine(sender.Machine)
	owner, member := w.roster.ByKey(m.Archive[:])
	if !known || !member || owner.ID == w.cfg.Self {
		return
	}
	own := sender.Machine.Member() == owner.ID
	if !own && (!sender.Machine.IsFirst() || w.findWard(owner.ID) < 0) {
		return
	}
	d, r, from := w.ward(owner.ID), w.registerOf(m.Archive), register.KeyOf(machine.Key)
	if !w.hasRoomFor(r, m) || !w.hasMemoryFor(r, m) {
		d.crowdedTo = now.Mono + crowdedWait
		return
	}
	f := w.footing(now, owner, d)
	var reply *register.Message
	switch {
	case m.Kind != register.Report:
		reply = w.obey(now, d, r, f, from, m, own)
	case w.roster.Includes(m.Roster): // a witness with another may know of a reset that has replaced it
		reply = r.HearFellow(now.Mono, f, from, m)
	}
	if w.wardship.unlogged = w.wardship.unlogged || r.Unsaved(); reply == nil || reply.Lacks > 0 && now.Mono < d.crowdedTo {
		return
	}
	if room := w.memoryFor(r); room < register.Limit {
		reply.Room = room
	}
	if own && !sender.Machine.IsFirst() {
		reply.Steps = w.stepsAfter(m.Roster)
	} else if own && w.voice() != register.Unsure {
		reply.Holder = d.Stamps[claim].name()
	}
	w.wardship.reports = append(w.wardship.reports, envelope{to: sender, Message: reply})
}

// obey returns the reply to a request. A ward takes a tail only along with the manifest that covers it.
func (w *Witness) obey(now clock.Instant, d *ward, r *register.Ward, f *register.Footing, from register.Key, m *register.Message, own bool) *register.Message {
	if !own || m.Kind != register.Append || m.Head == nil || !r.Takes(f, from, m) {
		return r.Hear(now.Mono, f, from, m)
	}
	held := d.manifest
	switch err := w.holdSent(d, m.Tail.Epoch, m.Head, m.Delta); {
	case errors.Is(err, manifest.ErrMissing):
		lacks := max(m.From, 1)
		m.Kind, m.From = register.Ask, 0
		reply := r.Hear(now.Mono, f, from, m)
		reply.Lacks, reply.Have = lacks, manifest.AppendHave([]byte{}, d.manifest)
		return reply
	case err != nil:
		w.counts.forged.Add(1)
		return nil
	case d.manifest != held:
		d.appendedAt = now.Mono
	}
	return r.Hear(now.Mono, f, from, m)
}

// tendRegisters has the wards that abstain catch up, and lets the owners be listed whose leaders have sent their manifests.
func (w *Witness) tendRegisters(now clock.Instant) {
	k, spent := &w.wardship, false
	for _, r := range k.registers {
		r.Shed(now.Mono)
		spent = spent || r.Spent()
		archive := r.Archive()
		owner, member := w.roster.ByKey(archive[:])
		if !member {
			continue
		}
		d := w.ward(owner.ID)
		if h := d.Stamps[header]; !d.current && h.paired() && r.Led(h.Major-1) {
			w.confirm(d, false, true)
		}
		if r.Merges() {
			w.dueBy(r.Merge(now.Mono, w.footing(now, owner, d), func(to register.Key, m *register.Message) {
				if fellow, stays := w.roster.ByKey(to[:]); stays {
					k.reports = append(k.reports, envelope{to: wire.ReturnAddress{Machine: fellow.ID.FirstMachine()}, Message: m})
				}
			}))
		}
	}
	switch {
	case !spent:
		k.log.eraseAt = 0
	case k.log.eraseAt == 0:
		k.log.eraseAt = now.Mono + eraseAfter
	case now.Mono >= k.log.eraseAt:
		k.log.limit, k.unlogged = 0, true
	}
}

func (w *Witness) sendReports() {
	for _, e := range w.wardship.reports {
		e.Roster = w.roster.Version()
		switch v := w.voice(); {
		case e.Kind != register.Report:
			w.cfg.Net.Request(wire.Request{To: e.to.Machine, Purpose: wire.ForRegister, Within: rules.ReplyTime}, e.Encode())
		case v == register.Mute || v != register.Votes && e.Standing == register.Voting:
		case e.Flags&register.Bare != 0:
			w.cfg.Net.Reply(e.to, wire.ForAddendum, e.Encode())
		default:
			w.cfg.Net.Reply(e.to, wire.ForRegister, e.Encode())
		}
	}
	clear(w.wardship.reports)
	w.wardship.reports = w.wardship.reports[:0]
}
