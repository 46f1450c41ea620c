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
	Missing                            []Missing
}

// Missing is an eligible archive that did not answer.
type Missing struct{ Archive, Reason string }

// Lease is how long before a search its as_of may lie, in microseconds.
const Lease = 30_000_000

var reasons = []string{"budget", "timeout", "unreachable", "busy", "recovering", "error"}

// checkCoverage checks that the report agrees with itself.
func checkCoverage(s *Search) error {
	c, ratio := &s.Coverage, 1.0
	if c.Eligible > 0 {
		ratio = float64(c.Answered) / float64(c.Eligible)
	}
	switch {
	case c.Status != Complete && c.Status != Partial && c.Status != Refused:
		return fmt.Errorf("the status is %q", c.Status)
	case c.Members != len(s.missing) || !slices.IsSorted([]int{0, c.Answered, c.Asked, c.Eligible, c.Members}):
		return fmt.Errorf("answered %d, asked %d, eligible %d and members %d cannot be", c.Answered, c.Asked, c.Eligible, c.Members)
	case len(c.Missing) != c.Eligible-c.Answered || len(c.Missing) != count(s.missing):
		return fmt.Errorf("%d of %d answered, but missing are %v", c.Answered, c.Eligible, c.Missing)
	case slices.ContainsFunc(c.Missing, func(m Missing) bool { return !slices.Contains(reasons, m.Reason) }):
		return fmt.Errorf("an unknown reason is among %v", c.Missing)
	case math.Abs(c.Ratio-ratio) > 0.005:
		return fmt.Errorf("the ratio is %g, but %d of %d answered", c.Ratio, c.Answered, c.Eligible)
	case c.Status == Complete && len(c.Missing) > 0:
		return fmt.Errorf("the answer is called complete without %v", c.Missing)
	case c.Status == Refused && len(s.Items) > 0:
		return errors.New("a refusal has records")
	case c.Status != Refused && (s.AsOf < s.Began-Lease || s.AsOf > s.Ended):
		return fmt.Errorf("as_of is %d µs from the start of the search", s.AsOf-s.Began)
	}
	return nil
}
