package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// This file decides how many targets each wave asks, and for how many records.
// A poor choice costs requests or time, and never an answer. The measurements are in journal/outranking.md.
const (
	// leaders is how many of the best targets are likely to have most of a page of usualLimit.
	leaders, usualLimit = 4, 10
	// wordlessWave is the first wave of a search with no word or tag, whose bounds are close to the truth.
	wordlessWave = 12
	// floorFrom is the fewest targets for which a small first wave is sent even though none can be outranked. Its floor
	// shortens the replies of the others.
	floorFrom = 20

	// Round trips of up to cheapTrip are cheap enough for waves that double, for up to doublingTime.
	cheapTrip, doublingTime = 10 * time.Millisecond, 100 * time.Millisecond
	// hungryGrowth replaces doubling while the page is not full: a wave is then this many times as large as all before
	// it together. Most such searches never fill their page, and must ask every target anyway.
	hungryGrowth = 3
	// waveWait is the time, beyond its round trip and the lag, that the next wave waits for a member.
	waveWait = 20 * time.Millisecond
	// distant is a round trip long enough that a user would notice one more.
	distant = 120 * time.Millisecond
	// turnaround is the time allowed for a member's work and queue in one round.
	turnaround = 100 * time.Millisecond

	// narrow is the largest wave whose members all send some records.
	narrow = 64
	// laterBodies bounds the records requested from all members of a later wave together. Its floor may be too low to
	// keep the replies small.
	laterBodies = 1024
	// hastyBodies is the most records requested from a whole wave when each member is asked for a full page to save a
	// round trip.
	hastyBodies = 4096
)

// pageFactor is how many times as many archives are likely to share a page as share one of usualLimit.
func pageFactor(j *job) float64 { return math.Sqrt(max(float64(j.Page.Limit)/usualLimit, 1)) }

// firstWave returns how many of n targets are likely to fill the page and set a floor close to its last.
func firstWave(j *job, n int) int {
	if j.Since != nil {
		return n
	}
	size := 2 * math.Sqrt(float64(n))
	if !worded(j.Query) {
		size = min(size, wordlessWave)
	}
	return min(int(math.Ceil(size*pageFactor(j))), n)
}

// schedule holds the time limits of the asker or the counter, and sizes the waves to fit them.
type schedule struct {
	*job
	began time.Duration
	// ends is when to stop waiting. It only moves earlier.
	ends time.Duration
	// slowest is the longest round trip to a target that has been looked at.
	slowest time.Duration
	// worded says that the search has a word or tag, and tight that a target's best match is near its bound, once its keys are proved.
	worded, tight bool
}

func newSchedule(now time.Duration, j *job) schedule {
	s := schedule{job: j, began: now, ends: never, worded: worded(j.Query)}
	s.tight = len(j.prober.odds) <= 1 && !j.Query.Has(query.Prefix, query.IDs, query.Not, query.Property, query.ID)
	s.hasten(now)
	return s
}

func worded(q *query.Query) bool {
	return q.Has(query.Word, query.Phrase, query.Prefix, query.Tags, query.IDs)
}

// hasten moves ends earlier, to leave a little of the deadline for writing the reply, and more if this process has to
// wait for a CPU.
func (s *schedule) hasten(now time.Duration) {
	s.ends = min(s.ends, s.deadline-min(s.Deadline/32, 15*time.Millisecond)-min(s.margin(now), s.mostMargin()))
}

// midway is when half of the stage's time has passed.
func (s *schedule) midway() time.Duration { return s.began + (s.ends-s.began)/2 }

// round is the time allowed for one ask and its reply.
func (s *schedule) round() time.Duration { return s.slowest + turnaround + 2*s.lag }

// fetchAt is when to stop waiting for slow first replies before asking for what the page still lacks. It and worstCaseAt
// are as late as the deadline allows, since a slow reply may yet make those asks needless. But however distant one
// member is, half of the time is left for the others.
func (s *schedule) fetchAt() time.Duration {
	return min(max(s.ends-2*s.round(), min(s.began+s.round(), s.ends-s.round()), min(s.began+s.slowest, s.midway())), s.ends)
}

// worstCaseAt is when to ask for all that the page would need if every open ask failed.
func (s *schedule) worstCaseAt() time.Duration {
	return max(min(s.fetchAt()+s.round(), s.ends-s.round()), s.fetchAt())
}

// patience is how long the next wave waits for a member at a given round trip.
func (j *job) patience(rtt time.Duration) time.Duration { return rtt + rtt/8 + waveWait + 3*j.lag }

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
	waveEnds := min(a.waveEnds, a.times.ends-a.Deadline/3)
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
	case !a.checkPage(&a.page, stepBytes, a.times.ends): // a floor is sent only if its records are sound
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
	if !q.outranks && q.unready == 0 && q.taken == 0 && a.buy(now, floor) {
		return nil
	}
	n, certain := q.taken, 0
	for _, p := range q.waiting {
		ready := p.bound >= floor && (q.unready == 0 || p.inquiries == 0)
		n, certain = n+one(ready), certain+one(ready && p.bound == unbounded)
	}
	size := a.times.firstSize(now, q, n, certain)
	if q.taken == 0 && q.unready == 0 && certain < n && size < n && a.times.slowest > cheapTrip {
		// The near ones reply quickly, and give a floor for the others.
		near := q.take(floor, size, func(p prospect, ahead int) bool { return ahead < size && a.times.tripTo(p.target) <= cheapTrip })
		if len(near) > 0 {
			a.held, a.dueAt = size-len(near), now+a.patience(cheapTrip)
			return near
		}
	}
	return q.take(floor, size, func(p prospect, ahead int) bool {
		for i := 0; i < len(a.exchanges) && ahead < size && size < n; i++ {
			ahead += one(a.exchanges[i].hope >= p.hope && a.exchanges[i].inquiries == 0)
		}
		return ahead < size && p.inquiries == 0
	})
}

// widen begins the next wave, unless it is cheaper to get more proofs first.
func (a *asker) widen(now time.Duration, floor int64) {
	if a.buy(now, floor) {
		return
	}
	size := cmp.Or(a.held, a.times.nextSize(now, a.queue, floor))
	a.wave, a.waveEnds, a.begun, a.held = a.wave[:0], now, a.begun+1, 0
	a.askFirst(now, &a.page, a.queue.take(floor, size, anyProspect), true)
}

// buy gets the proofs that are worth having of the targets that a floor leaves, if there is time, and reports whether there are any.
func (a *asker) buy(now time.Duration, floor int64) bool {
	if now >= a.screeningEnds() || a.times.slowest > distant && now >= a.start.Mono+a.Deadline/5 {
		return false
	}
	need := 1 - min(leaders*pageFactor(a.job)/float64(a.queue.contenders(floor)), 1)
	for _, p := range a.queue.waiting {
		if p.bound >= floor && need > 0 {
			a.prober.consider(p.target, 1, need)
		}
	}
	bought := a.prober.buy(now, floor)
	if bought {
		a.queue.findBest()
	}
	return bought
}

// doubles reports whether round trips are cheap enough for many small waves.
func (s *schedule) doubles(now time.Duration) bool {
	return s.slowest+s.lag <= cheapTrip && now < s.began+doublingTime
}

// firstSize returns how many of n targets, which are ready or asked, the first wave asks. Those that are certain have no
// bound, and must be asked in any case. They are added on top of the wave's size, since many of them are down.
func (s *schedule) firstSize(now time.Duration, q *queue, n, certain int) int {
	size := certain + int(leaders*pageFactor(s.job))
	switch {
	case certain == n && n >= floorFrom && s.slowest <= distant/4 && q.unready == 0:
		size = leaders
	case !q.outranks:
		return n
	case !s.doubles(now):
		ready := ratio(q.targets-q.unready, q.targets)
		size = certain + int(math.Ceil(float64(firstWave(s.job, int(float64(n-certain)/max(ready, 0.01))))*ready))
	}
	return s.fit(now, q, size, n, certain)
}

// nextSize returns how many targets a later wave asks, out of those that floor does not outrank.
func (s *schedule) nextSize(now time.Duration, q *queue, floor int64) int {
	n, certain, size := q.contenders(floor), q.contenders(unbounded), max(q.taken, 1)
	switch {
	case !s.doubles(now) && (floor != noFloor || !s.tight):
		return n
	case floor == noFloor:
		size *= hungryGrowth
	}
	return s.fit(now, q, certain+size, n, certain)
}

// fit adjusts the size of a wave out of n targets to the time and the asks that are left.
func (s *schedule) fit(now time.Duration, q *queue, size, n, certain int) int {
	switch limited := q.left() < min(n, len(q.waiting)) && certain < n; {
	case limited && now+s.patience(s.slowest)+s.slowest+turnaround/2 > s.ends: // no other wave would fit
		return n
	case limited: // each wave's floor may save asks for the next
		return min(size, (q.left()+1)/2)
	case 2*n <= 3*size:
		return n
	}
	return size
}

// bodies returns how many records a member of a wave of n should send with its hits. A record costs its owner about a
// tenth of what a second ask would.
func (s *schedule) bodies(now time.Duration, p prospect, first bool, n int) int {
	limit, spare := s.Page.Limit, s.ends-now-2*p.trip
	switch {
	case p.trip > cheapTrip && p.bound == unbounded && p.hope < query.Newest.Rank(s.lately()) && s.Page.Order == query.Newest && !s.likely(p):
		return 0 // it is asked only to be counted
	case spare < 0, spare < turnaround && p.trip > distant, n*limit <= hastyBodies && (spare < p.trip+turnaround || p.trip > distant), n <= narrow && p.trip > distant:
		return limit // a second ask would not fit, or would cost more than the bytes
	case !first:
		return min(limit, max(laterBodies/n, 1))
	case p.place < leaders:
		return limit
	case n > narrow:
		return 0
	}
	return min(limit, max(4*limit/n, 4))
}

// lately returns a time after which bounds say little, since manifests round it up to now.
func (s *schedule) lately() record.Time { return record.Time(s.start.Add(-time.Hour).Wall) }
