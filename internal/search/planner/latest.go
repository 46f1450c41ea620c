package planner

import (
	"slices"
	"time"

	"tidewater/internal/base/wire"
)

// Each target has a latest time to be asked, by its own round trip. It is asked by then, whatever the waves say, unless
// the floor has outranked it.
const (
	// together is how much early something may be done, so that it shares a step with what is due.
	together = 10 * time.Millisecond
	// surveyAfter is how long a search among near members runs before it looks up its targets' round trips. Most end sooner.
	surveyAfter = 60 * time.Millisecond
)

// outlook is what the waiting targets have in common, for their latest times.
type outlook struct {
	lead time.Duration // that the likely ones' asks take to leave
	// sparing says that many wait for proofs, and those that have come left few likely ones.
	sparing bool
	// wide says that the floor spares so few, even by their hints, that a higher one is not worth waiting for.
	wide     bool
	strained bool // see prober.strains
}

// latest returns when a target must be asked. If it is likely to be needed, that leaves time for a retry. Otherwise, and
// while many wait for their proofs, it leaves time for one try.
func (a *asker) latest(p prospect, floor int64, o outlook) time.Duration {
	s := &a.times
	trip := a.tripTo(p.target)
	last := s.Ends - trip - min(tuned.Turnaround, a.Deadline/4) - 2*a.lag - time.Duration(one(p.halts))*wire.HaltTime
	switch {
	case p.inquiries > 0 && s.Began+trip+a.prices.TimeToAsk(a.queue.unready) >= s.Ends: // only a proof can help
		return never
	case p.inquiries > 0 && o.strained && (o.sparing && !a.nearlyCertain(p.target) || p.doubted(floor)):
		return never
	case p.inquiries > 0 && (p.doubted(floor) || p.tests > 0 && len(p.hints) > 0):
		return last
	case p.inquiries > 0 && o.sparing && !a.nearlyCertain(p.target):
		return max(last, s.Ends-trip-tuned.LastSlack)
	case o.wide:
		return 0
	case a.labours(p.target) && s.Slowest > tuned.CheapTrip: // it waits only for the floor of quick neighbours
		return min(a.start.Mono+tuned.LargeWait, s.Ends-trip-tuned.SlowWork)
	case (p.inquiries == 0 || a.prober.hints) && trip > tuned.CheapTrip && (a.loose(p) || p.hope == a.queue.top):
		return min(last-trip, s.Ends-trip-tuned.SlowWork) - o.lead
	case p.inquiries > 0, p.bound == unbounded, a.likely(p):
		return last - trip - o.lead
	case int(p.place) > tuned.FarBehind*a.Page.Limit && a.page.floor() == noFloor:
		return never
	}
	return last
}

// labours reports whether a target is likely to take long. A large archive seeks words that have loose bounds and no area in
// most of its segments, and must wait for the slowest of its shelves.
func (a *asker) labours(t *target) bool {
	return t.records >= int64(tuned.LargeRecords) && a.shape.Worded && !a.prices.Placed && !a.times.Tight
}

// nearlyCertain reports whether a target is so vast that its hints would seldom spare it.
func (a *asker) nearlyCertain(t *target) bool {
	return a.prober.hints && a.labours(t) && t.records >= int64(tuned.VastRecords) && (a.prober.keys() > 1 || a.ofThePast)
}

// tripTo returns the round trip to the machine of a target that would be asked.
func (j *job) tripTo(t *target) time.Duration {
	if t.trip == 0 {
		r := j.net.route(t.id)
		t.trip, t.halts = max(r.RTT, 1), r.halts()
	}
	return t.trip
}

// likely reports whether a target has a fair chance of a record on the page. If bounds are tight, each of the targets
// that are ahead of it has a better record.
func (a *asker) likely(p prospect) bool {
	return int(p.place) < 2*a.Page.Limit+tuned.Leaders || a.loose(p)
}

func (a *asker) loose(p prospect) bool {
	return !a.times.Tight || p.unknown()&^a.prober.periods != 0 && a.shape.Worded
}

// testBounds takes a first reply. It is barren if none of its hits outranks even the targets that are two pages down the queue.
// Once many of the best targets' replies have been, bounds count as loose, and distant targets are asked sooner.
func (a *asker) testBounds(e *exchange) {
	behind := 2 * a.Page.Limit
	if !a.times.Tight || a.times.Slowest <= tuned.CheapTrip || len(a.queue.waiting) <= behind {
		return
	}
	// Those that wait for proofs have their manifests' bounds, which are too high to go by.
	at := slices.IndexFunc(a.queue.waiting, func(p prospect) bool { behind -= one(p.inquiries == 0); return behind < 0 })
	if at < 0 {
		return
	}
	good := 0
	for good < len(e.hits.List) && e.hits.List[good].Rank > a.queue.waiting[at].hope {
		good++
	}
	if a.barren += one(good == 0) - good; a.barren >= tuned.BarrenReplies {
		a.times.Tight = false
		a.resurvey()
	}
}

func (a *asker) survey(floor int64) (o outlook) {
	q := a.queue
	var likely, left, hopeful, promising int // of the ready
	for _, p := range q.waiting {
		if p.place = int32(q.taken + likely); p.ready() {
			likely, left = likely+one(p.promises(floor) && a.likely(p)), left+one(!p.doubted(floor))
			hopeful, promising = hopeful+one(p.promises(noFloor)), promising+one(p.promises(floor))
		}
	}
	o.lead = a.prices.TimeToAsk(likely)
	o.sparing = q.unready > tuned.FewUnready && (a.times.Tight || q.taken+left <= (q.targets-q.unready)/3+tuned.FewUnready)
	o.wide = a.mayBeWide() && floor != noFloor && promising > tuned.FewUnready && float64(promising) >= tuned.WideShare*float64(hopeful)
	return o
}

func (a *asker) mayBeWide() bool {
	return a.prober.hints && !a.times.Tight && a.times.Slowest > tuned.CheapTrip
}

// takeDue takes the targets whose latest times have come out of the queue, and sets when the next one's will.
func (a *asker) takeDue(now time.Duration, floor int64) []prospect {
	o := a.survey(floor)
	o.strained = a.prober.strains(now, a.queue.unready)
	a.dueAt = never
	return a.queue.take(floor, a.queue.left(), func(p prospect, ahead int) bool {
		at := a.latest(p, floor, o)
		if at > now+together {
			a.dueAt = min(a.dueAt, at)
		}
		return at <= now+together && ahead < a.queue.left()
	})
}
