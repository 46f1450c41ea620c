package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner/pacing"
)

// unbounded is the bound of an archive that may have a match of any rank.
const unbounded = math.MaxInt64

// manifestBound returns a target's bound: the best rank that any of its matches could have.
func manifestBound(t *target) int64 { return t.judgement.Bound() }

// prospect is a target with its bound. It is outranked while that is strictly below the floor of the page.
type prospect struct {
	*target
	// bound is unbounded in a search that outranks nobody. hope is what it would otherwise be, or lower by hints, and orders the targets.
	bound, hope int64
	// last sorts the target after all others. It is set for a member that is down, when not all targets can be asked.
	last bool
	// place is how many targets were asked or ready with better bounds, at most, when this one was taken.
	place int32
	// promise orders targets with equal hopes, the highest first. It starts as the number of records.
	promise float64
}

// contends reports whether the target may have a record for a page with some floor.
func (p prospect) contends(floor int64) bool { return p.bound >= floor && !p.ruledOut() }

// queue holds the targets that have not been asked, the best bound first, and limits how many may be. admit sets the
// limit and the order, take removes targets to be asked, and assignFates records the fate of those that are left.
// A target is ready unless a proof about it is on its way.
type queue struct {
	*job
	boundOf  func(*target) int64
	outranks bool // the search may leave out a target for its bound
	waiting  []prospect
	chosen   []prospect // what take last returned
	best     int64      // the highest bound among the waiting
	top      int64      // the highest finite hope at the start. No floor can outrank a target that still has it
	slack    int        // how many targets may be missing at the coverage wanted; negative if it cannot be reached
	unready  int        // how many of the waiting are not ready
	targets  int        // of the plan, with those that are ruled out

	taken int // how many targets take has returned
	most  int // the limit on taken

	overloaded    bool // admission has refused some asks
	rationed      bool // admission has lowered most
	fanoutLimited bool // max_fanout has refused some asks
}

// newQueue returns a queue of a plan's targets with their bounds, not yet sorted. It reuses room's memory.
func newQueue(j *job, p *plan, room []prospect, bound func(*target) int64) *queue {
	q := &queue{job: j, boundOf: bound, top: noFloor, outranks: !j.Page.Count && j.Page.Limit > 0, waiting: room[:0], targets: len(p.targets), overloaded: p.refused}
	for i := range p.targets {
		if t := &p.targets[i]; !t.ruledOut() {
			q.waiting = append(q.waiting, prospect{target: t, promise: float64(t.records)})
			p := &q.waiting[len(q.waiting)-1]
			if q.rebound(p); p.hope != unbounded {
				q.top = max(q.top, p.hope)
			}
		}
	}
	n := len(q.waiting)
	if q.most = n; j.MaxFanout >= 0 {
		q.most = min(q.most, j.MaxFanout)
	}
	for q.slack < n && ratio(n-q.slack-1, n+len(p.strangers)) >= j.MinCoverage {
		q.slack++
	}
	q.slack -= one(ratio(n, n+len(p.strangers)) < j.MinCoverage)
	return q
}

// rebound sets a prospect's bound by what has been proved so far.
func (q *queue) rebound(p *prospect) {
	if p.bound, p.hope = unbounded, q.boundOf(p.target); q.outranks && !p.rejected {
		p.bound = p.hope
	}
	if len(p.hints) > 0 {
		p.hope = min(p.hope, p.forecast)
	}
}

// update takes in the proofs that have come since the queue was sorted.
func (q *queue) update() {
	q.waiting = slices.DeleteFunc(q.waiting, func(p prospect) bool { return p.ruledOut() })
	for i := range q.waiting {
		q.rebound(&q.waiting[i])
	}
	q.most = min(q.most, q.taken+len(q.waiting))
	q.sort()
}

// admit sets how many targets may be asked, from MaxFanout and the admission budget, and sorts the queue. The limit is
// zero if MinCoverage could not be met even with every target outranked that can be.
func (q *queue) admit(now time.Duration) {
	certain := q.contenders(unbounded)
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
	if q.findBest(); q.most > 0 {
		q.drawPromises(now)
		q.sort()
	}
}

func (q *queue) drawPromises(now time.Duration) {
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
}

func (q *queue) sort() {
	q.findBest()
	slices.SortFunc(q.waiting, func(a, b prospect) int {
		switch {
		case a.last != b.last:
			return one(a.last) - one(b.last)
		case a.hope != b.hope:
			return cmp.Compare(b.hope, a.hope)
		case a.promise != b.promise:
			return cmp.Compare(b.promise, a.promise)
		}
		return cmp.Compare(a.id, b.id)
	})
}

func (q *queue) findBest() {
	q.best, q.unready = noFloor, 0
	for _, p := range q.waiting {
		q.best, q.unready = max(q.best, p.bound), q.unready+one(q.prober.open > 0 && p.inquiries > 0)
	}
}

// allowed returns the targets that will be asked if none is outranked.
func (q *queue) allowed() []prospect { return q.waiting[:q.left()] }

// left returns how many more targets may be taken.
func (q *queue) left() int { return q.most - q.taken }

// offers reports whether take would find a target.
func (q *queue) offers(floor int64) bool { return q.left() > 0 && q.best >= floor }

// contenders counts the waiting targets that a floor does not outrank, nor put in doubt.
func (q *queue) contenders(floor int64) (n int) {
	for _, p := range q.waiting {
		n += one(p.promises(floor))
	}
	return n
}

// tally counts the targets for a wave that is drawn from some contenders, of which some are certain to be needed.
func (q *queue) tally(contenders, certain int) pacing.Tally {
	return pacing.Tally{
		Contenders: contenders, Certain: certain, All: q.targets, Taken: q.taken, Waiting: len(q.waiting), Unready: q.unready,
		Allowed: q.left(), Outranks: q.outranks,
	}
}

// take removes and returns the first n targets that a floor does not outrank and that pass a test, or as many as the
// limit allows. It leaves those whose hints are yet to be tested. The test is told how many ready targets are ahead of each. The list is valid until the next call.
func (q *queue) take(floor int64, n int, passes func(p prospect, ahead int) bool) []prospect {
	n, q.chosen = min(n, q.left()), q.chosen[:0]
	ahead := 0
	q.waiting = slices.DeleteFunc(q.waiting, func(p prospect) bool {
		if len(q.chosen) == n || p.bound < floor || p.ready() && p.doubted(floor) {
			return false
		}
		p.place = int32(q.taken + ahead)
		taken := passes(p, ahead)
		if ahead += one(p.ready()); taken {
			q.chosen = append(q.chosen, p)
		}
		return taken
	})
	q.taken += len(q.chosen)
	q.findBest()
	return q.chosen
}

func anyProspect(prospect, int) bool { return true }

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
