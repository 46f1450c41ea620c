package roster

import (
	"errors"
	"slices"
)

// ErrUnsettled refuses a step while too few members are known to store the one before.
var ErrUnsettled = errors.New("is not yet known to be stored by more than half of the members")

// BeganWith returns the number of a roster that a member stores if it runs at all, or 0. One that was admitted on one side of a fork
// may have only that side, whatever number the merge has given its admission.
func (m *Member) BeganWith() uint64 {
	if m.Contested {
		return 0
	}
	return m.Admitted
}

// Tally says whether another roster may follow r, and who is not yet known to store it. Shows gives the version of the
// roster that a member is known to store.
//
// A planner trusts its roster while half of the voters show no other one. So once more
// than half of those before store r, no planner can miss it, and no rival of it can settle. A
// removed member cannot be heard from, and an alliance of two would never
// settle its removal; but when all who remain store r, no planner lags either.
func (r *Roster) Tally(shows func(*Member) uint64) (lagging []string, settled bool) {
	for base := range r.openBases {
		if lagging, settled = r.tallyFrom(base, shows); !settled {
			return lagging, false
		}
	}
	return lagging, true
}

// openBases yields each earlier roster on which a rival of r could have been signed and settled, newest first. That is the
// one before the last step, and one more for each step that did not have to wait until the roster before it was settled.
func (r *Roster) openBases(yield func(uint64) bool) {
	for base := r.trunk; base > 0 && yield(base) && !r.entries[base].step.Action.Waits(); base-- {
	}
}

// tallyFrom is Tally for the members of one earlier roster.
func (r *Roster) tallyFrom(base uint64, shows func(*Member) uint64) (lagging []string, settled bool) {
	storing, next := 0, base+1
	if base == r.trunk {
		next = r.Number
	}
	for i := range r.Members {
		switch m := &r.Members[i]; {
		case m.Admitted > base && (!m.Contested || base != r.trunk):
		case r.Shared(shows(m)) < next:
			lagging = append(lagging, m.Archive)
		case r.votedIn(base, m):
			storing++
		}
	}
	return lagging, superseded(int(r.earlier[base-1].size), storing, len(lagging))
}

// Unrivalled reports whether no step signed beside one of r's can have settled: each roster on which one could have been signed is
// either left by most of its members, or half of them confirm that they have no other. Half of r's own members do not
// prove that, since the steps have changed who counts.
func (r *Roster) Unrivalled(shows func(*Member) uint64, confirms func(*Member) bool) bool {
	for base := range r.openBases {
		need := half(int(r.earlier[base-1].size))
		for i := 0; i < len(r.Members) && need > 0; i++ {
			if m := &r.Members[i]; r.votedIn(base, m) && confirms(m) {
				need--
			}
		}
		if need == 0 {
			continue
		}
		if _, settled := r.tallyFrom(base, shows); !settled {
			return false
		}
	}
	return true
}

// superseded takes a roster's voters, and those of them that have moved on. Lagging counts part-time members too, which have planners.
func superseded(size, ahead, lagging int) bool { return size-ahead < half(size) || lagging == 0 }

// bearsLiar is the size from which a roster's quorums overlap in two members, as those of a node's witnesses do.
const bearsLiar = 7

// Supersedes reports whether, for each roster from first up to, but not including, end, too few
// voters are left to confirm it, or all that remain have moved on. stores gives the highest
// roster that a member is known to store. Each roster is held to its own voters, since
// members removed later may run on, unaware, and confirm it to a planner that lags.
// From bearsLiar members on, one that says it has moved on may still confirm it too. A planner on one side of a merged
// fork can hold a roster that is none of these, so there all must have moved on, and past the merge,
// the newcomers of either side too.
func (r *Roster) Supersedes(first, end uint64, stores func(*Member) uint64) bool {
	stored := make([]uint64, len(r.Members))
	for i := range r.Members {
		stored[i] = stores(&r.Members[i])
	}
	for _, run := range r.contested {
		if end >= run[0] {
			end = max(end, run[1])
		}
	}
	for n := max(first, 1); n < end; n++ {
		size, ahead, lagging := int(r.earlier[n-1].size), 0, 0
		contested := slices.ContainsFunc(r.contested, func(run [2]uint64) bool { return run[0] <= n && n < run[1] })
		for i := range r.Members {
			switch m := &r.Members[i]; {
			case m.Admitted > n && (!m.Contested || !contested):
			case stored[i] <= n:
				lagging++
			case r.votedIn(n, m):
				ahead++
			}
		}
		if size >= bearsLiar {
			ahead--
		}
		if !superseded(size, ahead, lagging) || contested && lagging > 0 {
			return false
		}
	}
	return true
}

// ErrRemovedNode means that the node which was asked whether a roster is settled is no member of it, and cannot tell.
var ErrRemovedNode = errors.New("that node has the roster, but is no member of it, and has not learnt that enough of the others store it. " +
	"Run `tidewater steward submit` with the --url of another member")
