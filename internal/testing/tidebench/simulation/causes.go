package simulation

import (
	"fmt"
	"time"

	"tidewater/internal/search/coverage"
	"tidewater/internal/testing/links"
	"tidewater/internal/transport/ask"
)

// causes counts the searches that were not good, by the state of their planner or else by their first missing archive.
func (a *Alliance) causes(searches []*search) map[string]int {
	numbers, counts := map[string]int{}, map[string]int{}
	for number, archive := range a.corpus.Names() {
		numbers[archive] = number
	}
	for _, s := range searches {
		c, health := &s.result.Coverage, a.world.Machines[s.planner].Health
		switch {
		case s.good():
		case !s.within(ask.DefaultDeadline + ask.Hold):
			counts["over 100 ms late: the planner is "+a.describe(s.planner)]++
		case len(c.Requests) == 0 && s.result.Refusal != "":
			counts["refused at its start: the planner is "+a.describe(s.planner)]++
		case !s.within(ask.DefaultDeadline) || len(c.Missing) == 0 || health == links.Slow || health == links.Stalling:
			counts["the planner is "+a.describe(s.planner)]++
		default:
			counts[fmt.Sprintf("%s: the archive's node is %s, and the planner is %s", c.Missing[0].Reason, a.describe(numbers[c.Missing[0].Archive]), a.describe(s.planner))]++
		}
	}
	return counts
}

// describe names the worst thing about a machine.
func (a *Alliance) describe(number int) string {
	switch m := &a.world.Machines[number]; {
	case a.machines[number].ended:
		return "down"
	case m.Health == links.Slow:
		return "slow"
	case m.Health == links.Stalling:
		return "stalling"
	case m.Stolen > 1./3:
		return "starved"
	default:
		return "of class " + m.Class.String()
	}
}

// Trace is one timed search, with what explains its outcome.
type Trace struct {
	Kind     string  `json:"kind"`
	Count    bool    `json:"count"`
	Good     bool    `json:"good"`
	SentS    float64 `json:"sent_s"`
	TookMS   int64   `json:"took_ms"`
	Planner  string  `json:"planner"`
	Refusal  string  `json:"refusal,omitzero"`
	Eligible int     `json:"eligible"`
	// Uplink is the bytes a second that the planner had found its line to carry, or zero.
	Uplink uint32 `json:"uplink"`

	Missing  []coverage.Missing `json:"missing"`
	Requests []coverage.Request `json:"requests"`
	// Machines describes the node and the mirror of each archive that is named above.
	Machines map[string][]string `json:"machines"`
}

// Traces yields the timed searches.
func (r *Result) Traces(yield func(Trace) bool) {
	a := r.alliance
	names, machines := a.corpus.Names(), map[string][]string{}
	for number, archive := range names {
		if machines[archive] = []string{a.describe(number)}; a.machines[a.world.Mirror(number)] != nil {
			machines[archive] = append(machines[archive], a.describe(a.world.Mirror(number)))
		}
	}
	for _, s := range r.searches {
		c := &s.result.Coverage
		t := Trace{
			Kind: s.query.Kind, Count: s.query.Count, Good: s.good(), SentS: s.sent.Seconds(), TookMS: (s.ended - s.sent).Milliseconds(),
			Planner: names[s.planner], Refusal: s.result.Refusal, Eligible: c.Eligible, Uplink: s.line.Rate,
			Missing: c.Missing, Requests: c.Requests,
		}
		t.Machines = map[string][]string{t.Planner: machines[t.Planner]}
		for _, m := range c.Missing {
			t.Machines[m.Archive] = machines[m.Archive]
		}
		for _, q := range c.Requests {
			t.Machines[q.Archive] = machines[q.Archive]
		}
		if !yield(t) {
			return
		}
	}
}

func (s *search) within(limit time.Duration) bool { return s.ended != 0 && s.ended-s.sent <= limit }

func (s *search) good() bool {
	return s.within(ask.DefaultDeadline) && s.result.Coverage.Status == coverage.Complete
}
