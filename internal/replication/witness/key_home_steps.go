package witness

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/rules"
)

// What a Witness tells its HomeLease.

// signClaim makes s this process's claim. It is called again whenever the debt has grown.
func (w *Witness) signClaim(now clock.Instant, s stamp) {
	w.claim = w.signer.sign(claim, w.Home.state(now, s))
}

// stepHomeLease follows stepLease.
func (w *Witness) stepHomeLease(now clock.Instant) {
	h := &w.Home
	if h.unknown {
		w.cfg.Store.OutdateOthers()
	}
	if h.owed > 0 || h.unheard > 0 || h.unproven || h.damaged {
		shutOut := w.phase == checked && w.panel.shutsOut()
		h.pay(now, w.pledges.witnessesName(), shutOut, shutOut && h.unheard > 0 && w.heardClaimQuorum(w.pledges.witnessesNamed(h.among)))
	}
	if h.left(now) > h.carried {
		w.signClaim(now, w.claim)
	}
	if w.phase == checked {
		h.last = claimant{} // whatever that is owed is in the debt
	}
	if w.phase != checked || len(w.pledges.witnessing()) == 0 {
		h.from = clock.Instant{}
		return
	}
	if len(w.claim.Witnesses) > 0 {
		h.last = claimantOf(w.claim)
	}
	// A witness of an earlier release would let a successor of that release take over, which owes nothing.
	if from := w.lessee.leasedFrom.Load(); h.length == 0 || h.unproven || h.unheard > 0 || w.pairer.paired() || slices.ContainsFunc(w.panel.contacts, func(c *contact) bool { return c.claimed && !c.last.knowsHomeLeases }) {
		h.from = clock.Instant{}
	} else if from != nil && leased(now, from) {
		h.from = *from
	}
}

// heardClaimQuorum is panel.shutsOut among some witnesses, with no allowance for those that were removed before they held the claim.
func (w *Witness) heardClaimQuorum(witnesses []wire.NodeID) bool {
	holders, _ := w.panel.tally(witnesses, func(c *contact) bool { return c.claimed })
	return holders+w.panel.departed(witnesses) >= rules.ClaimQuorum(len(witnesses))
}

// everJoined reports whether the alliance has had another member, and so whether any process can have had a home lease.
func (w *Witness) everJoined() bool { return w.member.roster.Slots() > 1 }

func (w *Witness) openHomeLease() {
	crashed := w.mark.passed
	if w.mark.place == 0 {
		crashed = 0
	}
	w.Home.open(&w.cfg, w.notes.Home, w.mark.passed, crashed)
	// No claim under this key tells of the process that had the archive's earlier key, or of all that damaged notes did.
	if newKey := w.member.self().EarlierKeys > 0 && len(w.state.Lineage) == 0; newKey || w.Home.damaged && w.everJoined() {
		w.Home.oweUnknown(clock.Instant{})
	}
	if w.allEnded && w.waives(0) {
		w.Home.forgive(w.upTo)
	}
}

// noteBlindPass comes before a check ends.
func (w *Witness) noteBlindPass(now clock.Instant) {
	if (w.vouched || w.accepting) && w.everJoined() {
		witnesses := w.pledges.own().Witnesses
		mayBeHeard := len(witnesses) > 0 && w.panel.remaining(witnesses) >= rules.ClaimQuorum(len(witnesses))
		w.Home.passBlind(now, mayBeHeard && w.evidence.doubts(false) == "" && !w.inherited(), w.pledges.witnessesName())
	}
}

func (w *Witness) noteHome() error {
	return w.notes.update(w.cfg.Home, func(n *notes) { n.Home = w.Home.note() })
}
