package witness

import (
	"crypto/ed25519"
	"errors"
	"math"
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

// registerOf returns the ward of an archive's register, which is new if there was none.
func (w *Wards) registerOf(archive register.Key) *register.Ward {
	if i := slices.IndexFunc(w.registers, func(r *register.Ward) bool { return r.Archive() == archive }); i >= 0 {
		return w.registers[i]
	}
	r := register.NewWard(register.Archive{Alliance: w.node.members().Alliance(), First: archive}, register.KeyOf(w.cfg.Key.Public().(ed25519.PublicKey)), w.nonce)
	w.registers = append(w.registers, r)
	return r
}

func (w *Wards) footing(now clock.Instant, owner *roster.Member, d *ward) *register.Footing {
	return &register.Footing{
		Votes: w.node.voice() == register.Votes, Since: max(w.openedAt, w.node.originalVotedUntil(now)), Leased: d.leases[0].at, Forgetful: d.Doubt,
		Mirror: register.KeyOf(owner.Mirror().Key), LeastNumber: pledge.First(owner.WitnessReset),
	}
}

func (w *Wards) hearRegister(now clock.Instant, sender wire.ReturnAddress, m *register.Message) {
	machine, known := w.node.members().Machine(sender.Machine)
	owner, member := w.node.members().ByKey(m.Archive[:])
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
	case w.node.members().Includes(m.Roster): // a witness with another may know of a reset that has replaced it
		reply = r.HearFellow(now.Mono, f, from, m)
	}
	if w.unlogged = w.unlogged || r.Unsaved(); reply == nil || reply.Lacks > 0 && now.Mono < d.crowdedTo {
		return
	}
	if room := w.memoryFor(r); room < register.Limit {
		reply.Room = room
	}
	if own && !sender.Machine.IsFirst() {
		reply.Steps = w.stepsAfter(m.Roster)
	} else if own && w.node.voice() != register.Unsure {
		reply.Holder = d.Stamps[claim].name()
	}
	w.reports = append(w.reports, envelope{to: sender, Message: reply})
}

// obey returns the reply to a request. A ward takes a tail only along with the manifest that covers it.
func (w *Wards) obey(now clock.Instant, d *ward, r *register.Ward, f *register.Footing, from register.Key, m *register.Message, own bool) *register.Message {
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
// It returns when it is due again.
func (w *Wards) tendRegisters(now clock.Instant) time.Duration {
	due, spent := time.Duration(math.MaxInt64), false
	for _, r := range w.registers {
		r.Shed(now.Mono)
		spent = spent || r.Spent()
		archive := r.Archive()
		owner, member := w.node.members().ByKey(archive[:])
		if !member {
			continue
		}
		d := w.ward(owner.ID)
		if h := d.Stamps[header]; !d.current && h.paired() && r.Led(h.Major-1) {
			w.confirm(d, false, true)
		}
		if r.Merges() {
			due = min(due, r.Merge(now.Mono, w.footing(now, owner, d), func(to register.Key, m *register.Message) {
				if fellow, stays := w.node.members().ByKey(to[:]); stays {
					w.reports = append(w.reports, envelope{to: wire.ReturnAddress{Machine: fellow.ID.FirstMachine()}, Message: m})
				}
			}))
		}
	}
	switch {
	case !spent:
		w.log.eraseAt = 0
	case w.log.eraseAt == 0:
		w.log.eraseAt = now.Mono + eraseAfter
	case now.Mono >= w.log.eraseAt:
		w.log.limit, w.unlogged = 0, true
	}
	return due
}

func (w *Wards) sendReports() {
	for _, e := range w.reports {
		e.Roster = w.node.members().Version()
		switch v := w.node.voice(); {
		case e.Kind != register.Report:
			w.cfg.Net.Request(wire.Request{To: e.to.Machine, Purpose: wire.ForRegister, Within: rules.ReplyTime}, e.Encode())
		case v == register.Mute || v != register.Votes && e.Standing == register.Voting:
		case e.Flags&register.Bare != 0:
			w.cfg.Net.Reply(e.to, wire.ForAddendum, e.Encode())
		default:
			w.cfg.Net.Reply(e.to, wire.ForRegister, e.Encode())
		}
	}
	clear(w.reports)
	w.reports = w.reports[:0]
}
