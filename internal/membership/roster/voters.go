package roster

import (
	"fmt"
	"slices"

	"tidewater/internal/base/wire"
)

// A part-time member is often off, so nobody waits for it: it is no witness, and counts in no half or majority, not even for
// its own planner. The others are the roster's voters. Each roster is held to its own voters, so a step may change them at will.

// LeastFullTime is how many full-time members a roster needs for its marks to count. Each of them then has two witnesses.
const LeastFullTime = 3

// electorate says who votes in one roster.
type electorate struct {
	size     int32
	fullTime bool // some members are part-time, and only the others vote
}

// count sets the electorate of a roster that is not yet shared.
func (r *Roster) count() {
	var fullTime int32
	for i := range r.Members {
		if !r.Members[i].PartTime {
			fullTime++
		}
	}
	if r.electorate = (electorate{size: int32(len(r.Members))}); fullTime >= LeastFullTime {
		r.electorate = electorate{fullTime, fullTime < r.electorate.size}
	}
}

// Voters returns how many members vote.
func (r *Roster) Voters() int { return int(r.electorate.size) }

// Half returns how many voters confirm the roster: to a planner, which counts itself if it is one, or to a node that starts.
func (r *Roster) Half() int { return half(r.Voters()) }

func half(voters int) int { return (voters + 1) / 2 }

// Excused reports whether id is a member that does not vote.
func (r *Roster) Excused(id wire.NodeID) bool {
	if !r.electorate.fullTime {
		return false
	}
	m, ok := r.ByID(id)
	return ok && m.PartTime
}

// votedIn reports whether a member was a voter of the earlier roster n.
func (r *Roster) votedIn(n uint64, m *Member) bool {
	partTime := m.PartTime
	for _, at := range m.remarked {
		partTime = partTime != (at > n)
	}
	return m.Admitted <= n && (!partTime || !r.earlier[n-1].fullTime)
}

// mark makes a member part-time or full-time.
func (r *Roster) mark(m *Member, partTime bool) error {
	if m.PartTime == partTime {
		return fmt.Errorf("%s is %s already", m.Archive, m.Hours())
	}
	m.PartTime, m.remarked = partTime, append(slices.Clip(m.remarked), r.Number)
	r.count()
	return nil
}

// Hours returns "part-time" or "full-time".
func (m *Member) Hours() string {
	if m.PartTime {
		return "part-time"
	}
	return "full-time"
}

// Marked returns a roster with the voters that r would have if a step gave an archive that mark. It is good for nothing else.
func (r *Roster) Marked(archive string, partTime bool) (*Roster, error) {
	next := *r
	next.Members = slices.Clone(r.Members)
	m, ok := next.ByArchive(archive)
	if !ok {
		return nil, fmt.Errorf("%q is not a member", archive)
	}
	return &next, next.mark(m, partTime)
}
