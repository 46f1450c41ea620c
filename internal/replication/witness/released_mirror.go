package witness

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/rules"
)

// A mirror answers without being paired only while a witness has yet to greet its node. These are the rules for naming one so.

// MirrorTime is the longest allowed from the mirror's storing a write to a write quorum of witnesses' storing it. After
// that the mirror is asked again.
const MirrorTime = rules.ReplyTime

// cannotPair reports whether the node has no witness, or a witness or a mirror that has yet to greet it. Only then does a
// pledge name a mirror that is not paired.
func (w *Witness) cannotPair() bool {
	witnesses := w.pledges.own().Witnesses
	return len(witnesses) == 0 || w.cfg.Setting.Retired() || !w.cfg.MirrorPairs() || slices.ContainsFunc(witnesses, w.keepsNoRegisters)
}

// keepsNoRegisters reports whether a member has yet to say that it keeps registers.
func (w *Witness) keepsNoRegisters(id wire.NodeID) bool {
	return !w.cfg.Net.Path(id.FirstMachine()).Offers.Has(wire.OffersRegister)
}

func (w *Witness) runsReleased(id wire.NodeID) bool {
	return w.keepsNoRegisters(id) && w.cfg.Net.Path(id.FirstMachine()).State == wire.Up
}

// leasedMirror returns the mirror that a pledge lets answer outside a register, or zero.
func leasedMirror(p *pledge.Pledge) pledge.MirrorName {
	if p.Paired {
		return 0
	}
	return p.Mirror
}

// mirrorLacksPending reports whether the named mirror is about to store the pending pledge. Once a manifest shows that pledge,
// a mirror that lacks it gets no lease until the node sends it, so the node waits. It never waits for one that is away.
func (w *Witness) mirrorLacksPending() bool {
	if leasedMirror(w.pledges.own()) == 0 || w.pairer.paired() {
		return false
	}
	level, saves := w.cfg.MirrorLevel()
	return level && saves < w.pledges.proposedIn
}

// headerWaitsForMirror reports whether the witnesses are not yet to be told of the pending pledge. Only under manifest do they
// go on giving a lease to a mirror that lacks it. The commit waits for the mirror in any case.
func (w *Witness) headerWaitsForMirror() bool {
	return w.phase == checked && w.pledges.handsOver() && w.pledges.own().Kind != pledge.Manifest && w.mirrorLacksPending()
}

// Names reports whether the node's pledge names this mirror, and has witnesses to give it a lease.
func (r *Replica) Names(name pledge.MirrorName) bool {
	return r.pledge != nil && r.pledge.Mirror == name && len(r.pledge.Witnesses) > 0
}
