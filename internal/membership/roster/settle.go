package roster

import "errors"

// ErrUnsettled refuses a step while too few members are known to store the one before.
var ErrUnsettled = errors.New("is not yet known to be stored by more than half of the members")

// Tally says whether another roster may follow r, and who is not yet known to store it.
//
// A planner trusts its roster while half of the members show no other one. So once more
// than half of those before store r, no planner can miss it, and no rival of it can settle. A
// removed member cannot be heard from, and an alliance of two would never
// settle its removal; but when all who remain store r, no planner lags either.
func (r *Roster) Tally(stores func(*Member) bool) (lagging []string, settled bool) {
	if r.Number == 1 {
		return nil, true
	}
	storing := 0
	for i := range r.Members {
		switch m := &r.Members[i]; {
		case m.Admitted > r.trunk:
		case stores(m):
			storing++
		default:
			lagging = append(lagging, m.Archive)
		}
	}
	return lagging, superseded(int(r.sizes[r.trunk-1]), storing, len(lagging))
}

// Unrivalled reports whether half of the members before r's last step show no other roster, so that no
// step signed beside it can have settled. Half of r's own members do not prove that: the step has changed who counts.
func (r *Roster) Unrivalled(confirms func(*Member) bool) bool {
	if r.Number == 1 {
		return true
	}
	need := Half(int(r.sizes[r.trunk-1]))
	for i := 0; i < len(r.Members) && need > 0; i++ {
		if m := &r.Members[i]; m.Admitted <= r.trunk && confirms(m) {
			need--
		}
	}
	return need == 0
}

// Half returns how many members of a roster confirm it: to a planner, which counts itself, or to a node that starts.
func Half(size int) int { return (size + 1) / 2 }

func superseded(size, ahead, lagging int) bool { return size-ahead < Half(size) || lagging == 0 }

// Supersedes reports whether, for each roster from first up to, but not including, end, too few
// members are left to confirm it, or all that remain have moved on. stores gives the highest
// roster that a member is known to store. Each roster is held to its own size, since
// members removed later may run on, unaware, and confirm it to a planner that lags.
func (r *Roster) Supersedes(first, end uint64, stores func(*Member) uint64) bool {
	// By roster: how many of r's members it admitted, and how many are known to store no later one.
	type count struct{ admitted, stopped int }
	counts := make([]count, r.Number+1)
	for i := range r.Members {
		m := &r.Members[i]
		counts[m.Admitted].admitted++
		counts[min(max(stores(m), m.Admitted), r.Number)].stopped++
	}
	var remain, lagging int
	for n := uint64(1); n < end; n++ {
		remain, lagging = remain+counts[n].admitted, lagging+counts[n].stopped
		if n >= first && !superseded(int(r.sizes[n-1]), remain-lagging, lagging) {
			return false
		}
	}
	return true
}
