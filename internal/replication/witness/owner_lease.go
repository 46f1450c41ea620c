package witness

import (
	"errors"
	"fmt"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/register"
)

// What the owner does with its lessee and its succession.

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

// IsCurrent reports whether the node has passed its check and has its lease. Unlike Leased, it asks for no Tick.
func (w *Witness) IsCurrent(now clock.Instant) bool {
	return w.Status().Answers && w.lessee.hasLease(now)
}

// Leased reports whether the node has its lease, or needs none.
func (w *Witness) Leased(now clock.Instant) bool {
	if w.lessee.hasLease(now) {
		return true
	}
	w.cfg.Wake() // a pause or a step of the clock may have made the renewal due
	return false
}

// mayHideLease reports whether a claim shows, during the check, that an earlier process may still have its lease. That is so if
// the one that made it was not seen to end. It is also so if this folder has forgotten that one, which may have been waiting out another's.
func (w *Witness) mayHideLease(s stamp) bool {
	return w.phase == checking && w.isStranger(s) && (!w.cfg.Place.sawEnd(s.Minor) || s.Major > w.remembered)
}

// stepLease renews the node's lease, and ends the wait for a predecessor's.
func (w *Witness) stepLease(now clock.Instant) {
	if w.succession.stepOverlap(now, w.sole); w.phase != checked {
		return
	}
	if w.succession.stepWait(now, w.vouched); w.pairer.paired() {
		w.panel.noteHeld()
	}
	vouched := w.lookForVouch(now) // one that is not needed is used up
	if w.lessee.renew(now, vouched) {
		w.alarm.dueBy(w.vouchWatch.next())
	}
}
