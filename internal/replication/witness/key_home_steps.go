package witness

import (
	"slices"

	"tidewater/internal/base/clock"
)

// What a Witness tells its HomeLease.

// signClaim makes s this process's claim. It is called again whenever the debt has grown.
func (w *Witness) signClaim(now clock.Instant, s stamp) {
	w.claim = w.signer.sign(claim, w.Home.state(now, s))
}

// stepHomeLease follows stepLease.
func (w *Witness) stepHomeLease(now clock.Instant) {
	h := &w.Home
	if h.owed > 0 || h.unheard > 0 || h.unproven {
		h.pay(now, w.pledges.witnessesName(), w.phase == checked && w.panel.shutsOut())
	}
	if h.left(now) > h.carried {
		w.signClaim(now, w.claim)
	}
	if w.phase != checked || len(w.pledges.witnessing()) == 0 {
		h.from = clock.Instant{}
		return
	}
	if h.last = (claimant{}); len(w.claim.Witnesses) > 0 {
		h.last = claimantOf(w.claim)
	}
	// A witness of an earlier release would let a successor of that release take over, which owes nothing.
	if from := w.lessee.leasedFrom.Load(); h.length == 0 || h.unproven || w.pairer.paired() || slices.ContainsFunc(w.panel.contacts, func(c *contact) bool { return c.claimed && !c.last.knowsHomeLeases }) {
		h.from = clock.Instant{}
	} else if from != nil && leased(now, from) {
		h.from = *from
	}
}

func (w *Witness) openHomeLease() {
	crashed := w.mark.passed
	if w.mark.place == 0 {
		crashed = 0
	}
	if w.Home.open(&w.cfg, w.notes.Home, w.mark.passed, crashed); w.allEnded && w.waives(0) {
		w.Home.forgive(w.upTo)
	}
}

// noteBlindPass comes before a check ends.
func (w *Witness) noteBlindPass(now clock.Instant) {
	if (w.vouched || w.accepting) && len(w.member.roster.Members) > 1 {
		w.Home.passBlind(now, w.evidence.doubts(false) == "" && !w.inherited(), w.pledges.witnessesName())
	}
}

func (w *Witness) noteHome() error {
	return w.notes.update(w.cfg.Home, func(n *notes) { n.Home = w.Home.note() })
}
