package planner

import (
	"fmt"
	"time"

	"tidewater/internal/roster"
)

func ratio(answered, eligible int) float64 {
	if eligible == 0 {
		return 1
	}
	return float64(answered) / float64(eligible)
}

// account adds the coverage to the result, and withholds a page that falls short.
func (s *Search) account() Result {
	r := s.result
	r.Weights, r.takesNothing = s.req.Page.Weights, s.req.MinCoverage == 0
	if len(r.Hits) > 0 { // only records can expire
		r.answered = make([]Missing, 0, len(s.targets))
	}
	c := &r.Coverage
	*c = Coverage{
		Members:       len(s.roster.Members) + len(s.report.strangers),
		Eligible:      len(s.targets) + len(s.report.strangers),
		Missing:       []Missing{},
		AsOf:          time.UnixMicro(s.start.Add(-s.oldest).Wall).UTC(),
		RosterInDoubt: !s.closed && (s.disputed || s.confirmed < roster.Half(len(s.roster.Members))),
	}
	if s.report.overloaded {
		c.Missing = make([]Missing, 0, c.Eligible)
	}
	for i := range s.targets {
		t := &s.targets[i]
		if t.asked {
			c.Asked++
		}
		if t.answered {
			c.Answered++
			r.Count += t.hits.Count
			if r.answered != nil {
				r.answered = append(r.answered, Missing{Archive: t.archive, Reason: TimedOut, Stale: s.onlyStale(t)})
			}
			continue
		}
		if t.reason == "" {
			t.reason = TimedOut
		}
		c.Missing = append(c.Missing, Missing{Archive: t.archive, Reason: t.reason, Stale: s.onlyStale(t)})
	}
	for _, archive := range s.report.strangers {
		c.Missing = append(c.Missing, Missing{Archive: archive, Reason: Unreachable})
	}
	c.Ratio = ratio(c.Answered, c.Eligible)
	s.explain(c)

	stats := &s.planner.Stats
	stats.Eligible.Add(uint64(c.Eligible))
	stats.Asks.Add(uint64(c.Asked))
	stats.Probes.Add(uint64(s.probes.sent))
	switch refusal := s.refusal(c); {
	case refusal != "":
		stats.Refused.Add(1)
		c.Status = Refused
		return Result{Coverage: *c, Refusal: refusal}
	case c.Answered < c.Eligible || c.RosterInDoubt:
		stats.Partial.Add(1)
		c.Status = Partial
	default:
		stats.Complete.Add(1)
		c.Status = Complete
	}
	return r
}

func (s *Search) refusal(c *Coverage) string {
	switch {
	case s.report.overloaded:
		return fmt.Sprintf("the network is overloaded, and this search may need %d archives; try again shortly, or narrow it", c.Eligible)
	case c.Ratio < s.req.MinCoverage && c.Asked == 0 && len(s.report.strangers) == 0 && s.req.MaxFanout >= 0 && s.req.MaxFanout < c.Eligible:
		return fmt.Sprintf("%d archives could match, and max_fanout allows %d; raise it, lower min_coverage or narrow the search", c.Eligible, s.req.MaxFanout)
	case c.Ratio < s.req.MinCoverage && s.report.oversize:
		return "one archive's records on this page are too large to send together; lower limit"
	case c.Ratio < s.req.MinCoverage:
		return fmt.Sprintf("%d of the %d archives that could match answered; lower min_coverage to take a partial answer", c.Answered, c.Eligible)
	case c.RosterInDoubt && s.req.MinCoverage >= 1:
		return "this node has heard from too few members to know that its roster is current; ask another node, or lower min_coverage"
	}
	return ""
}

// onlyStale reports whether a target is eligible only for being silent: its last
// manifest, if there is one, would have ruled it out.
func (s *Search) onlyStale(t *target) bool {
	return t.silent && (t.manifest == nil || s.probe.Judge(t.manifest, s.planner.cfg.Layers).RuledOut())
}
