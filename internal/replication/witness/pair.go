package witness

import (
	"crypto/ed25519"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
)

// A node whose writes are witnessed pairs with its mirror, if a steward has admitted that. The archive's writes, reads and
// manifests then follow package register. This package goes on showing that the node is its key's only process and has the
// current roster, and choosing the witnesses. It tells the register so by a Mandate.
//
// A pledge that is Paired turns the register on. That begins only once a write quorum have the pledge's header, so every
// later start knows to ask it. The register is closed before any later header says otherwise, and a new era then begins,
// whose progress stamp goes with that header.

const (
	// pairedTag is the upper half of the Tag of a header whose pledge is Paired.
	pairedTag = 0x70616972 << 32
	// inRegister is the nonce of a position in the mark that has an epoch for its incarnation.
	inRegister = 0
)

func (s stamp) paired() bool { return s.Tag>>32 == pairedTag>>32 }

func pairedPledge(number uint64, witnesses []wire.NodeID, mirror ed25519.PublicKey) *pledge.Pledge {
	p := &pledge.Pledge{Number: number, Witnesses: witnesses, Mirror: pledge.NameOf(mirror), Paired: true}
	if len(witnesses) >= pledge.MinWitnesses {
		p.Kind = pledge.Manifest
	}
	return p
}

// pairing is how far this process has come with turning the register on.
type pairing uint8

const (
	unpaired pairing = iota // it has not tried, or that register is closed
	proposed                // the pledge is pending, and writes go on as before
	draining                // it is about to be committed, so writes wait
	fresh                   // it is committed
)

// pairer is the owner's state of its register.
type pairer struct {
	pairing pairing
	logged  register.Stance // as of this Tick
	// unasked and leastSeq are as in a Mandate. agreedTo is the last pending pledge whose header enough witnesses have stored.
	unasked  bool
	leastSeq uint64
	agreedTo *pledge.Pledge
	given    terms
	// closedTwice says that another copy of the data has closed the register too. The next era gives up that copy's, which has no write.
	closedTwice bool
	// outlasted says that this process has been Alone.
	outlasted bool
}

// terms is all that the last Mandate was made of.
type terms struct {
	roster                 *roster.Roster
	own, pending, agreedTo *pledge.Pledge
	givenUp                register.Point

	incarnation, spent, givesUp, leastSeq, shown       uint64
	governs, mayLead, mayBegin, final, isFresh, sawEnd bool
}

// paired reports whether the register governs the archive.
func (w *Witness) paired() bool {
	log := &w.logged
	if newest := w.pledges.newestPledge(); newest != nil && newest.Paired && (!log.Closed || log.Number < newest.Number) {
		return w.pairing != proposed && w.pairing != draining
	}
	closedSince := w.pledges.newest.exists() && !w.pledges.newest.paired() && w.pledges.newest.Major > log.Number
	return log.Open && log.LogEpoch >= w.spent() && !closedSince
}

// spent returns an epoch below which every register is closed.
func (w *Witness) spent() uint64 {
	for _, e := range slices.Backward(w.state.Lineage) {
		if e.Loss {
			return e.Incarnation
		}
	}
	return 0
}

// registerHas reports whether a write was made before the log's register began, which then answers for it.
func (w *Witness) registerHas(p position) bool {
	return (w.logged.Open || w.logged.Closed) && p.incarnation < w.logged.LogEpoch
}

// hadBeforeCharter reports whether the log holds an entry of a register that it has forgotten, as it does under a new charter.
func (w *Witness) hadBeforeCharter(p position) bool {
	if p.nonce != inRegister || p.incarnation == 0 || w.logged.Open || w.logged.Closed {
		return false
	}
	return p.seq <= w.cfg.Store.Seq() && w.cfg.Store.RunOf(p.seq).Epoch == p.incarnation
}

// justClosed reports whether the register is closed, and no era has begun since.
func (w *Witness) justClosed() bool {
	return w.logged.Closed && (w.spent() <= w.logged.LogEpoch || w.closedTwice) && !w.paired()
}

// followClosing takes an incarnation above the last epoch of a register that has just been closed.
func (w *Witness) followClosing(now clock.Instant) {
	if !w.justClosed() || w.phase > checked {
		return
	}
	if w.pairing, w.leastSeq = unpaired, 0; w.begun() || w.incarnation <= w.logged.Epoch {
		w.claimIncarnation(now, max(w.incarnation, w.logged.Epoch)+1)
	}
}

// suitsPair reports whether the settings and the roster allow a register.
func (w *Witness) suitsPair() bool {
	return w.cfg.Setting == pledge.Manifest && w.pledges.mayName() && !w.accepting
}

// mirrorIsAway reports whether an open register would suit but for the roster, and its mirror has no straight link. Once it is
// closed each write needs that mirror, which no relay serves any more. So it stays open, as for any mirror that is away.
func (w *Witness) mirrorIsAway() bool {
	return w.logged.Open && w.cfg.Setting == pledge.Manifest && !w.pledges.forGood && !w.accepting && w.cfg.Mirror != nil &&
		w.pledges.newestPledge().Mirror == pledge.NameOf(w.cfg.Mirror) && !w.cfg.MirrorStraight()
}

// mayPair reports whether the next pledge may turn the register on.
func (w *Witness) mayPair() bool {
	witnesses := w.pledges.own().Witnesses
	return w.suitsPair() && w.chooser.successors == nil && w.state.Dropped == 0 && !w.succession.takingOver && w.Home.owed == 0 && w.Home.unheard == 0 && w.mirrorLevel() && w.cfg.MirrorPairs() &&
		len(witnesses) > 0 && w.panel.remaining(witnesses) == len(witnesses) && !slices.ContainsFunc(witnesses, w.keepsNoRegisters)
}

// wantsClosing reports whether the register is to be closed.
func (w *Witness) wantsClosing() bool {
	return !w.suitsPair() && !w.mirrorIsAway() || !w.pledges.newestPledge().Paired || w.chooser.successors != nil && (len(*w.chooser.successors) == 0 || slices.ContainsFunc(*w.chooser.successors, w.runsReleased))
}

func (w *Witness) mayDrain(stored func(*contact) bool) bool {
	w.pairing = proposed
	return w.panel.quorum(rules.ReadQuorum, w.pledges.own().Witnesses, stored)
}

// drained closes the gate, and reports whether the last write outside the register has ended.
func (w *Witness) drained(now clock.Instant) bool {
	if w.pairing = draining; w.gate.refuse(ErrPending) && !w.cfg.Writing() {
		w.pairing, w.withheld = fresh, 0
	}
	w.alarm.dueBy(now.Mono + 10*time.Millisecond)
	return w.pairing == fresh
}

// stepPairedPledge is stepPledge under a register. A pending pledge becomes the register's setup once its header is
// stored, and is committed when that change has ended.
func (w *Witness) stepPairedPledge(now clock.Instant, stored func(*contact) bool) {
	own, pending := w.pledges.own(), w.pledges.pending()
	switch {
	case pending != nil:
		if w.agreedTo != pending && w.agreed(now, stored) {
			w.agreedTo = pending
		}
		if w.agreedTo == pending && w.logged.Open && w.logged.Settled >= pending.Number {
			w.commit(now)
		}
	case w.chooser.successors == nil || w.wantsClosing() || w.logged.State != register.Leading || w.logged.Settled < own.Number:
	default:
		strangers := slices.DeleteFunc(slices.Clone(*w.chooser.successors), func(id wire.NodeID) bool { return slices.Contains(own.Witnesses, id) || !w.keepsNoRegisters(id) })
		if len(strangers) > 0 {
			w.poller.questionAll(now, strangers)
		} else if w.reachable(now) {
			w.setPending(now, pairedPledge(own.Number+1, *w.chooser.successors, w.cfg.Mirror))
		}
	}
}

// instruct gives the register its mandate, if that has changed. Announced says that the pledges are saved, and that the rest of
// the node already knows that the register governs.
func (w *Witness) instruct(now clock.Instant, governs, announced bool) {
	t := terms{roster: w.member.roster, spent: w.spent()}
	if governs {
		if !w.logged.Answers && w.phase == checked {
			w.pollVouch(now)
		}
		t.own, t.pending, t.agreedTo, t.incarnation, t.leastSeq = w.pledges.own(), w.pledges.pending(), w.agreedTo, w.incarnation, w.leastSeq
		t.governs, t.mayLead = w.phase != fenced && w.member.origin() > 0, w.phase == checked && announced
		t.final, t.isFresh, t.sawEnd = w.wantsClosing(), w.pairing == fresh, !w.succession.takingOver
		if t.mayBegin = w.pledges.newestPledge().Paired && (t.pending == nil || t.pending == t.agreedTo || t.final); w.waives(0) {
			t.givesUp, t.givenUp = w.upTo, w.entries
		}
		if w.phase == lost && w.missing.namesEntryOf(w.cfg.Store) {
			t.shown = w.missing.seq
		}
	}
	if t != w.given {
		w.given = t
		if w.cfg.Register.SetMandate(w.mandate(&t)); governs {
			w.alarm.dueBy(now.Mono)
		}
	}
}

func (w *Witness) mandate(t *terms) register.Mandate {
	m := MandateOf(t.roster, w.member.self())
	if m.Spent = t.spent; !t.governs {
		return m
	}
	m.Governs, m.MayLead, m.MayBegin, m.LeastEpoch, m.LeastSeq = true, t.mayLead, t.mayBegin, t.incarnation+1, t.leastSeq
	m.Fresh, m.Unasked, m.SawEnd, m.GivesUp, m.GivenUp, m.Shown = t.isFresh, t.isFresh && w.unasked, t.sawEnd, t.givesUp, t.givenUp, t.shown
	m.Holder, m.GivesUpSecond = w.claim.name(), t.givesUp > 0 && w.withoutMirror
	for _, p := range []*pledge.Pledge{t.own, t.pending} {
		if p != nil {
			m.Pledged = append(m.Pledged, &register.Setup{Number: p.Number, Witnesses: keysOf(t.roster, p.Witnesses)})
		}
	}
	if m.Want = *m.Pledged[0]; t.pending == t.agreedTo || t.final {
		m.Want = *m.Pledged[len(m.Pledged)-1]
	}
	last := w.state.Lineage.position(w.cfg.Store.Seq())
	m.Want.Second, m.Want.Era = register.KeyOf(w.cfg.Mirror), era{Incarnation: last.incarnation, Nonce: last.nonce}.fullName()
	m.Want.DeletesOnly, m.Want.Final = w.cfg.Sealed, t.final
	return m
}

// MandateOf returns the part of a mandate that follows from the roster, which is all that a mirror has.
func MandateOf(r *roster.Roster, owner *roster.Member) register.Mandate {
	return register.Mandate{LeastNumber: pledge.First(owner.WitnessReset), IsMember: func(key register.Key) bool {
		_, member := r.ByKey(key[:])
		return member
	}}
}

// keysOf returns the keys of some witnesses. One that was removed still counts in their number, under a key that nobody has.
func keysOf(r *roster.Roster, ids []wire.NodeID) []register.Key {
	keys := make([]register.Key, len(ids))
	for i, id := range ids {
		if m, ok := r.ByID(id); ok {
			keys[i] = register.KeyOf(m.Key)
		} else {
			keys[i][0] = byte(i + 1)
		}
	}
	return keys
}

// RunName is EraName for a write of a register.
func RunName(epoch, process uint64) uint64 { return era{Incarnation: epoch, Nonce: process}.fullName() }

// NoteEntry records in the mark that the node is about to acknowledge an entry of its register.
func (w *Witness) NoteEntry(epoch, seq uint64) error {
	return w.mark.noteWrite(position{epoch, inRegister, seq})
}
