package witness

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
)

// A clone of a machine looks like a reboot, and takes over while its original is paused or cut off. Witnessed writes stop
// the original from acknowledging anything, and a lease stops it from answering: a process reads its own records only within
// rules.KeyLease of asking so many witnesses, which then still held its claim, that every read quorum has one of them. A process that
// cannot see that its predecessor has ended takes no write until that lease, and any search under it, is over.
//
// A beat needs the lease too, since planners rule the node out by it, and so does a vote as a witness. Echoes do not,
// or a joint restart would never end.
const ownLeaseRenew = 4 * time.Second

var (
	errTakingOver = fmt.Errorf("%w, and takes no writes for about 20 s after a reboot or vouch, until any other process with its key has stopped answering", ErrRecovering)
	errNoLease    = errors.New("this node has heard from none or too few of its witnesses for 10 s, so a copy of it may have taken over. " +
		"Check that they are up, and the peer port both ways")
)

// lessee is the owner's state of its own lease, and of its wait for a predecessor's.
type lessee struct {
	successor
	// leaseWaived is set from when the operator vouches until the witnesses give a lease.
	leaseWaived bool
	lapsed      bool // the node had passed its check, and had no lease, at the last message that it heard
	renewing    int  // how many witnesses are to be asked at the end of this Tick
	nextRenewal time.Duration
	// takingOver is set while a predecessor may still be answering.
	takingOver bool
	// shutOut says that so many witnesses hold this process's claim that the predecessor gets no new lease.
	shutOut bool
	// hadLease says that the predecessor may have had a lease, whatever this process's settings are.
	hadLease     bool
	remembered   uint64        // the last incarnation that the mark knew at this start
	takeoverEnds time.Duration // zero until the check has passed
}

// Reads returns nil if the node may read its own records now, and otherwise says why not.
func (w *Witness) Reads(now clock.Instant) error {
	switch status := w.status.Load(); {
	case !status.Answers:
		return errors.New(status.Problem)
	case w.Leased(now):
		return nil
	case status.Paired && w.mirrorCanLead(): // vouch gives its register no lease
		return fmt.Errorf("%w. If they are gone for good, a steward can remove them", errNoLease)
	}
	return fmt.Errorf("%w. If you know that no copy is running, `tidewater vouch --dir NODE_DIR` lets it answer until they are back", errNoLease)
}

func (w *Witness) mirrorCanLead() bool {
	own, _ := w.Pledges()
	return register.SecondCanLead(len(own.Witnesses))
}

// Leased reports whether the node has its lease, or needs none.
func (w *Witness) Leased(now clock.Instant) bool {
	if w.hasLease(now) {
		return true
	}
	w.cfg.Wake() // a pause or a step of the clock may have made the renewal due
	return false
}

func (w *Witness) hasLease(now clock.Instant) bool {
	from := w.leasedFrom.Load()
	return from == nil || leased(now, from) || leased(now, &w.cfg.Register.Status().Proven)
}

func leased(now clock.Instant, from *clock.Instant) bool {
	return *from != (clock.Instant{}) && now.Age(*from) < rules.KeyLease-rules.LeaseMargin
}

func (w *Witness) openLessee() {
	w.hadLease = w.notes.Takeover == leaseOwed || w.witnessed || w.pledges.own().Kind == pledge.Manifest
	w.takingOver = w.notes.Takeover != noTakeover || !w.cfg.Place.sawEnd(w.place)
	w.remembered = w.mark.incarnation
	w.openOverlap()
}

// takeover returns what the notes are to say of the wait.
func (l *lessee) takeover() takeover {
	switch {
	case !l.takingOver:
		return noTakeover
	case l.hadLease:
		return leaseOwed
	}
	return maybeLeased
}

// mayHideLease reports whether a claim shows, during the check, that an earlier process may still have its lease. That is so if
// the one that made it was not seen to end. It is also so if this folder has forgotten that one, which may have been waiting out another's.
func (w *Witness) mayHideLease(s stamp) bool {
	return w.phase == checking && w.isStranger(s) && (!w.cfg.Place.sawEnd(s.Minor) || s.Major > w.remembered)
}

// stepLease renews the node's lease, and ends the wait for a predecessor's.
func (w *Witness) stepLease(now clock.Instant) {
	if w.stepOverlap(now); w.phase != checked {
		return
	}
	witnessed := len(w.pledges.witnessing()) > 0
	if w.takingOver && (w.takeoverEnds == 0 || !w.shutOut) {
		w.shutOut = w.vouched || w.panel.shutsOut()
		w.takeoverEnds, w.hadLease = now.Mono+rules.TakeoverWait, witnessed || w.hadLease && len(w.panel.contacts) > 0
	}
	if w.takingOver = w.takingOver && w.hadLease && now.Mono < w.takeoverEnds; w.takingOver {
		w.alarm.dueBy(w.takeoverEnds)
	} else {
		w.takeoverEnds = 0
	}

	for _, c := range w.panel.contacts {
		if w.paired() && c.claimed {
			c.leasedAt = *later(&c.leasedAt, new(w.cfg.Courier.HeldAt(c.id, w.claim.name())))
		}
	}
	vouched := w.lookForVouch(now) // one that is not needed is used up
	from, needed := w.leaseBegan(now)
	if !witnessed || needed == 0 {
		w.leasedFrom.Store(nil)
		return
	}
	if proven := w.cfg.Register.Status().Proven; leased(now, &proven) && now.Age(proven) < now.Age(from) {
		from = proven // so a node that writes sends no renewals
	}
	left := ownLeaseRenew - now.Age(from)
	if w.leaseWaived = (w.leaseWaived || vouched) && !leased(now, &from); w.leaseWaived {
		w.leasedFrom.Store(nil)
	} else {
		w.leasedFrom.Store(&from)
	}
	if left > 0 {
		w.alarm.dueBy(now.Mono + left)
		return
	}
	if now.Mono >= w.nextRenewal {
		if w.nextRenewal, w.renewing = now.Mono+retryMost, needed; left <= -retryMost/2 {
			w.renewing = len(w.panel.contacts)
		}
	}
	w.alarm.dueBy(min(w.nextRenewal, w.soughtVouch.Mono+pollEvery))
}

// sendRenewals asks witnesses which claim they hold: at first only as many as the lease needs. The tell has no stamp, so none
// takes it for a sign that this node can be searched.
func (w *Witness) sendRenewals(now clock.Instant) {
	if w.renewing == 0 {
		return
	}
	poll := (&message{kind: tell, asker: w.wards.nonce, sent: now.Mono}).encode()
	asked := w.panel.contacts
	if w.renewing < len(asked) { // they take turns
		asked = slices.DeleteFunc(slices.Clone(asked), func(c *contact) bool { return w.cfg.Net.Path(c.id.FirstMachine()).State == wire.Down })
		slices.SortStableFunc(asked, func(a, b *contact) int { return cmp.Compare(a.leasedAt.Mono, b.leasedAt.Mono) })
	}
	asked, w.renewing = asked[:min(w.renewing, len(asked))], 0
	for _, c := range asked {
		if !w.paired() || w.cfg.Courier.HeldAt(c.id, w.claim.name()) == (clock.Instant{}) { // the register asks the others
			w.cfg.Net.Send(c.id.FirstMachine(), wire.ForWitness, poll)
		}
	}
}

// leaseBegan returns when the latest lease began, which may be long ago, and how many witnesses it needs. That is zero if none is left.
//
// While a pledge is pending the lease must come from both sets, since a copy of this folder may have committed it, and then shuts
// out only the new one. No copy knew of that pledge before it was proposed, so its proposer has the new set's lease from that moment.
func (w *Witness) leaseBegan(now clock.Instant) (from clock.Instant, needed int) {
	from, needed = w.leaseAmong(now, w.pledges.own().Witnesses)
	if w.pledges.pending() == nil {
		return from, needed
	}
	next, more := w.leaseAmong(now, w.pledges.pending().Witnesses)
	if w.pledges.proposedAt != (clock.Instant{}) && now.Age(w.pledges.proposedAt) < now.Age(next) {
		next = w.pledges.proposedAt
	}
	if more == 0 {
		return from, needed
	}
	if needed == 0 || now.Age(next) > now.Age(from) {
		from = next
	}
	return from, len(w.panel.contacts)
}

// leaseAmong is leaseBegan for one set of witnesses.
func (w *Witness) leaseAmong(now clock.Instant, witnesses []wire.NodeID) (from clock.Instant, needed int) {
	var ages []time.Duration
	for _, id := range witnesses {
		if c := w.panel.contact(id); c != nil && c.leasedAt == (clock.Instant{}) {
			ages = append(ages, rules.KeyLease)
		} else if c != nil {
			ages = append(ages, now.Age(c.leasedAt))
		}
	}
	if len(ages) == 0 {
		return from, 0
	}
	slices.Sort(ages)
	enough := min(max(rules.LeaseQuorum(len(witnesses))-w.panel.departed(witnesses), 1), len(ages))
	return now.Add(-ages[enough-1]), enough
}

// later returns the later of two moments. Nil stands for one before all others.
func later(a, b *clock.Instant) *clock.Instant {
	if a == nil || b != nil && b.Mono > a.Mono {
		return b
	}
	return a
}
