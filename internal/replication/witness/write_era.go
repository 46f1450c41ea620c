package witness

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
)

// begun reports whether the lineage has an era for this incarnation.
func (w *Witness) begun() bool {
	l := w.state.Lineage
	return len(l) > 0 && l[len(l)-1].Incarnation == w.incarnation
}

// begin adds this incarnation's era to the lineage. It first closes the gate, and does nothing more until the admitted
// writes have ended.
func (w *Witness) begin(now clock.Instant) {
	if !w.gate.refuse(ErrRecovering) {
		w.alarm.dueBy(now.Mono + 10*time.Millisecond)
		return
	}
	w.place = uint64(w.cfg.Place)
	w.evidence.beginEra()
	w.noteOriginal()
	s := &w.state
	afterClosing := w.pairer.beginEra()
	e := era{Incarnation: w.incarnation, Nonce: w.claim.Tag, Start: w.cfg.Store.Seq(), Loss: w.accepting || afterClosing}
	if w.accepting {
		w.countLoss(e.Start)
	}
	if w.accepting && (w.gaps || w.inherited()) {
		s.Lineage = nil
	}
	s.Lineage, s.Writer, w.state.dirty = append(s.Lineage, e), w.cfg.publicKey(), true
	if w.accepting && (w.pledges.own().Kind != pledge.Anything || w.pledges.pending() != nil) {
		// Deleted records may be back, and lie outside the last pledge.
		w.pledges.distrust()
	}
	if w.pairer.paired() { // the register's tails take the place of progress stamps
		w.reporter.begin(e, position{})
		return
	}
	// Nobody is told of a write before the mirror has it, or the mirror's copy would pass for an old one.
	// The disk's last writes may have failed for want of the mirror, and then neither the mark nor a witness knows of them.
	reported, former := e.Start, w.mirrors.formerMirrorMayAnswer()
	if w.withheld = 0; (w.cfg.Mirror != nil || former) && w.told < e.Start && !e.Loss && !w.vouched && !s.Lineage.lostAfter(w.told) {
		reported, w.withheld = w.told, e.Start
	}
	w.reporter.begin(e, w.reportable(reported))
	w.outdating.begin(reported, former && w.withheld != 0)
}

// reportWithheld lets the witnesses be told of all that the process found on its disk, once any mirror has that.
func (w *Witness) reportWithheld() {
	if w.withheld != 0 && !w.outdating.parting && (w.cfg.Mirror == nil || w.mirrorLevel()) {
		w.reporter.advance(w.reportable(w.withheld))
		w.withheld = 0
		w.panel.pokeAll()
	}
}
