package witness

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
)

// A process votes only once it knows that it is the only one with its key. It learns that from its own witnesses, which may be
// starting too, so every process may first show what it holds and take a claim.

// holdsKey reports whether a read quorum have stored this process's claim. Any two read quorums overlap, so of two
// processes that could each take over, one has then been shown the other.
func (w *Witness) holdsKey() bool {
	return w.pledges.jointly(func(ids []wire.NodeID) bool {
		return w.panel.quorum(rules.ReadQuorum, ids, func(c *contact) bool { return c.claimed })
	})
}

// hear handles one message, as far as the voice allows. A tell that could not be answered in full is kept for
// hearPostponed, which spares its sender the wait for a retry.
func (w *Witness) hear(now clock.Instant, in *received) {
	k := &w.wards
	w.lapsed = w.phase == checked && !w.lessee.hasLease(now)
	switch v := w.voice(); {
	case in.register != nil && in.register.Flags&register.Bare != 0:
		if v == register.Votes {
			w.wards.hearBare(now, in)
		}
	case in.register != nil:
		if v != register.Mute {
			w.wards.hearRegister(now, in.sender, in.register)
		}
	case in.parting:
		w.hearParting(now, in.from, &in.message)
	case in.kind == echo:
		w.wards.hearDropped(&in.message)
		w.wards.hearExtent(in.from, &in.message)
		w.wards.hearUnaware(now, in.from, &in.message)
		w.chooser.hearEcho(in.from, &in.message)
		w.poller.hearRollCall(now, in.from, &in.message)
		w.hearEcho(now, in.from, &in.message)
	case in.kind == testimony:
		w.wards.hearTestimony(in.from, &in.message)
	case in.kind == assent:
		w.wards.hearAssent(now, in.from, &in.message)
	case v == register.Mute:
	case in.kind == plea:
		w.wards.hearPlea(now, in.sender, &in.message)
	case in.kind == inquiry:
		w.wards.hearInquiry(now.Mono, in.sender, &in.message)
	case v == register.Votes && !w.succession.outrunsOriginal(now, in):
		w.wards.hearTell(now, in.sender, &in.message)
	default:
		if v == register.Unsure && in.kind == tell {
			k.postponed = append(slices.DeleteFunc(k.postponed, func(old received) bool { return old.from == in.from }), *in)
		}
		m := in.message
		m.stamps[header] = stamp{}
		w.wards.hearTell(now, in.sender, &m)
	}
}

// hearPostponed handles the tells that came while the process was unsure, once it no longer is. It does the same for
// appends that came too early, since the node could not list an owner that stopped before its next retry.
func (w *Witness) hearPostponed(now clock.Instant) {
	if early := w.wards.early; !w.succession.overlaps(now) {
		w.wards.early = nil
		for _, in := range early {
			w.hear(now, &in)
		}
	} else if len(early) > 0 && w.succession.overlapEnds != 0 {
		w.alarm.dueBy(w.succession.overlapEnds)
	}
	if w.voice() == register.Unsure {
		return
	}
	for _, in := range w.wards.postponed {
		w.hear(now, &in)
	}
	w.wards.postponed = nil
}

// corrects reports whether m is the echo to a tell that was postponed, and other the first echo to that tell, which it may have overtaken.
func (m *message) corrects(other *message) bool {
	return other.unsure && !m.unsure && m.nonce == other.nonce && m.asker == other.asker && m.sent >= other.sent
}

// echoes returns what the node's echoes now say of itself to each ward.
func (w *Witness) echoes(now clock.Instant) func(owner wire.NodeID) message {
	current := w.IsCurrent(now) && w.member.roster == w.cfg.Chain.Current()
	return func(owner wire.NodeID) message {
		m := message{roster: w.member.roster.Version(), current: current, beside: w.succession.takingOver, dropped: w.cfg.Chain.DroppedKeys(), rechartered: w.evidence.rechartered()}
		m.leaving = w.wards.notice.given()
		if len(w.pledges.own().Witnesses) == pledge.MinWitnesses && w.panel.contact(owner) != nil {
			m.extent = w.extent()
		}
		return m
	}
}
