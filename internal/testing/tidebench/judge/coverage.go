package judge

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tidewater/internal/testing/tidebench/history"
)

var reasons = []string{"budget", "timeout", "unreachable", "busy", "recovering", "unsupported", "error"}

// part is what a reply reveals of one archive's part in a search.
type part uint8

const (
	untold   part = iota // answered, outranked or ruled out
	ruledOut             // known only with explain
	answered
	outranked // known only with explain; or perhaps answered, if the reply does not name the outranked
	missing
	stranger // perhaps not a member
)

// readCoverage checks that the coverage agrees with itself, the request and the page, and returns each archive's part.
func readCoverage(s *history.Search, archives []string) ([]part, error) {
	c, o := s.Coverage, s.Options
	if c == nil {
		return nil, fmt.Errorf("a reply has no coverage: %d %s", s.Status, s.Problem)
	}
	ratio := 1.0
	if c.Eligible > 0 {
		ratio = float64(c.Answered+c.Outranked) / float64(c.Eligible)
	}
	switch {
	case s.Status != map[string]int{"complete": 200, "partial": 200, "refused": 503}[c.Status]:
		return nil, fmt.Errorf("the status is %q in a %d", c.Status, s.Status)
	case !slices.IsSorted([]int{0, c.Answered, c.Asked, c.Eligible, c.Members, len(archives)}),
		c.Outranked < 0, len(c.Missing) != c.Eligible-c.Answered-c.Outranked, math.Abs(c.Ratio-ratio) > 0.005,
		o.Explain && len(c.EligibleArchives) != c.Eligible,
		c.OutrankedArchives != nil && len(c.OutrankedArchives) != c.Outranked:
		return nil, fmt.Errorf("the figures disagree: %+v", *c)
	case o.MaxFanout > 0 && c.Asked > o.MaxFanout:
		return nil, fmt.Errorf("%d were asked, with max_fanout %d", c.Asked, o.MaxFanout)
	case c.Status == "complete" && len(c.Missing) > 0, c.Status == "partial" && (ratio < o.MinCoverage || o.MinCoverage == 1):
		return nil, fmt.Errorf("%s with %d of %d, and min_coverage %g", c.Status, c.Answered, c.Eligible, o.MinCoverage)
	case c.Status == "complete" && c.InDoubt, c.Status == "partial" && len(c.Missing) == 0 && !c.InDoubt:
		return nil, fmt.Errorf("%s with %d of %d; roster in doubt: %t", c.Status, c.Answered, c.Eligible, c.InDoubt)
	case !c.UnconfirmedSince.IsZero() && (c.Status == "complete" || s.Query.Archives != nil && !slices.Contains(s.Query.Archives, s.Node)):
		return nil, fmt.Errorf("an unconfirmed answer is %s, or is not of its own node's archive", c.Status)
	case c.Status == "refused" && (s.Items != nil || s.Next):
		return nil, errors.New("a refusal has records")
	case c.Outranked > 0 && (o.Count || o.Order == history.Relevance):
		return nil, fmt.Errorf("%d are outranked in a search that needs every archive", c.Outranked)
	case c.Outranked > 0 && s.OK() && (len(s.Items) < o.Limit || !s.Next):
		return nil, fmt.Errorf("%d are outranked without a full page and a next link", c.Outranked)
	}
	return readParts(s, archives)
}

func readParts(s *history.Search, archives []string) ([]part, error) {
	c, parts, eligible := s.Coverage, make([]part, len(archives)), answered
	if c.Outranked > 0 && c.OutrankedArchives == nil {
		eligible = outranked
	}
	if s.Options.Explain {
		for a, archive := range archives {
			if parts[a] = ruledOut; slices.Contains(c.EligibleArchives, archive) {
				parts[a] = eligible
			}
		}
	}
	for _, m := range c.Missing {
		a := slices.Index(archives, m.Archive)
		if a < 0 || parts[a] == ruledOut || parts[a] == missing || !slices.Contains(reasons, m.Reason) {
			return nil, fmt.Errorf("%v cannot be missing in %+v", m, *c)
		}
		parts[a] = missing
	}
	for _, archive := range c.OutrankedArchives {
		a := slices.Index(archives, archive)
		if a < 0 || parts[a] != answered && parts[a] != untold {
			return nil, fmt.Errorf("%s cannot be outranked in %+v", archive, *c)
		}
		parts[a] = outranked
	}
	for _, item := range s.Items {
		a := item.Archive
		if a < 0 || a >= len(parts) || parts[a] == ruledOut || parts[a] == missing || slices.Contains(c.OutrankedArchives, archives[a]) {
			return nil, fmt.Errorf("%s is from an archive that did not answer", item.ID)
		}
		parts[a] = answered
	}
	return parts, nil
}
