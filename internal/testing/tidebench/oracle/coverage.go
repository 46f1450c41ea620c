package oracle

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// The statuses of a Coverage.
const (
	Complete = "complete"
	Partial  = "partial"
	Refused  = "refused"
)

// Coverage is the report that comes with every answer.
type Coverage struct {
	Status                             string
	Ratio                              float64
	Members, Eligible, Asked, Answered int
	Outranked                          int
	Missing                            []Missing
	EligibleArchives                   []string `json:"eligible_archives"` // only with explain
}

// Missing is an eligible archive that neither answered nor is outranked.
type Missing struct{ Archive, Reason string }

// Lease is how long before a search its as_of may lie, in microseconds.
const Lease = 30_000_000

var reasons = []string{"budget", "timeout", "unreachable", "busy", "recovering", "unsupported", "error"}

func archivesOf(items []Item) int {
	archives := map[string]bool{}
	for _, item := range items {
		archives[item.Archive] = true
	}
	return len(archives)
}

// checkCoverage checks that the report agrees with itself and with the page.
func checkCoverage(s *Search) error {
	c, ratio := &s.Coverage, 1.0
	if c.Eligible > 0 {
		ratio = float64(c.Answered+c.Outranked) / float64(c.Eligible)
	}
	switch {
	case c.Status != Complete && c.Status != Partial && c.Status != Refused:
		return fmt.Errorf("the status is %q", c.Status)
	case c.Members != len(s.missing) || !slices.IsSorted([]int{0, c.Answered, c.Asked, c.Eligible, c.Members}):
		return fmt.Errorf("answered %d, asked %d, eligible %d and members %d cannot be", c.Answered, c.Asked, c.Eligible, c.Members)
	case c.Outranked < 0 || c.Outranked > 0 && s.Query.Count:
		return fmt.Errorf("%d archives cannot be outranked in this search", c.Outranked)
	case len(c.Missing) != c.Eligible-c.Answered-c.Outranked || len(c.Missing) != count(s.missing):
		return fmt.Errorf("%d of %d answered and %d are outranked, but missing are %v", c.Answered, c.Eligible, c.Outranked, c.Missing)
	case slices.ContainsFunc(c.Missing, func(m Missing) bool { return !slices.Contains(reasons, m.Reason) }):
		return fmt.Errorf("an unknown reason is among %v", c.Missing)
	case math.Abs(c.Ratio-ratio) > 0.005:
		return fmt.Errorf("the ratio is %g, but %d of %d answered and %d are outranked", c.Ratio, c.Answered, c.Eligible, c.Outranked)
	case c.Status == Complete && len(c.Missing) > 0:
		return fmt.Errorf("the answer is called complete without %v", c.Missing)
	case c.Status == Refused && len(s.Items) > 0:
		return errors.New("a refusal has records")
	case c.Status != Refused && c.Outranked > 0 && (len(s.Items) < s.Query.PageSize() || s.Last):
		return fmt.Errorf("%d archives are outranked without a full page and a next link", c.Outranked)
	case archivesOf(s.Items) > c.Answered:
		return fmt.Errorf("the page is from %d archives, but %d answered", archivesOf(s.Items), c.Answered)
	case c.Status != Refused && (s.AsOf < s.Began-Lease || s.AsOf > s.Ended):
		return fmt.Errorf("as_of is %d µs from the start of the search", s.AsOf-s.Began)
	}
	return nil
}
