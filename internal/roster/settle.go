package roster

import "errors"

// ErrUnsettled refuses a step while too few members are known to store the one before.
var ErrUnsettled = errors.New("is not yet known to be stored by more than half of the members")

// Tally says whether another roster may follow next, and who is not yet known to store it.
//
// A planner trusts its roster while half of the members show no newer one. So
// once more than half of those before store next, no planner can miss it. A
// removed member cannot be heard from, and an alliance of two would never
// settle its removal; but when all who remain store next, no planner lags either.
func Tally(before, next *Roster, stores func(Member) bool) (lagging []string, settled bool) {
	storing := 0
	for _, m := range before.Members {
		if _, remains := next.ByID(m.ID); !remains {
			continue
		}
		if stores(m) {
			storing++
		} else {
			lagging = append(lagging, m.Archive)
		}
	}
	return lagging, 2*storing > len(before.Members) || len(lagging) == 0
}
