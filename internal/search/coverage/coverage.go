// Package coverage defines how an answer accounts for every member of the roster. A planner fills it in, and clients read it.
package coverage

import (
	"time"

	"tidewater/internal/model/query"
)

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

// Report says how much of the roster an answer covers.
type Report struct {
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
	// UnconfirmedSince: the node has answered for its own archive without its witnesses. Since then a copy of it may have taken writes, though no delete.
	UnconfirmedSince time.Time `json:"unconfirmed_since,omitzero"`

	// The rest is filled only for a search with explain.
	EligibleArchives  []string          `json:"eligible_archives,omitzero"`
	OutrankedArchives []string          `json:"outranked_archives,omitzero"`
	RuledOut          *RuledOut         `json:"ruled_out,omitzero"`
	Probes            int               `json:"probes,omitzero"`
	Verdicts          map[string]string `json:"verdicts,omitzero"`
	Requests          []Request         `json:"requests,omitzero"`
}

// Request is one that a search sent to one machine.
type Request struct {
	Archive string `json:"archive"`
	Mirror  bool   `json:"mirror,omitzero"`
	// For is ask, piece, probe or stats.
	For string `json:"for"`
	// SentMS counts from the start of the search. WaitedMS counts from then to the reply, or else to the end of the search.
	SentMS   float64 `json:"sent_ms"`
	WaitedMS float64 `json:"waited_ms"`
	// RoundTripMS is the link's own, without the machine's work.
	RoundTripMS float64 `json:"round_trip_ms"`
	Relayed     bool    `json:"relayed,omitzero"`
	Replied     bool    `json:"replied"`
	Failure     Reason  `json:"failure,omitzero"`
	// Said is why the machine is recovering, in its own words.
	Said string `json:"said,omitzero"`
}

// NoneAsked returns the report of a search that was refused before it was planned. Nobody was
// ruled out, so all the members that it covers are eligible, and missing for one reason.
func NoneAsked(members []string, searched query.Archives, why Reason, explain bool) Report {
	archives := searched.Of(members)
	r := Report{Status: Refused, Members: len(members), Eligible: len(archives), Missing: make([]Missing, len(archives)), AsOf: time.Now().UTC()}
	for i, archive := range archives {
		r.Missing[i] = Missing{Archive: archive, Reason: why}
	}
	if len(archives) == 0 {
		r.Ratio = 1
	}
	if explain {
		r.EligibleArchives = archives
	}
	return r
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
	Unchanged   int `json:"unchanged,omitzero"` // only in a request for changes
	Pledge      int `json:"pledge"`
}
