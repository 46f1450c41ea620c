package witness

import "tidewater/internal/base/clock"

// mayClaim reports whether a witness may be sent the claim, which stops any other process with this key. Until the members
// have confirmed the roster, and a read quorum and this witness have said what they hold, this process may be a copy.
func (w *Witness) mayClaim(c *contact) bool { return w.claimed.Load() && c.shown != 0 && !w.rivalled() }

// tellWitnesses sends the tells that are due, each with as many stamps as its witness may be told.
func (w *Witness) tellWitnesses(now clock.Instant) {
	if w.phase > checked || w.headerWaitsForMirror() {
		return
	}
	waiting, resting := w.phase == checking || w.pledges.pending() != nil, !w.Claimed() && !w.rivalled()
	w.panel.sendTells(now, waiting, resting, func(c *contact) message {
		m := message{kind: tell, asker: w.wards.nonce, sent: now.Mono, needs: w.chooser.mover.moving(now)}
		if w.mayClaim(c) {
			m.stamps[claim], m.over = w.claim, c.shown
		}
		if c.claimed && w.phase == checked && w.begun() {
			m.stamps[progress], m.stamps[header], m.nonce = w.reporter.stamp(w.signer), w.pledges.header, c.last.nonce
			m.joint, m.closed = w.pledges.handsOver(), w.panel.mayBeClosed(now)
		}
		return m
	})
}
