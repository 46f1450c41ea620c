package witness

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/register"
)

// self returns the node's entry in the roster, which is empty once it is removed.
func (w *Witness) self() *roster.Member {
	if m, ok := w.roster.ByID(w.cfg.Self); ok {
		return m
	}
	return &roster.Member{}
}

// origin returns the number of the roster from which the node's chain of pledges starts.
func (w *Witness) origin() uint64 { return max(w.self().Admitted, w.self().WitnessReset) }

// restart brings the owner's state in line with w.roster. If the node has no pledge, or the roster has reset its
// witnesses, it begins a new chain of pledges. The first of a chain allows anything and is computed from the roster
// alone, so a node with an empty disk knows it.
func (w *Witness) restart(now clock.Instant) {
	_ = w.cfg.Chain.NoteHeld() // a full disk must not hold up a start, and the next tries again
	s, first := &w.state, pledge.First(w.self().WitnessReset)
	if s.Own.p == nil || s.Own.p.Number < first {
		if first > 0 {
			w.dropAtReset()
		}
		s.Own.p = &pledge.Pledge{Number: first, Witnesses: placement.First(w.roster.At(max(w.origin(), 1)), w.cfg.Self)}
		s.Pending.p, s.Before = nil, nil
		w.recheck(now)
	}
	w.successors, w.sample = nil, drawSample(w.roster, w.cfg.Self)
	w.meet(now)
}

func (w *Witness) followRoster(now clock.Instant) {
	if r := w.cfg.Chain.Current(); r != w.roster {
		voted := w.phase == checked && w.hasLease(now) && w.voice() == register.Votes
		if r.Slots() > w.roster.Slots() {
			w.wards.nextLook = now.Mono // a newcomer must be listed before planners' own proof runs out
		}
		if w.roster, w.nextWatch = r, now.Mono; voted && w.origin() == 0 {
			w.prepareParting()
		}
		// A paired node's check leaves it to the register to find the folder current, unless this process began that register.
		// If the log lacks the register, a reset ends the pairing with that question open.
		unproven := w.paired() && w.pairing != fresh
		if w.restart(now); unproven && !w.paired() {
			w.vetted, w.vettedByOthers = false, false
		}
	}
}

// admitted reports whether the roster that admitted the node, or last reset its witnesses, is settled.
func (w *Witness) admitted() bool { return w.settled(w.origin()) }

// settled reports whether so many members store roster n that no planner can still take an earlier one for current.
func (w *Witness) settled(n uint64) bool {
	return n == 1 || n > 1 && roster.NumberOf(w.state.Settled) >= n
}

func (w *Witness) settle(n uint64) {
	if n > 0 && !w.settled(n) {
		w.state.Settled, w.dirty = w.roster.At(n).Version(), true
	}
}
