package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater/internal/search/coverage"
)

// unbounded is the bound of an archive that may have a match of any rank.
const unbounded = math.MaxInt64

// manifestBound returns a target's bound: the best rank that any of its matches could have.
func manifestBound(t *target) int64 { return t.judgement.Bound() }

// prospect is a target with its bound. It is outranked while that is strictly below the floor of the page.
type prospect struct {
	*target
	bound int64
	// last sorts the target after all others. It is set for a member that is down, when not all targets can be asked.
	last bool
	// promise orders targets with equal bounds, the highest first. It starts as the number of records.
	promise float64
}

// queue holds the targets that have not been asked, the best bound first, and limits how many may be. admit sets the
// limit and the order, take removes targets for each wave, and assignFates records the fate of those that are left.
type queue struct {
	*job
	waiting []prospect
	best    int64 // the highest bound among them
	slack   int   // how many targets may be missing at the coverage wanted; negative if it cannot be reached

	taken int // how many targets take has returned
	most  int // the limit on taken

	overloaded    bool // admission has refused some asks
	rationed      bool // admission has lowered most
	fanoutLimited bool // max_fanout has refused some asks
}

// newQueue returns a queue of a plan's targets with their bounds, not yet sorted. It reuses room's memory.
func newQueue(j *job, p *plan, room []prospect, bound func(*target) int64) *queue {
	q := &queue{job: j, waiting: room[:0], most: len(p.targets), overloaded: p.refused}
	if j.MaxFanout >= 0 {
		q.most = min(q.most, j.MaxFanout)
	}
	for q.slack = len(p.targets); q.slack >= 0 && ratio(len(p.targets)-q.slack, p.eligible()) < j.MinCoverage; {
		q.slack--
	}
	for i := range p.targets {
		t := &p.targets[i]
		q.waiting = append(q.waiting, prospect{target: t, bound: bound(t), promise: float64(t.records)})
	}
	return q
}

// admit sets how many targets may be asked, from MaxFanout and the admission budget, and sorts the queue. The limit is
// zero if MinCoverage could not be met even with every target outranked that can be.
func (q *queue) admit(now time.Duration) {
	certain := len(q.waiting)
	if !q.Page.Count && q.Page.Limit > 0 {
		certain = q.contenders(unbounded)
	}
	switch need := certain - q.slack; {
	case q.overloaded, q.slack < 0:
		q.most = 0
	case need > q.most:
		q.most, q.fanoutLimited = 0, true
	case need > q.affords():
		q.most, q.overloaded = 0, true
	case q.most > q.affords():
		q.most, q.rationed = q.affords(), true
	}
	if q.most > 0 {
		q.sort(now)
	}
	if certain == len(q.waiting) { // no target may be outranked, so the bounds were needed only for the sort
		for i := range q.waiting {
			q.waiting[i].bound = unbounded
		}
	}
	q.findBest()
}

func (q *queue) sort(now time.Duration) {
	for i := range q.waiting {
		switch p := &q.waiting[i]; {
		case p.watched:
			p.promise = math.Inf(1)
		case q.most < len(q.waiting):
			// Sampling by weight without replacement, so that planners do not all pick the same members. A load of 10 ms halves the weight.
			r := q.net.route(p.id)
			p.last, p.promise = r.down(), (p.promise+1)/(1+float64(r.loadAt(now))/float64(10*time.Millisecond))/q.rand.ExpFloat64()
		}
	}
	slices.SortFunc(q.waiting, func(a, b prospect) int {
		switch {
		case a.last != b.last:
			return one(a.last) - one(b.last)
		case a.bound != b.bound:
			return cmp.Compare(b.bound, a.bound)
		}
		return cmp.Or(cmp.Compare(b.promise, a.promise), cmp.Compare(a.id, b.id))
	})
}

func (q *queue) findBest() {
	q.best = noFloor
	for _, p := range q.waiting {
		q.best = max(q.best, p.bound)
	}
}

// allowed returns the targets that will be asked if none is outranked.
func (q *queue) allowed() []prospect { return q.waiting[:q.left()] }

// left returns how many more targets may be taken.
func (q *queue) left() int { return q.most - q.taken }

// offers reports whether take would find a target.
func (q *queue) offers(floor int64) bool { return q.left() > 0 && q.best >= floor }

// contenders counts the waiting targets that a floor does not outrank.
func (q *queue) contenders(floor int64) (n int) {
	for _, p := range q.waiting {
		n += one(p.bound >= floor)
	}
	return n
}

// take removes and returns the first n targets that a floor does not outrank, or as many as the limit allows.
func (q *queue) take(floor int64, n int) (taken []prospect) {
	n = min(n, q.contenders(floor), q.left())
	taken = make([]prospect, 0, n)
	q.waiting = slices.DeleteFunc(q.waiting, func(p prospect) bool {
		if len(taken) == n || p.bound < floor {
			return false
		}
		taken = append(taken, p)
		return true
	})
	q.taken += n
	q.findBest()
	return taken
}

// forfeit removes some of the allowed targets, which are then missing. No others are allowed in their place.
func (q *queue) forfeit(targets map[*target]bool) {
	before := len(q.waiting)
	q.waiting = slices.DeleteFunc(q.waiting, func(p prospect) bool { return targets[p.target] })
	q.most -= before - len(q.waiting)
	q.findBest()
}

// assignFates gives each target that was never asked its fate, under the floor of the final page.
func (q *queue) assignFates(floor int64) {
	why := coverage.TimedOut
	if q.left() == 0 {
		why = coverage.OverBudget
	}
	for _, p := range q.waiting {
		if p.outranked = p.bound < floor; !p.outranked {
			p.reason, q.fanoutLimited = why, q.fanoutLimited || q.taken == q.MaxFanout
			q.overloaded = q.overloaded || q.rationed && q.left() == 0
		}
	}
}
