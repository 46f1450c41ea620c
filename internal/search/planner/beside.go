package planner

import (
	"cmp"
	"maps"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
)

// Beside returns a page with one coverage for itself and an aggregation that ran beside it, and that one's count. Both are explained,
// whatever req says. An archive that either lacks is missing, and has no part in the count.
func (r *Result) Beside(c *Result, req *Request) (_ Result, counted int64) {
	missing := r.cover(&c.Coverage)
	for _, archive := range c.Counts.Archives {
		counted += archive.Count * int64(one(!missing[archive.Key.Text]))
	}
	if !req.Explain {
		whole := &r.Coverage
		whole.EligibleArchives, whole.OutrankedArchives, whole.RuledOut, whole.Probes, whole.Requests = nil, nil, nil, 0, nil
	}
	if why := cmp.Or(r.Refusal, c.Refusal, refusal(req, &r.Coverage, new(outcome))); why != "" {
		r.Coverage.Status = coverage.Refused
		return Result{Coverage: r.Coverage, Refusal: why, Release: r.Release}, 0
	}
	return *r, counted
}

// HasPartOf reports whether an archive has answered for a result that is explained.
func (r *Result) HasPartOf(m coverage.Missing) bool {
	c := &r.Coverage
	return slices.Contains(c.EligibleArchives, m.Archive) && !slices.Contains(c.OutrankedArchives, m.Archive) &&
		!slices.ContainsFunc(c.Missing, func(own coverage.Missing) bool { return own.Archive == m.Archive })
}

// cover adds to a result's coverage that of a count, and returns the archives that are then missing. Both are explained.
func (r *Result) cover(count *coverage.Report) (missing map[string]bool) {
	c, eligible, asked := &r.Coverage, map[string]bool{}, map[string]bool{}
	for _, archive := range count.EligibleArchives {
		if eligible[archive] = true; c.Verdicts[archive] != "" {
			c.Verdicts[archive] += ". For the count, it is " + count.Verdicts[archive]
		}
	}
	c.OutrankedArchives = slices.DeleteFunc(c.OutrankedArchives, func(archive string) bool { return eligible[archive] })
	for _, archive := range c.EligibleArchives {
		eligible[archive] = true
	}
	takeBack(c.RuledOut, len(eligible)-len(c.EligibleArchives))
	c.Missing, missing = append(c.Missing, count.Missing...), map[string]bool{}
	c.Missing = slices.DeleteFunc(c.Missing, func(m coverage.Missing) bool {
		twice := missing[m.Archive]
		missing[m.Archive] = true
		return twice
	})
	c.Requests, c.Probes = append(c.Requests, count.Requests...), c.Probes+count.Probes
	for _, sent := range c.Requests {
		asked[sent.Archive] = asked[sent.Archive] || sent.For == wire.ForAsk.String()
	}
	c.EligibleArchives, c.Asked, r.covered = slices.Sorted(maps.Keys(eligible)), 0, nil
	for _, archive := range c.EligibleArchives {
		_, outranked := slices.BinarySearch(c.OutrankedArchives, archive)
		if c.Asked += one(asked[archive] || !missing[archive] && !outranked); !missing[archive] {
			r.covered = append(r.covered, coverage.Missing{Archive: archive, Reason: coverage.TimedOut})
		}
	}
	c.Members, c.Eligible, c.Outranked = max(c.Members, count.Members), len(eligible), len(c.OutrankedArchives)
	c.Answered, c.Ratio = len(r.covered)-c.Outranked, ratio(len(r.covered), c.Eligible)
	c.RosterInDoubt, c.UnconfirmedSince = c.RosterInDoubt || count.RosterInDoubt, cmp.Or(c.UnconfirmedSince, count.UnconfirmedSince)
	if count.AsOf.Before(c.AsOf) {
		c.AsOf = count.AsOf
	}
	if len(c.Missing) > 0 || c.RosterInDoubt {
		c.Status = coverage.Partial
	}
	return missing
}

// takeBack lowers the counts of the members that were ruled out by n, those first that an area bears on most.
func takeBack(r *coverage.RuledOut, n int) {
	if r == nil {
		return
	}
	for _, count := range []*int{&r.Area, &r.Time, &r.Words, &r.Tags, &r.Pledge, &r.Properties, &r.Empty, &r.Collections} {
		taken := min(*count, n)
		*count, n = *count-taken, n-taken
	}
}
