package planner

import (
	"slices"
	"time"

	"tidewater/internal/model/query"
)

// Result is the outcome of a search. A refused one has coverage and no hits.
type Result struct {
	Hits     []Hit
	More     bool   // there are matches after the last hit, or an outranked archive may have some
	Count    int64  // matches at the nodes that answered, if they were counted
	Counts   Counts // of an aggregation
	Weights  query.Weights
	Coverage Coverage
	Refusal  string // why the search was refused, if it was

	// For Withheld: how the covered archives would be listed if none had answered, and whether no answer at all will do.
	covered      []Missing
	takesNothing bool
}

// Withheld is what to send in place of a page whose records have expired.
// As for a planner that wakes late, every answer then counts as too late.
func (r *Result) Withheld() *Result {
	c := r.Coverage
	c.Status, c.Answered, c.Outranked, c.Ratio = Partial, 0, 0, 0
	c.Missing, c.OutrankedArchives = slices.Concat(c.Missing, r.covered), nil
	if r.takesNothing {
		return &Result{Coverage: c}
	}
	c.Status = Refused
	return &Result{Coverage: c, Refusal: "the page was not ready in time; try again, lower limit or raise deadline_ms"}
}

// Hit is one record of the page, with its stored body.
type Hit struct {
	query.Position
	Body []byte
}

// Status says how far an answer can be relied on.
type Status string

// The statuses.
const (
	Complete Status = "complete" // every eligible archive answered or is outranked
	Partial  Status = "partial"  // exact over the archives that are not missing
	Refused  Status = "refused"
)

// Reason says why an eligible archive is missing.
type Reason string

// The reasons.
const (
	OverBudget  Reason = "budget"
	TimedOut    Reason = "timeout"
	Unreachable Reason = "unreachable"
	Busy        Reason = "busy"
	Recovering  Reason = "recovering"
	Unsupported Reason = "unsupported" // its release cannot answer this search
	Failed      Reason = "error"
)

// Coverage reports how much of the roster an answer covers.
type Coverage struct {
	Status   Status  `json:"status"`
	Ratio    float64 `json:"ratio"`
	Members  int     `json:"members"`
	Eligible int     `json:"eligible"`
	Asked    int     `json:"asked"`
	Answered int     `json:"answered"`
	// Outranked counts the eligible archives that did not answer, and provably have nothing for this page.
	Outranked int       `json:"outranked"`
	Missing   []Missing `json:"missing"`
	// AsOf: no write acknowledged before this moment is hidden by an elimination or by outranking.
	AsOf time.Time `json:"as_of"`
	// RosterInDoubt: too few members confirmed that nobody has joined unseen.
	RosterInDoubt bool `json:"roster_in_doubt,omitzero"`

	// The rest is filled only under Request.Explain.
	EligibleArchives  []string          `json:"eligible_archives,omitzero"`
	OutrankedArchives []string          `json:"outranked_archives,omitzero"`
	RuledOut          *RuledOut         `json:"ruled_out,omitzero"`
	Probes            int               `json:"probes,omitzero"`
	Verdicts          map[string]string `json:"verdicts,omitzero"`
}

// Missing is an eligible archive that neither answered nor is outranked.
type Missing struct {
	Archive string `json:"archive"`
	Reason  Reason `json:"reason"`
	// Stale marks an archive that is eligible only because its manifest is out of date.
	Stale bool `json:"stale,omitzero"`
}

// RuledOut counts the members that are not eligible, by the first proof found.
type RuledOut struct {
	Collections int `json:"collections"`
	Empty       int `json:"empty"`
	Area        int `json:"area"`
	Time        int `json:"time"`
	Properties  int `json:"properties"`
	Tags        int `json:"tags"`
	Words       int `json:"words"`
	Pledge      int `json:"pledge"`
}
