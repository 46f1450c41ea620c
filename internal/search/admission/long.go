package admission

import (
	"slices"
	"time"

	"tidewater/internal/transport/wire"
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

func (q *Queue[T]) share() int { return max(longPlaces(q.cores)/max(q.rivals, 1), 1) }

// outranks reports whether a job has under half of the time that another has left at some moment.
func (j *Job[T]) outranks(other *Job[T], at time.Duration) bool {
	return j.Deadline-at < (other.Deadline-at)/2
}

// held counts the places of a member's jobs. If beside is not nil, it leaves out the jobs which that one outranks.
func (q *Queue[T]) held(now time.Duration, member wire.NodeID, beside *Job[T]) (places int) {
	for _, j := range q.running {
		if j.placed && j.member() == member && (beside == nil || !beside.outranks(j, now)) {
			places++
		}
	}
	return places
}

// nextLong returns which waiting job gets the next place: the most urgent that is within its member's share, or else the
// most urgent. A member's far more patient jobs do not count against it. There must be a job that waits.
func (q *Queue[T]) nextLong(now time.Duration) (at int, entitled bool) {
	var room [8]wire.NodeID
	full := room[:0] // members that have their share, and so also for any later deadline
	for i, j := range q.long {
		if slices.Contains(full, j.member()) {
			continue
		}
		if q.held(now, j.member(), j) < q.share() {
			return i, true
		}
		full = append(full, j.member())
	}
	return 0, false
}

// displaces reports whether a job must give up its place to the one that is next. It must if it is the least urgent of
// all that have one, and is outranked; or the least urgent of a member that has more than its share, while the other has
// less.
func (q *Queue[T]) displaces(now time.Duration, j *Job[T]) bool {
	if len(q.long) == 0 || q.longMayStart() {
		return false
	}
	lastOfAll := true
	for _, other := range q.running {
		if other.placed && other.Deadline > j.Deadline {
			if lastOfAll = false; other.member() == j.member() {
				return false
			}
		}
	}
	at, entitled := q.nextLong(now)
	next, holds := q.long[at], q.held(now, j.member(), nil)
	if lastOfAll && next.outranks(j, j.started) && (entitled || next.member() == j.member() || holds > q.share()) {
		return true
	}
	return holds > q.share() && q.held(now, next.member(), nil) < q.share()
}
