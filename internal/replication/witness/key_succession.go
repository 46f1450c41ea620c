package witness

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/rules"
)

// succession is a process's wait for a predecessor that it has not seen to end. Until that one's lease is over the node takes no
// write (key_lease.go), and as a witness it confirms nothing that its original cannot know (key_overlap.go).
type succession struct {
	alarm   *alarm
	pledges *pledgeChain
	panel   *panel

	// takingOver is set while a predecessor may still be answering.
	takingOver bool
	// shutOut says that so many witnesses hold this process's claim that the predecessor gets no new lease.
	shutOut bool
	// hadLease says that the predecessor may have had a lease, whatever this process's settings are.
	hadLease     bool
	takeoverEnds time.Duration // zero until the check has passed

	// overlapEnds is rules.KeyLease after a read quorum held its claim, and zero until then.
	overlapEnds time.Duration
	// originalEnds is the last overlapEnds that was not zero.
	originalEnds time.Duration
	shared       map[wire.NodeID][slots]stamp // what the disk knew at this start, by owner
}

// open takes what the notes say of the wait, whether the folder's last process had its writes witnessed, and whether this one saw it end.
func (su *succession) open(noted takeover, witnessed, sawEnd bool, wards []*ward) {
	su.hadLease = noted == leaseOwed || witnessed || su.pledges.own().Kind == pledge.Manifest
	su.takingOver = noted != noTakeover || !sawEnd
	su.shared = map[wire.NodeID][slots]stamp{}
	for _, d := range wards {
		held := d.Stamps
		if d.manifest == nil || d.manifest.Seq < held[progress].Minor { // it was only told of that write, maybe during an earlier process's wait
			held[progress] = stamp{}
		}
		su.shared[d.Owner] = held
	}
}

// restart begins the wait again, for a process of which a witness has told.
func (su *succession) restart() { su.takingOver, su.takeoverEnds = true, 0 }

// stepWait ends the wait in time, once the check has passed. Vouched says that it did so on the operator's word.
func (su *succession) stepWait(now clock.Instant, vouched bool) {
	witnessed := len(su.pledges.witnessing()) > 0
	if su.takingOver && (su.takeoverEnds == 0 || !su.shutOut) {
		su.shutOut = vouched || su.panel.shutsOut()
		su.takeoverEnds, su.hadLease = now.Mono+rules.TakeoverWait, witnessed || su.hadLease && len(su.panel.contacts) > 0
	}
	if su.takingOver = su.takingOver && su.hadLease && now.Mono < su.takeoverEnds; su.takingOver {
		su.alarm.dueBy(su.takeoverEnds)
	} else {
		su.takeoverEnds = 0
	}
}

// takeover returns what the notes are to say of the wait.
func (su *succession) takeover() takeover {
	switch {
	case !su.takingOver:
		return noTakeover
	case su.hadLease:
		return leaseOwed
	}
	return maybeLeased
}
