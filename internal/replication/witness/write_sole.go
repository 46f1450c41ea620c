package witness

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/register"
)

// A node that is not paired gives its register a register.Sole, and a witness stores the bare appends that follow from that.

// returnTime is how long the first beat may take to reach every member, once a node has its lease again.
const returnTime = 10 * time.Second

// soleTerms is all that a register.Sole is made of.
type soleTerms struct {
	roster              *roster.Roster
	own, pending, shown *pledge.Pledge
	epoch               uint64
	presence            register.Presence
}

// instructSole gives the register its Sole if that has changed, and tells it of the echoes since. The pledges are saved. Epoch is
// zero unless the node signs its own manifests.
func (w *Witness) instructSole(now clock.Instant, epoch uint64) {
	t := soleTerms{w.member.roster, w.pledges.own(), w.pledges.pending(), w.shown.standing.Own, epoch, register.Present}
	if !w.lessee.hasLease(now) {
		t.presence, w.shown.returnsAt = register.Lapsed, now.Mono+returnTime
	} else if now.Mono < w.shown.returnsAt {
		t.presence = register.Returning
	}
	changed := t != w.shown.sole
	if w.shown.sole = t; changed {
		w.cfg.Register.SetSole(w.soleOf(&t))
	}
	if epoch != 0 {
		w.panel.introduce(changed)
	}
}

func (w *Witness) soleOf(t *soleTerms) register.Sole {
	claim, sets := w.claim, w.pledges.witnessing()
	s := register.Sole{Epoch: t.epoch, Pledge: t.shown, Presence: t.presence, Stamps: func() []byte { return appendStamps(claim, w.reporter.stamp(w.signer)) }}
	if len(sets) > 0 {
		s.Duty = register.Witnessed
	}
	if t.epoch == 0 {
		return s
	}
	for _, set := range sets {
		s.Setups = append(s.Setups, &register.Setup{Witnesses: keysOf(t.roster, set)})
	}
	for _, c := range w.panel.contacts {
		s.Witnesses = append(s.Witnesses, w.panel.keyOf(c))
	}
	return s
}

// appendStamps returns those of a register.Rider.
func appendStamps(claim, progress stamp) []byte {
	return progress.append(claim.append(make([]byte, 0, 192)))
}

// readStamps returns none if they are malformed.
func readStamps(b []byte) (stamps [slots]stamp) {
	r := wire.NewReader(b)
	if stamps[claim], stamps[progress] = readStamp(&r), readStamp(&r); r.Done() != nil {
		return [slots]stamp{}
	}
	return stamps
}
