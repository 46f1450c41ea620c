package planner

import (
	"cmp"
	"fmt"
	"time"

	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/manifest"
)

// outcome is what the stages of a search found, beside the fates of its targets.
type outcome struct {
	hits    []Hit
	more    bool
	count   int64
	counts  Counts
	probes  int
	changes *Changes

	suggestions Suggestions

	overloaded    bool // admission refused asks that the search could not do without
	fanoutLimited bool // max_fanout left an archive unasked that may have a record for the page
	oversize      bool // the node had no memory for some archive's share of the page
}

func ratio(covered, eligible int) float64 {
	if eligible == 0 {
		return 1
	}
	return float64(covered) / float64(eligible)
}

// account builds the Result: the outcome and its coverage report, or a refusal if the coverage is less than the request
// allows. rulesOut reports whether a manifest would rule its owner out, if somebody vouched for it. That is too dear for a
// search that admission has refused.
func account(j *job, p *plan, o *outcome, rulesOut func(*manifest.Manifest) bool) Result {
	r := Result{Hits: o.hits, More: o.more, Count: o.count, Counts: o.counts, Changes: o.changes, Suggestions: o.suggestions, Weights: j.Page.Weights, takesNothing: j.MinCoverage == 0}
	c := &r.Coverage
	*c = coverage.Report{
		Members: len(j.roster.Members) + len(p.strangers), Eligible: p.eligible(), Missing: []coverage.Missing{},
		AsOf: time.UnixMicro(j.start.Add(-p.oldest).Wall).UTC(),
	}
	if len(r.Hits) > 0 || len(j.Page.Groupings) > 0 { // only records, and tables of them, can expire
		r.covered = make([]coverage.Missing, 0, len(p.targets))
	} else if o.overloaded {
		c.Missing = make([]coverage.Missing, 0, c.Eligible)
	}
	confirmed, echoed := p.confirmed, 0
	for i := range p.targets {
		t := &p.targets[i]
		c.Asked, c.Answered, c.Outranked = c.Asked+one(t.asked), c.Answered+one(t.answered), c.Outranked+one(t.outranked)
		if t.sameRoster && !j.roster.Excused(t.id) {
			confirmed, echoed = confirmed+one(!t.confirms), echoed+1
		}
		list := &c.Missing
		if t.answered || t.outranked {
			if list, t.reason = &r.covered, ""; r.covered == nil {
				continue
			}
		}
		t.reason = cmp.Or(t.reason, coverage.TimedOut)
		*list = append(*list, coverage.Missing{Archive: t.archive, Reason: t.reason, Stale: t.silent && (t.manifest == nil || (!p.refused || j.Explain) && rulesOut(t.manifest))})
	}
	for _, archive := range p.strangers {
		c.Missing = append(c.Missing, coverage.Missing{Archive: archive, Reason: coverage.Unreachable})
	}
	c.Ratio = ratio(c.Answered+c.Outranked, c.Eligible)
	c.RosterInDoubt = !p.closed && (p.disputed || confirmed < j.roster.Half())
	if c.UnconfirmedSince = p.unconfirmedSince; !c.UnconfirmedSince.IsZero() {
		c.RosterInDoubt = true // it may have been removed
	}
	r.RosterEchoed = !p.disputed && echoed >= j.roster.Half()
	if o.changes != nil && !j.Since.Now {
		current := !c.RosterInDoubt && len(p.strangers) == 0
		o.changes.Cursor.Initial = o.changes.Cursor.Initial && !current
		o.changes.Dropped = j.Since.passedDropped(j.roster, j.Archives, current)
	}
	explain(c, j, p, o.probes)

	j.stats.Eligible.Add(uint64(c.Eligible))
	j.stats.Outranked.Add(uint64(c.Outranked))
	j.stats.Asks.Add(uint64(c.Asked))
	j.stats.Probes.Add(uint64(o.probes))
	switch refusal := refusal(&j.Request, c, o); {
	case refusal != "" && (o.changes == nil || o.changes.Forgotten == nil && !o.changes.Dropped):
		j.stats.Refused.Add(1)
		c.Status = coverage.Refused
		return Result{Coverage: *c, Refusal: refusal}
	case len(c.Missing) > 0 || c.RosterInDoubt:
		j.stats.Partial.Add(1)
		c.Status = coverage.Partial
	default:
		j.stats.Complete.Add(1)
		c.Status = coverage.Complete
	}
	return r
}

func one(counts bool) int {
	if counts {
		return 1
	}
	return 0
}

// refusal returns why a search is refused, or "" if it is not.
func refusal(req *Request, c *coverage.Report, o *outcome) string {
	switch short := c.Ratio < req.MinCoverage; {
	case o.overloaded && c.Eligible == 0:
		return "the network is overloaded; try again shortly"
	case o.overloaded && (short || c.Asked == 0):
		return fmt.Sprintf("the network is overloaded, and this search may need %d archives; try again shortly, or narrow it", c.Eligible)
	case short && o.fanoutLimited:
		return fmt.Sprintf("%d archives could have a record for this page, and max_fanout allows %d; raise it, lower min_coverage or narrow the search",
			c.Eligible-c.Outranked, req.MaxFanout)
	case short && o.oversize:
		return "this node has no room for a page of such large records; lower limit, or try again shortly"
	case short:
		return fmt.Sprintf("%d of the %d archives that could have a record for this page answered; lower min_coverage to take a partial answer",
			c.Answered, c.Eligible-c.Outranked)
	case c.RosterInDoubt && req.MinCoverage >= 1:
		return "this node has heard from too few members to know that its roster is current; ask another node, or lower min_coverage"
	}
	return ""
}
