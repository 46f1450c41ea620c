package judge

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"tidewater/internal/testing/tidebench/history"
)

// Check names one thing that is judged.
type Check string

// The checks.
const (
	Saved           Check = "saved"
	Deleted         Check = "deleted"
	DeletedInFlight Check = "deleted in flight"
	Lease           Check = "no false elimination, 30 s"
	AsOf            Check = "no false elimination, as_of"
	After           Check = "after"
	Writes          Check = "writes"
	Errors          Check = "errors"
	Membership      Check = "membership"
	TrueCoverage    Check = "true coverage"
	ExactPage       Check = "exact page"
	Paging          Check = "paging"
	Count           Check = "count"
	ReadsForward    Check = "reads go forward"
	ForwardOnly     Check = "forward only"
	OwnVersion      Check = "forward only, own"
	OnTime          Check = "on time"
	OldDisk         Check = "old disk"
	Linearizable    Check = "linearizable"
	TakeOver        Check = "take-over"
	Heals           Check = "heals"
	Hidden          Check = "hidden"
)

// Checks lists them in the order of a report.
var Checks = []Check{Saved, Deleted, DeletedInFlight, Lease, AsOf, After, TrueCoverage, ExactPage, Paging, Count,
	ReadsForward, ForwardOnly, OwnVersion, OnTime, OldDisk, Heals, Writes, Errors, Membership, Linearizable, TakeOver, Hidden}

// Tally is the outcome of one check.
type Tally struct {
	Judged, Violations int
	Excused            int      // replies that were late because a noted fault had stopped their node
	Examples           []string `json:",omitempty"` // the first few violations
}

// Report is the verdict on a history.
type Report struct {
	Seed        uint64
	Nodes       int
	Tallies     map[Check]*Tally
	Seen        map[string]int // what happened, to show how hard the run was
	Resumptions []Resumption   `json:",omitempty"`
}

// Violated returns the checks that failed.
func (r *Report) Violated() []Check { return r.where(func(t *Tally) bool { return t.Violations > 0 }) }

// Unknown returns the checks that had nothing to judge, but for TakeOver and Hidden, which only lost machines and hidden records call for.
func (r *Report) Unknown() []Check {
	return slices.DeleteFunc(r.where(func(t *Tally) bool { return t.Judged == 0 }), func(c Check) bool { return c == TakeOver || c == Hidden })
}

func (r *Report) where(holds func(*Tally) bool) []Check {
	return slices.DeleteFunc(slices.Clone(Checks), func(c Check) bool { return !holds(r.Tallies[c]) })
}

func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "seed %d, %d nodes\n", r.Seed, r.Nodes)
	for _, what := range slices.Sorted(maps.Keys(r.Seen)) {
		fmt.Fprintf(&b, "%9d %s\n", r.Seen[what], what)
	}
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\ncheck\tjudged\texcused\tviolations\tverdict")
	for _, c := range Checks {
		t, verdict := r.Tallies[c], "held"
		if t.Violations > 0 {
			verdict = "VIOLATED"
		} else if t.Judged == 0 {
			verdict = "unknown"
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\n", c, t.Judged, t.Excused, t.Violations, verdict)
	}
	table.Flush()
	if r.Resumptions != nil {
		fmt.Fprintln(table, "\nmachine\tfault\twrites after\tdeletes after\tlongest gap later\tsearches\tmissing in 2 s\tmissing later")
	}
	seconds := func(t history.Time) float64 { return float64(t) / float64(history.Second) }
	for _, x := range r.Resumptions {
		fmt.Fprintf(table, "%s\t%s\t%.1f s\t%.1f s\t%.1f s\t%d\t%d\t%d\n", x.Machine, x.Fault, seconds(x.Writes), seconds(x.Deletes), seconds(x.Gap), x.Searches, x.Early, x.Late)
	}
	table.Flush()
	for _, c := range Checks {
		for _, example := range r.Tallies[c].Examples {
			fmt.Fprintf(&b, "%s: %s\n", c, example)
		}
	}
	return strings.TrimSuffix(b.String(), "\n")
}
