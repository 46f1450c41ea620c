package coverage

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
	"time"
)

func TestCoverageIsWhatMarshalGives(t *testing.T) {
	if reflect.TypeFor[Report]().NumField() != 17 || reflect.TypeFor[Missing]().NumField() != 3 {
		t.Fatal("teach AppendJSON and this test the new field")
	}
	asOf := time.UnixMicro(1_800_000_000_123_400).UTC()
	for _, c := range []Report{
		{Status: Complete, Ratio: 1, Members: 9, Missing: []Missing{}, AsOf: asOf},
		{Status: Partial, Ratio: 1.0 / 3, Members: 9, Eligible: 3, Asked: 2, Answered: 1, Outranked: 4, RosterInDoubt: true, UnconfirmedSince: asOf, Missing: []Missing{
			{Archive: `a "stranger"`, Reason: Unreachable}, {Archive: "a0001", Reason: TimedOut, Stale: true},
		}},
		{EligibleArchives: []string{}, OutrankedArchives: []string{"a"}, RuledOut: &RuledOut{Area: 2}, Probes: 1},
		{Requests: []Request{{Archive: "a", For: "ask", WaitedMS: 1.5}}},
		{Verdicts: map[string]string{"missing": "asked"}, Missing: []Missing{{Archive: "a", Reason: Busy}}},
	} {
		listed := c
		listed.Missing = append([]Missing{}, c.Missing...)
		want, err := json.Marshal(listed)
		if got := c.AppendJSON(nil); err != nil || string(got) != string(want) {
			t.Errorf("got %s, want %s, %v", got, want, err)
		}
	}
}

func BenchmarkCoverage(b *testing.B) {
	for _, missing := range []int{0, 20, 1000} {
		c := Report{Status: Refused, Members: 1000, Eligible: missing, AsOf: time.Now().UTC()}
		for i := range missing {
			c.Missing = append(c.Missing, Missing{Archive: fmt.Sprintf("a%04d", i), Reason: OverBudget})
		}
		var page []byte
		b.Run(fmt.Sprint("AppendJSON/", missing), func(b *testing.B) {
			for b.Loop() {
				page = c.AppendJSON(page[:0])
			}
		})
		b.Run(fmt.Sprint("Marshal/", missing), func(b *testing.B) {
			for b.Loop() {
				encoded, _ := json.Marshal(&c)
				page = append(page[:0], encoded...)
			}
		})
	}
}
