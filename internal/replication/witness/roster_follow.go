package witness

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/register"
)

// restart brings the owner's state in line with its roster. If the node has no pledge, or the roster has reset its
// witnesses, it begins a new chain of pledges. The first of a chain allows anything and is computed from the roster
// alone, so a node with an empty disk knows it.
func (w *Witness) restart(now clock.Instant) {
	_ = w.cfg.Chain.NoteHeld() // a full disk must not hold up a start, and the next tries again
	first := pledge.First(w.member.self().WitnessReset)
	if own := w.pledges.own(); own == nil || own.Number < first {
		if first > 0 {
			w.dropAtReset()
		}
		w.pledges.begin(first)
		w.recheck(now)
	}
	w.chooser.forget()
	w.poller.redraw()
	w.panel.meet(now)
}

func (w *Witness) followRoster(now clock.Instant) {
	if r := w.cfg.Chain.Current(); r != w.member.roster {
		voted := w.phase == checked && w.lessee.hasLease(now) && w.voice() == register.Votes
		if r.Slots() > w.member.roster.Slots() {
			w.wards.nextLook = now.Mono // a newcomer must be listed before planners' own proof runs out
		}
		w.member.follow(r)
		if w.nextWatch = now.Mono; voted && w.member.origin() == 0 {
			w.wards.prepareParting()
		}
		// A paired node's check leaves it to the register to find the folder current, unless this process began that register.
		// If the log lacks the register, a reset ends the pairing with that question open.
		unproven := w.pairer.paired() && w.pairer.pairing != fresh
		if w.restart(now); unproven && !w.pairer.paired() {
			w.evidence.unvet()
		}
	}
}
