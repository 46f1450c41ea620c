package planner

import (
	"slices"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/summary/manifest"
)

// A search for the newest among many targets first gets hints from near keepers, in place of proofs. A target's hints give
// its hope, which orders the asks. One that they put under the floor is in doubt: it is not asked, and neither is it outranked
// until proofs have borne them out. So proofs are bought only where they spare an ask, and no ask waits for them.
// Each target's hints are tested once and then forgotten, in time to ask it if they were false.

// takesHints reports whether hints may stand for the first proofs about so many targets. A count needs every proof that rules
// one out. A keeper can pick those by itself, but for words that must meet, and in an area few need to.
func (p *prober) takesHints(targets int) bool {
	spares := !p.Page.Count || p.keys() > 1 && !p.prices.Placed
	return spares && targets > tuned.HintedFrom && p.Page.Order == query.Newest && p.Page.Limit > 0
}

// hinting returns for which claims a hint will do. A count needs every proof of absence. So, nearly, does a search with
// one key and no area, since manifests outrank few.
func (p *prober) hinting() manifest.Hinting {
	switch {
	case !p.hints:
		return manifest.NoHints
	case (p.keys() == 1 || p.Page.Count) && !p.prices.Placed:
		return manifest.HintsIfHeld
	}
	return manifest.OnlyHints
}

// presume gives all but the best targets, by their manifests, a hint that they have nothing. In an area most of those have only
// old records, so that the floor outranks them before that hint is tested, and no keeper reads their pages.
func (p *prober) presume(targets []target) {
	var bounds []int64
	for i := range targets {
		if t := &targets[i]; t.judgement.Open != 0 {
			bounds = append(bounds, t.judgement.Bound())
		}
	}
	if len(bounds) <= tuned.HintedInArea {
		return
	}
	slices.Sort(bounds)
	for i := range targets {
		if t := &targets[i]; t.judgement.Bound() < bounds[len(bounds)-tuned.HintedInArea] && !t.vouched && t.id != p.self {
			for key := range p.keysFor(t.judgement.Evidence).All() {
				t.hints, t.forecast = append(t.hints, manifest.Absent(key)), manifest.NoMatch
			}
		}
	}
	p.hinted++
}

// takeHints adds those of a reply to their targets, and renews the forecasts.
func (p *prober) takeHints(q *inquiry) {
	changed := false
	for i, t := range q.targets {
		if c := &q.claims[i]; c.Hinted && q.hinting != manifest.NoHints && t.claimed&(1<<q.key) == 0 {
			t.hints = append(t.hints, manifest.Hint{Hint: c.Hint, Key: q.key})
		}
		if len(t.hints) > 0 && t.tests == 0 {
			if t.forecast, changed = p.pruner.Forecast(&t.judgement, t.hints), true; p.Page.Count && t.forecast != manifest.NoMatch {
				t.forecast = unbounded
			}
		}
	}
	p.hinted += one(changed)
}

// unknown returns the open keys of which there is not even a hint.
func (t *target) unknown() manifest.KeySet {
	keys := t.judgement.Open
	for _, h := range t.hints {
		keys &^= 1 << h.Key
	}
	return keys
}

// doubted reports whether a target's hints say that a page with some floor does not need it, and no proof says so yet.
func (p prospect) doubted(floor int64) bool {
	return len(p.hints) > 0 && p.forecast < p.bound && (p.forecast < floor || p.forecast == manifest.NoMatch)
}

// promises reports whether a target may have a record for a page with some floor, by its proofs and its hints.
func (p prospect) promises(floor int64) bool { return p.bound >= floor && !p.doubted(floor) }

// hintTests is the part of an asker that says when hints are tested.
type hintTests struct {
	testAt time.Duration // none is due before this
	hinted int           // prober.hinted, when that was set
}

// testDueHints tests the hints that cannot wait for a higher floor. Those are at first the ones that a floor would seldom
// make needless, or that are often wrong. Last come all others, while a late keeper or a false hint still leaves time for an ask.
func (a *asker) testDueHints(now time.Duration, floor int64) {
	if a.hinted != a.prober.hinted {
		a.hinted, a.testAt = a.prober.hinted, 0
	}
	if now < a.testAt {
		return
	}
	last := min(a.times.Ends-a.times.Round()-a.times.Slowest, a.screeningEnds()-2*together)
	first := min(a.times.Ends-a.times.Slowest-tuned.SlowWork, last)
	if q := a.queue; !a.prices.Placed && q.taken+q.contenders(floor) <= tuned.FewPromising { // they will give no floor worth waiting for
		first = 0
	}
	switch {
	case a.hinted == 0:
		a.testAt = never
	case now >= last:
		a.testAt = now + silenceGap // the floor may still rise over some that are late
		a.testHints(now, floor, func(p prospect) bool { return p.forecast < p.bound && !p.asked || p.doubted(floor) })
	case now >= first:
		a.testAt = last
		a.testHints(now, floor, func(p prospect) bool {
			return p.doubted(floor) && (!a.prices.Placed || a.pruner().MustMeet(&p.judgement, p.hints, floor))
		})
	default:
		a.testAt = first
	}
}

// spareable yields the unheard targets, but for those that are merely late and whose hints say that no proof would spare them.
func (a *asker) spareable(yield func(*target) bool) {
	floor := a.page.floor()
	for _, e := range a.exchanges {
		needed := len(e.hints) > 0 && e.unknown() == 0 && !e.doubted(floor) && e.reason == "" && !e.silent
		if e.unheard(floor) && !needed && !yield(e.target) {
			return
		}
	}
}

func (a *asker) pruner() *manifest.Pruner { return a.prober.pruner }

// testHints buys the proofs that the hints foretell, for the chosen among the targets that have not answered. The hints of
// those for which none can be had are forgotten.
func (a *asker) testHints(now time.Duration, floor int64, chosen func(prospect) bool) {
	if a.Page.Count {
		floor = noFloor
	}
	var tested []*target
	under := floor
	add := func(p prospect) {
		if len(p.hints) == 0 || p.tests > 0 || !p.contends(floor) || !chosen(p) {
			return
		}
		if tested = append(tested, p.target); !p.doubted(floor) {
			under = noFloor
		}
		for key := range (a.pruner().Decisive(&p.judgement, p.hints, floor, a.prober.order) &^ p.claimed).All() {
			a.prober.claim(p.target, key, manifest.NoHints, atAnyCost)
		}
	}
	for _, p := range a.queue.waiting {
		add(p)
	}
	for _, e := range a.exchanges {
		if e.unheard(floor) {
			add(e.prospect)
		}
	}
	for _, l := range a.prober.lots {
		l.tests = true
	}
	a.prober.buy(now, under, never)
	if tested = slices.DeleteFunc(tested, func(t *target) bool { return t.tests > 0 }); len(tested) == 0 {
		a.queue.findBest()
		return
	}
	for _, t := range tested {
		t.hints = nil
	}
	a.rebound()
}
