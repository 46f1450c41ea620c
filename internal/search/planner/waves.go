package planner

import (
	"math"
	"time"

	"tidewater/internal/model/query"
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
	size := 2 * math.Sqrt(float64(n))
	if !j.Query.Has(query.Word, query.Phrase, query.Prefix, query.Tags, query.IDs) {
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
	// far is how many of the first wave were held back behind its near members.
	far int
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
func (s *schedule) patience(rtt time.Duration) time.Duration { return rtt + rtt/8 + waveWait + 3*s.lag }

// size returns how many targets the next wave asks, out of those that floor does not outrank.
func (s *schedule) size(now time.Duration, q *queue, floor int64) int {
	// Targets with no bound must be asked in any case. They are added on top of the wave's size, since many of them are
	// down.
	n, certain := q.contenders(floor), q.contenders(unbounded)
	first, doubling := q.taken == 0, s.slowest+s.lag <= cheapTrip && now < s.began+doublingTime
	var size int
	switch {
	case now+s.patience(s.slowest)+s.slowest+turnaround/2 > s.ends: // no other wave would fit
		return n
	case certain == n && first && n >= floorFrom && s.slowest <= distant/4:
		size = leaders
	case doubling && first:
		size = certain + int(leaders*pageFactor(s.job))
	case doubling && floor == noFloor:
		size = certain + hungryGrowth*q.taken
	case doubling:
		size = certain + q.taken
	case first:
		size = certain + firstWave(s.job, n-certain)
	case s.far > 0:
		size, s.far = s.far, 0
	default:
		return n
	}
	switch {
	case n > q.left() && certain < n: // each wave's floor may save asks for the next
		return min(size, (q.left()+1)/2)
	case 2*n <= 3*size:
		return n
	case first && !doubling && certain < n:
		return s.nearFirst(q, size)
	}
	return size
}

// nearFirst moves the near members of a first wave to the front of the queue, and returns how many to ask now. They
// reply quickly, and give a floor for the others, which form the next wave. If none is near, the wave stays whole.
func (s *schedule) nearFirst(q *queue, size int) (near int) {
	wave := q.waiting[:size]
	for i, p := range wave {
		if s.net.route(p.id).RTT <= cheapTrip {
			copy(wave[near+1:i+1], wave[near:i])
			wave[near], near = p, near+1
		}
	}
	if near == 0 {
		return size
	}
	s.far = size - near
	return near
}

// bodies returns how many records the member at some place in a wave of n should send with its hits. A record costs its
// owner about a tenth of what a second ask would.
func (s *schedule) bodies(now time.Duration, first bool, place, n int) int {
	limit, spare := s.Page.Limit, s.ends-now-2*s.slowest
	switch {
	case spare < 0, n*limit <= hastyBodies && (spare < turnaround/2 || s.slowest > distant), n <= narrow && s.slowest > distant:
		return limit // a second ask would not fit, or would cost more than the bytes
	case !first:
		return min(limit, max(laterBodies/n, 1))
	case place < leaders:
		return limit
	case n > narrow:
		return 0
	}
	return min(limit, max(4*limit/n, 4))
}
