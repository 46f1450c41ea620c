package witness

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/placement"
)

// pledgeChain is the node's own pledges: the committed one, the pending one, and the header that names the newest. It writes
// Own, Pending, Before, TrustedFrom and Settled of the state. It sends nothing, and its caller decides when each step is due.
//
// A pledge changes in two steps. propose makes it pending: it is saved and its header is sent, and writes must then fit
// both it and the committed pledge. commit makes it the committed one, once a write quorum of the old witnesses and one
// of the new have stored that header. At most one pledge is pending. See handsOver for a step between the two.
type pledgeChain struct {
	cfg    *Config
	member *membership
	signer signer
	state  *liveState

	header     stamp          // of the newest pledge, once this process may tell it
	newest     stamp          // the highest header signed by any process, as far as is known
	chosen     *pledge.Pledge // a pending pledge that both quorums have stored, and that the manifest therefore shows
	proposedIn uint64         // Stats.Saves once the pending pledge is saved, if this process proposed it
	proposedAt clock.Instant  // when this process made up the pending pledge, or zero if it did not
	// forGood keeps the pledge at anything for the life of the key. Under that setting release 0.4.0 writes without
	// its witnesses. An old copy of the folder could do so at any time, out of reach, and would never hear of a narrower pledge.
	forGood bool
}

// own returns the committed pledge, which is nil only before the first begin.
func (pc *pledgeChain) own() *pledge.Pledge { return pc.state.Own.p }

// pending returns the pending pledge, or nil.
func (pc *pledgeChain) pending() *pledge.Pledge { return pc.state.Pending.p }

func (pc *pledgeChain) newestPledge() *pledge.Pledge {
	if pc.pending() != nil {
		return pc.pending()
	}
	return pc.own()
}

// trusted reports whether the committed pledge's content is known and covers the records; see state.TrustedFrom.
func (pc *pledgeChain) trusted() bool { return pc.own().Number >= pc.state.TrustedFrom }

// handsOver reports whether a pledge is pending, and the committed one is known to be true. It stays so until the commit,
// since writes must fit both. The witnesses then go on vouching for the committed one, until they hold a manifest that shows
// the next. The commit waits until a write quorum of the old set do. So a node that stops at any moment of the change can be
// judged by one pledge or the other.
func (pc *pledgeChain) handsOver() bool { return pc.pending() != nil && pc.trusted() }

// jointly reports whether test holds for the witnesses of the committed pledge and of the pending one.
func (pc *pledgeChain) jointly(test func(witnesses []wire.NodeID) bool) bool {
	return test(pc.own().Witnesses) && (pc.pending() == nil || test(pc.pending().Witnesses))
}

// witnessing returns the sets of witnesses that must each store an addendum before a write is acknowledged.
// That holds whatever is pledged, so that every write outlasts a rollback.
func (pc *pledgeChain) witnessing() (sets [][]wire.NodeID) {
	for _, p := range [...]*pledge.Pledge{pc.own(), pc.pending()} {
		if p != nil && len(p.Witnesses) > 0 {
			sets = append(sets, p.Witnesses)
		}
	}
	return sets
}

// witnessesName stands for the committed set of witnesses, since the last reset.
func (pc *pledgeChain) witnessesName() uint64 { return pc.nameOf(pc.own().Witnesses) }

func (pc *pledgeChain) nameOf(witnesses []wire.NodeID) (name uint64) {
	name = pc.member.self().WitnessReset
	for _, id := range witnesses {
		name = name*0x9e3779b97f4a7c15 + uint64(id) + 1
	}
	return name
}

// witnessesNamed returns the set for which an earlier witnessesName stood, if all of those are witnesses now, and otherwise none.
func (pc *pledgeChain) witnessesNamed(name uint64) (set []wire.NodeID) {
	all := pc.own().Witnesses
	for chosen := range 1 << len(all) {
		set = set[:0]
		for i, id := range all {
			if chosen>>i&1 == 1 {
				set = append(set, id)
			}
		}
		if pc.nameOf(set) == name {
			return set
		}
	}
	return nil
}

// begin starts a new chain, whose first pledge allows anything and follows from the roster alone.
func (pc *pledgeChain) begin(first uint64) {
	s := pc.state
	s.Own.p = &pledge.Pledge{Number: first, Witnesses: placement.First(pc.member.roster.At(max(pc.member.origin(), 1)), pc.cfg.Self)}
	s.Pending.p, s.Before = nil, nil
}

// propose makes next the pending pledge. Saves is Stats.Saves.
func (pc *pledgeChain) propose(now clock.Instant, next *pledge.Pledge, saves uint64) {
	pc.state.Pending.p, pc.state.dirty, pc.proposedAt, pc.proposedIn = next, true, now, saves+1
}

// choose has the manifest show the pending pledge.
func (pc *pledgeChain) choose() { pc.chosen = pc.pending() }

func (pc *pledgeChain) commit() {
	s := pc.state
	s.Before, s.Own.p, s.Pending.p, s.dirty = s.Own.p.Witnesses, s.Pending.p, nil, true
}

// distrust has every pledge so far replaced.
func (pc *pledgeChain) distrust() {
	pc.state.TrustedFrom, pc.state.dirty = pc.newestPledge().Number+1, true
}

func (pc *pledgeChain) setForGood() { pc.forGood = true }

// published returns the pledge for the manifest, or nil.
func (pc *pledgeChain) published() *pledge.Pledge {
	switch {
	case !pc.trusted() || !pc.settled(pc.member.self().Admitted):
		return nil
	case pc.chosen != nil && pc.chosen == pc.pending():
		return pc.chosen
	}
	return pc.own()
}

// wantedKind returns the kind for the next pledge, if that has so many witnesses.
func (pc *pledgeChain) wantedKind(witnesses int) pledge.Kind {
	if witnesses < pledge.MinWitnesses || !pc.trusted() || pc.forGood {
		return pledge.Anything
	}
	return pc.cfg.Setting
}

// mayName reports whether a steward has admitted the mirror in the settings, and the pledge allows one.
func (pc *pledgeChain) mayName() bool {
	return pc.cfg.Mirror != nil && !pc.forGood && pc.cfg.Mirror.Equal(pc.member.self().Mirror().Key)
}

// admitted reports whether the roster that admitted the node, or last reset its witnesses, is settled.
func (pc *pledgeChain) admitted() bool { return pc.settled(pc.member.origin()) }

// settled reports whether so many members store roster n that no planner can still take an earlier one for current.
func (pc *pledgeChain) settled(n uint64) bool {
	return n == 1 || n > 1 && pc.lastSettled() >= n
}

func (pc *pledgeChain) lastSettled() uint64 { return roster.NumberOf(pc.state.Settled) }

func (pc *pledgeChain) settle(n uint64) {
	if n > 0 && !pc.settled(n) {
		pc.state.Settled, pc.state.dirty = pc.member.roster.At(n).Version(), true
	}
}

// justReset reports whether the node has committed no pledge since its witnesses were reset.
func (pc *pledgeChain) justReset() bool {
	reset := pc.member.self().WitnessReset
	return reset > 0 && pc.own().Number == pledge.First(reset)
}

func (pc *pledgeChain) stewardsUnsettled() bool {
	return pc.member.roster.StewardsSet > 0 && !pc.settled(pc.member.roster.StewardsSet)
}

// predatesStewards reports whether the stewards have changed since the node got its first witnesses, and its data has yet to note that.
func (pc *pledgeChain) predatesStewards() bool {
	return pc.member.roster.StewardsSet > pc.member.origin() && !pc.settled(pc.member.roster.StewardsSet)
}
