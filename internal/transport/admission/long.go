package admission

import (
	"slices"
	"time"

	"tidewater/internal/base/wire"
)

// The places for long jobs go by deadline, but each member that has such jobs is entitled to an equal share of them. A
// member may use more while nobody else wants them. The caller of each function here holds the queue's lock.

// countLong notes that a member has gained or lost a long job.
func (q *Queue[T]) countLong(member wire.NodeID, change int) {
	f := q.flows[member]
	before := min(f.long, 1)
	f.long += change
	q.rivals += min(f.long, 1) - before
}

// countPlace notes that a job has gained or lost its place.
func (q *Queue[T]) countPlace(j *Job[T], change int) {
	j.placed, q.placed = change > 0, q.placed+change
	q.flows[j.member()].placed += change
}

func (q *Queue[T]) share() int { return max(q.places()/max(q.rivals, 1), 1) }

// outranks reports whether a job has under half of the time that another has left at some moment.
func (j *Job[T]) outranks(other *Job[T], at time.Duration) bool {
	return j.Deadline-at < (other.Deadline-at)/2
}

// held counts the places of a job's member, but for those of the jobs that it outranks.
func (q *Queue[T]) held(now time.Duration, beside *Job[T]) (places int) {
	for _, j := range q.running {
		if j.placed && j.member() == beside.member() && !beside.outranks(j, now) {
			places++
		}
	}
	return places
}

// nextLong returns which waiting job gets the next place: the most urgent that is within its member's share, or else the
// most urgent. A member's far more patient jobs do not count against it. There must be a job that waits.
func (q *Queue[T]) nextLong(now time.Duration) (at int) {
	var room [8]wire.NodeID
	full := room[:0] // members that have their share, and so also for any later deadline
	for i, j := range q.long {
		if slices.Contains(full, j.member()) {
			continue
		}
		if q.held(now, j) < q.share() {
			return i
		}
		full = append(full, j.member())
	}
	return 0
}

// displaced returns the job that must give up its place to the one that is next, or nil. It is the least urgent of
// those that mustYield.
func (q *Queue[T]) displaced(now time.Duration) (last *Job[T]) {
	if len(q.long) == 0 || q.longMayStart() {
		return nil
	}
	next := q.long[q.nextLong(now)]
	for _, j := range q.running {
		if j.placed && (last == nil || j.Deadline > last.Deadline) && q.mustYield(j, next) {
			last = j
		}
	}
	return last
}

// mustYield reports whether next has a better claim to a place than the job that has it. Urgency alone gives none to a
// member that has its share, against another that has no more: asks that have waited long enough are all urgent.
func (q *Queue[T]) mustYield(j, next *Job[T]) bool {
	over, under := q.flows[j.member()].placed > q.share(), q.flows[next.member()].placed < q.share()
	return over && under || next.outranks(j, j.started) && (over || under || j.member() == next.member())
}
