package manifest

import (
	"time"
)

// A busy node's pace is the time between its versions. Every member must take in every version, so the pace grows with the roster.
const (
	// perMember makes that about 25 versions a second, and thriftyPerMember about 5.
	perMember        = 40 * time.Millisecond
	thriftyPerMember = 5 * perMember
	minPace          = time.Second
	// briskPace is the longest pace of an alliance that is not thrifty, and the shortest on a thin line.
	briskPace = 9 * time.Second
	// MaxPace leaves a version 9 s of the last one's lease in which to spread.
	MaxPace = 20 * time.Second
	// manyMembers is the size from which an alliance is always thrifty.
	manyMembers = int(briskPace / perMember)
)

// Conditions is what gossip has found out about the machine and the alliance. It decides how often versions are signed.
type Conditions struct {
	// Spread is how long news takes to reach every member.
	Spread time.Duration
	// Congested says that members have many versions to take in already.
	Congested bool
	// ShortOfCPU says that messages have lately had to wait for this machine's cores.
	ShortOfCPU bool
	// Thin says that this machine's uplink is.
	Thin bool
	// Mixed says that a member of release 0.5.0 is running. It takes a pace of over briskPace for silence, or for quiet.
	Mixed bool
}

// Thrifty reports whether versions are to cost less CPU, and be later for it.
func (c Conditions) Thrifty(members int) bool {
	return !c.Mixed && (members >= manyMembers || c.ShortOfCPU && time.Duration(members)*perMember > minPace)
}

// Pace returns that of a busy node. It is shorter while news spreads slowly, since a version's lease must last until the next has spread.
func (c Conditions) Pace(members int) time.Duration {
	pace := min(time.Duration(members)*perMember, briskPace)
	if c.Thrifty(members) {
		pace = min(time.Duration(members)*thriftyPerMember, MaxPace)
	}
	if c.Thin {
		pace = max(pace, briskPace)
	}
	return max(min(pace, Lease-BeatEvery-c.Spread), minPace)
}

// LongestPace returns that of any member among so many.
func LongestPace(members int) time.Duration {
	return Conditions{ShortOfCPU: true, Thin: true}.Pace(members)
}

// SetConditions replaces those that the publisher goes by.
func (p *Publisher) SetConditions(c Conditions) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conditions = c
}
