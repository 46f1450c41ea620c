package planner

import (
	"slices"
	"time"

	"tidewater/internal/model/query"
)

// screener is the first stage. It buys the proofs that are worth having before anybody is asked, and waits for them. It
// waits only briefly if the asker can begin without them.
type screener struct {
	*job
	targets []target
	// thorough says that the next stage needs all the proofs that there will be: it asks every target at once, or may not ask so many.
	thorough bool
	rounds   int
	ends     time.Duration
}

// screeningEnds returns the latest time until which a search does nothing but wait for proofs.
func (j *job) screeningEnds() time.Duration { return j.start.Mono + j.Deadline*2/5 }

func newScreener(j *job, p *plan) screener {
	s := screener{job: j, ends: j.screeningEnds()}
	s.thorough = j.Aggregate || j.Since != nil || j.Page.Order == query.Relevance || len(p.targets) > j.mostAsks()
	// With no word and no end date, the manifests' own bounds leave few to ask.
	if !p.refused && (j.Page.Count || j.shape.Worded || j.prober.periods != 0) {
		s.targets = p.targets
	}
	return s
}

func (s *screener) step(now time.Duration) (next time.Duration, done bool) {
	if now >= s.ends || s.prober.open == 0 && (s.rounds > 0 && !s.thorough || !s.beginRound(now)) {
		return now, true
	}
	return s.ends, false
}

// beginRound buys proofs for the targets that are left, and reports whether it bought any.
func (s *screener) beginRound(now time.Duration) bool {
	if s.rounds++; !s.thorough {
		s.ends = min(s.ends, now+s.patience(0))
	}
	left := 0
	for i := range s.targets {
		left += one(!s.targets[i].judgement.RuledOut())
	}
	need := s.shape.Need(left)
	if s.Since != nil || s.Page.Order == query.Relevance { // nobody is outranked
		need = 1
	}
	if s.MaxFanout >= 0 && left > s.MaxFanout { // any proof may bring the search within its limit
		need = atAnyCost
	}
	tries := 1
	s.consider(tries, need)
	s.prober.hints = !s.thorough && s.prober.takesHints(left) && slices.ContainsFunc(s.prober.lots, func(l lot) bool { return !s.prober.isFar(now, l) })
	if s.prober.hints && s.prober.keys() > 1 && !s.Page.Count || s.prober.wantsSecondKey(now) {
		tries = 2
	}
	if s.prober.hints && s.prices.Placed {
		s.prober.presume(s.targets)
	}
	if s.prober.hints || tries > 1 {
		s.prober.discard()
		s.consider(tries, need)
	}
	return s.prober.buy(now, noFloor, never)
}

func (s *screener) consider(tries int, need float64) {
	for i := range s.targets {
		if t := &s.targets[i]; t.vouched { // it is silent, and so would be missing
			s.prober.consider(t, tries, atAnyCost)
		} else if need > 0 && len(t.hints) == 0 {
			s.prober.consider(t, tries, need)
		}
	}
}
