package planner

import (
	"slices"

	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
)

// Result is the outcome of a search. A refused one has coverage and no hits.
type Result struct {
	Hits     []Hit
	More     bool     // there are matches after the last hit, or an outranked archive may have some
	Count    int64    // matches at the nodes that answered, if they were counted
	Counts   Counts   // of an aggregation
	Changes  *Changes `cbor:"-"` // of a request with Since, unless it is refused
	Weights  query.Weights
	Coverage coverage.Report
	Refusal  string // why the search was refused, if it was
	// Suggestions are those of a request with Typed.
	Suggestions Suggestions `cbor:"-"`
	// RosterEchoed says that half of the members have shown no later roster in their replies to this very search.
	RosterEchoed bool `cbor:"-"`
	// Release, unless it is nil, must be called once a client has the hits or will not get them. Any goroutine may call it.
	Release func() `cbor:"-"`

	// The rest is for Withheld. covered lists the archives that answered or were outranked, as entries for Missing.
	// takesNothing says that MinCoverage is zero, so that a result with no answers is not refused.
	covered      []coverage.Missing
	takesNothing bool
	// lackedRoom says that admission or a lack of memory has cut the search short.
	lackedRoom bool
}

// Withheld returns the result to send in place of r once it is too late to send r's records, which may have been
// deleted by then. It has no hits, and lists every eligible archive as missing.
func (r *Result) Withheld() *Result {
	c := r.Coverage
	c.Status, c.Answered, c.Outranked, c.Ratio = coverage.Partial, 0, 0, 0
	c.Missing, c.OutrankedArchives = slices.Concat(c.Missing, r.covered), nil
	if r.takesNothing {
		return &Result{Coverage: c}
	}
	c.Status = coverage.Refused
	return &Result{Coverage: c, Refusal: "the page was not ready in time; try again, lower limit or raise deadline_ms"}
}

// Hit is one record of the page, with its stored body.
type Hit struct {
	query.Position
	Body []byte
}
