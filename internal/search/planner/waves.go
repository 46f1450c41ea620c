package planner

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// waves is the part of an asker that sends its first asks. The targets with the best bounds form a window, all of which
// are asked. When those have replied, the next wave widens it.
type waves struct {
	// wave is the members of the latest wave that are expected to reply. The next waits for them until waveEnds.
	wave     []*exchange
	waveEnds time.Duration
	begun    int // how many waves
	// held is how many far targets of the first wave were held back behind its near ones.
	held int
	// lateReady says that proofs have come since the latest wave began, so that more targets may belong in it.
	lateReady bool
}

// dispatch prepares the first asks that are due, and returns now. If none is, it returns when to call it again.
func (a *asker) dispatch(now time.Duration, floor int64) time.Duration {
	// The members that are left need time too, and more if their records come in pieces.
	waveEnds := min(a.waveEnds, a.times.Ends-a.Deadline/3)
	if a.anyFull {
		waveEnds = min(waveEnds, a.fetchAt())
	}
	inWave := now < waveEnds && slices.ContainsFunc(a.wave, a.awaits)
	widens := !inWave && (a.begun == 0 || a.queue.unready == 0)
	switch {
	case !widens && !a.lateReady && now < a.dueAt:
		if inWave {
			return min(waveEnds, a.dueAt)
		}
		return a.dueAt
	case !a.checkPage(&a.page, stepBytes, a.times.Ends): // a floor is sent only if its records are sound
	case a.begun == 0 || a.lateReady && a.begun == 1 && a.held == 0:
		a.begun, a.lateReady = 1, false
		a.askFirst(now, &a.page, a.takeFirstWave(now, floor), true)
	case widens:
		a.lateReady = false
		a.widen(now, floor)
	case a.lateReady:
		a.lateReady = false
	default:
		a.askFirst(now, &a.page, a.takeDue(now, floor), false)
	}
	return now
}

// takeFirstWave takes the ready targets that belong in the first wave. Keepers reply at different times, each for a
// random part of the targets, so the wave is filled in proportion.
func (a *asker) takeFirstWave(now time.Duration, floor int64) []prospect {
	q := a.queue
	// A count has no later wave before which more proofs could be bought, and distant targets cannot wait for one.
	lastChance := !q.outranks && q.unready == 0 && q.taken == 0 || a.shape.Worded && a.times.Slowest > tuned.CheapTrip
	if lastChance && a.buy(now, floor) {
		return nil
	}
	n, certain := q.taken, 0
	for _, p := range q.waiting {
		ready := p.promises(floor) && p.ready()
		n, certain = n+one(ready), certain+one(ready && p.bound == unbounded)
	}
	size := a.times.FirstSize(now, q.tally(n, certain))
	if q.taken == 0 && q.unready == 0 && certain < n && size < n && a.times.Slowest > tuned.CheapTrip {
		// The near ones reply quickly, and give a floor for the others.
		near := q.take(floor, size, func(p prospect, ahead int) bool {
			return ahead < size && p.ready() && a.tripTo(p.target) <= tuned.CheapTrip
		})
		if len(near) > 0 {
			a.held, a.dueAt = size-len(near), now+a.patience(tuned.CheapTrip)
			return near
		}
	}
	return q.take(floor, size, func(p prospect, ahead int) bool {
		for i := 0; i < len(a.exchanges) && ahead < size && size < n; i++ {
			ahead += one(a.exchanges[i].hope >= p.hope && a.exchanges[i].inquiries == 0)
		}
		return ahead < size && p.ready()
	})
}

// widen begins the next wave, unless it is cheaper to get more proofs first.
func (a *asker) widen(now time.Duration, floor int64) {
	q := a.queue
	contenders := q.contenders(floor)
	if contenders == 0 { // the floor will rise no more
		a.testHints(now, floor, func(p prospect) bool { return p.doubted(floor) })
		return
	}
	size := cmp.Or(a.held, a.times.NextSize(now, q.tally(contenders, q.contenders(unbounded)), floor != noFloor))
	if a.buy(now, floor) {
		return
	}
	a.wave, a.waveEnds, a.begun, a.held = a.wave[:0], now, a.begun+1, 0
	a.askFirst(now, &a.page, a.queue.take(floor, size, anyProspect), true)
}

// buy gets the proofs that are worth having of the ready targets that a floor leaves, from the keepers for which there is
// time, and reports whether there are any.
func (a *asker) buy(now time.Duration, floor int64) bool {
	if now >= a.screeningEnds() {
		return false
	}
	need := a.shape.Need(a.queue.contenders(floor))
	for _, p := range a.queue.waiting {
		if p.promises(floor) && need > 0 && p.ready() {
			a.prober.consider(p.target, 1, need)
		}
	}
	bought := a.prober.buy(now, floor, a.times.KeeperTrip(now))
	if bought {
		a.queue.findBest()
	}
	return bought
}

// bodies returns how many records a member of a wave of n should send with its hits.
func (a *asker) bodies(now time.Duration, p prospect, first bool, n int) int {
	lately := record.Time(a.start.Add(-time.Hour).Wall) // later bounds say little, since manifests round them up to now
	if p.trip > tuned.CheapTrip && p.bound == unbounded && p.hope < query.Newest.Rank(lately) && a.Page.Order == query.Newest && !a.likely(p) {
		return 0 // it is asked only to be counted
	}
	bodies := a.times.Bodies(now, p.trip, int(p.place), first, n)
	if a.labours(p.target) { // a second ask would take as long again
		return max(bodies, a.shape.BodiesOfLarge(p.records))
	}
	return bodies
}

// fewerHits returns how many hits a member should list with so many records, or 0 for a whole page. Each hit costs a large
// archive a read of its disk, and one more than it sends records for is enough to show whether it must be asked again.
// Those that are likely to set a floor which outranks others list all that they have.
func (a *asker) fewerHits(p prospect, bodies int) int {
	if float64(p.records) <= tuned.WarmRecords || bodies+1 >= a.Page.Limit || a.queue.outranks && int(p.place) < tuned.FloorSetters {
		return 0
	}
	return bodies + 1
}
