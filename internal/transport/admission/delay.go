package admission

import (
	"time"

	"tidewater/internal/base/wire"
)

// Delay is how long short jobs now wait in a Queue, as measured. Members are served in turn, so a long line of one
// member's hardly holds up another, and must not set the price for it.
type Delay struct {
	// Common is the wait that is not just one member's. It is what a member with no line can expect.
	Common time.Duration
	// Line is the longer wait that the member which asks has by itself, as far as that has lasted, or else zero.
	Line time.Duration
	// Disk is how much longer than usual a job then waits for each of its reads.
	Disk time.Duration
	// Unread is how long the job has lain at this machine already. The caller sets it.
	Unread time.Duration
}

// start is the start of a short job.
type start struct {
	member      wire.NodeID
	arrived, at time.Duration
}

func (s start) waited() time.Duration { return s.at - s.arrived }

// newest holds, of the starts of short jobs, the one whose job arrived last, and then the like among all other members'.
// Jobs that others have overtaken do not count.
type newest [2]start

func (n *newest) add(s start) {
	switch {
	case s.arrived >= n[0].arrived && s.member == n[0].member:
		n[0] = s
	case s.arrived >= n[0].arrived:
		n[0], n[1] = s, n[0]
	case s.arrived >= n[1].arrived && s.member != n[0].member:
		n[1] = s
	}
}

// common returns the wait that two members have both had of late. The node's own line counts by itself, since its
// searches and its writes are one archive's load.
func (n *newest) common(now time.Duration, self wire.NodeID) time.Duration {
	switch {
	case n[0].member == self:
		return n[0].waited()
	case now-n[1].at > waitMemory:
		return 0
	}
	return min(n[0].waited(), n[1].waited())
}

// Delay returns the delay for a job that has just come from a machine, and notes it.
func (q *Queue[T]) Delay(now time.Duration, from wire.MachineID) (d Delay) {
	d.Disk = diskLag(q.disk.Backlog())
	q.mu.Lock()
	defer q.mu.Unlock()
	var newest time.Duration
	if q.jobs > 0 {
		idle := max(now-q.lastStart, 0)
		d.Common, newest = q.newest.common(now, q.self)+idle, q.newest[0].waited()+idle
	}
	if most := q.spell.add(now, newest); from.Member() == q.newest[0].member && newest > d.Common {
		d.Line = min(newest, most)
	}
	return d
}
