package witness

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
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

// lessee holds the process's own lease: it works out from the panel's echoes when that began, and asks for renewals.
// Only hasLease may be called without Witness.mu.
type lessee struct {
	cfg     *Config
	alarm   *alarm
	pledges *pledgeChain
	panel   *panel
	asker   uint64 // names this process in tells

	leasedFrom atomic.Pointer[clock.Instant] // when the lease began, or nil if the node needs none
	// leaseWaived is set from when the operator vouches until the witnesses give a lease.
	leaseWaived bool
	renewing    int // how many witnesses are to be asked at the end of this Tick
	nextRenewal time.Duration
}

func (le *lessee) hasLease(now clock.Instant) bool {
	from := le.leasedFrom.Load()
	return from == nil || leased(now, from) || leased(now, &le.cfg.Register.Status().Proven)
}

func leased(now clock.Instant, from *clock.Instant) bool {
	return *from != (clock.Instant{}) && now.Age(*from) < rules.KeyLease-rules.LeaseMargin
}

// begin follows a check, which has passed on the operator's word or not.
func (le *lessee) begin(vouched bool) { le.leaseWaived = vouched }

// renew publishes the latest lease, and reports whether a renewal is overdue. Vouched says that the operator has just waived it.
func (le *lessee) renew(now clock.Instant, vouched bool) (overdue bool) {
	from, needed := le.leaseBegan(now)
	if needed == 0 && !le.panel.forsaken() {
		le.leasedFrom.Store(nil)
		return false
	}
	if proven := le.cfg.Register.Status().Proven; leased(now, &proven) && now.Age(proven) < now.Age(from) {
		from = proven // so a node that writes sends no renewals
	}
	left := ownLeaseRenew - now.Age(from)
	if le.leaseWaived = (le.leaseWaived || vouched) && !leased(now, &from); le.leaseWaived {
		le.leasedFrom.Store(nil)
	} else {
		le.leasedFrom.Store(&from)
	}
	if left > 0 {
		le.alarm.dueBy(now.Mono + left)
		return false
	}
	if now.Mono >= le.nextRenewal {
		if le.nextRenewal, le.renewing = now.Mono+retryMost, needed; left <= -retryMost/2 {
			le.renewing = len(le.panel.contacts)
		}
	}
	le.alarm.dueBy(le.nextRenewal)
	return true
}

// sendRenewals asks witnesses which claim they hold: at first only as many as the lease needs. The tell has no stamp, so none
// takes it for a sign that this node can be searched.
func (le *lessee) sendRenewals(now clock.Instant, paired bool) {
	if le.renewing == 0 {
		return
	}
	poll := (&message{kind: tell, asker: le.asker, sent: now.Mono}).encode()
	asked := le.panel.contacts
	if le.renewing < len(asked) { // they take turns
		asked = slices.DeleteFunc(slices.Clone(asked), func(c *contact) bool { return le.cfg.Net.Path(c.id.FirstMachine()).State == wire.Down })
		slices.SortStableFunc(asked, func(a, b *contact) int { return cmp.Compare(a.leasedAt.Mono, b.leasedAt.Mono) })
	}
	asked, le.renewing = asked[:min(le.renewing, len(asked))], 0
	for _, c := range asked {
		if !paired || le.panel.heldInRegister(c) == (clock.Instant{}) { // the register asks the others
			le.cfg.Net.Send(c.id.FirstMachine(), wire.ForWitness, poll)
		}
	}
}

// leaseBegan returns when the latest lease began, which may be long ago, and how many witnesses it needs. That is zero if none is left.
//
// While a pledge is pending the lease must come from both sets, since a copy of this folder may have committed it, and then shuts
// out only the new one. No copy knew of that pledge before it was proposed, so its proposer has the new set's lease from that moment.
func (le *lessee) leaseBegan(now clock.Instant) (from clock.Instant, needed int) {
	from, needed = le.leaseAmong(now, le.pledges.own().Witnesses)
	if le.pledges.pending() == nil {
		return from, needed
	}
	next, more := le.leaseAmong(now, le.pledges.pending().Witnesses)
	if le.pledges.proposedAt != (clock.Instant{}) && now.Age(le.pledges.proposedAt) < now.Age(next) {
		next = le.pledges.proposedAt
	}
	if more == 0 {
		return from, needed
	}
	if needed == 0 || now.Age(next) > now.Age(from) {
		from = next
	}
	return from, len(le.panel.contacts)
}

// leaseAmong is leaseBegan for one set of witnesses.
func (le *lessee) leaseAmong(now clock.Instant, witnesses []wire.NodeID) (from clock.Instant, needed int) {
	var ages []time.Duration
	for _, id := range witnesses {
		if c := le.panel.contact(id); c != nil && c.leasedAt == (clock.Instant{}) {
			ages = append(ages, rules.KeyLease)
		} else if c != nil {
			ages = append(ages, now.Age(c.leasedAt))
		}
	}
	if len(ages) == 0 {
		return from, 0
	}
	slices.Sort(ages)
	enough := min(max(rules.LeaseQuorum(len(witnesses))-le.panel.departed(witnesses), 1), len(ages))
	return now.Add(-ages[enough-1]), enough
}

// later returns the later of two moments. Nil stands for one before all others.
func later(a, b *clock.Instant) *clock.Instant {
	if a == nil || b != nil && b.Mono > a.Mono {
		return b
	}
	return a
}
