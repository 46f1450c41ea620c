package api

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
	"time"

	"tidewater/internal/search/coverage"
)

func TestCoverageIsWhatMarshalGives(t *testing.T) {
	if fields := reflect.TypeFor[coverage.Report]().NumField(); fields != 15 {
		t.Fatalf("Coverage has %d fields: teach appendCoverage and this test the new one", fields)
	}
	asOf := time.UnixMicro(1_800_000_000_123_400).UTC()
	for _, c := range []coverage.Report{
		{Status: coverage.Complete, Ratio: 1, Members: 9, Missing: []coverage.Missing{}, AsOf: asOf},
		{Status: coverage.Partial, Ratio: 1.0 / 3, Members: 9, Eligible: 3, Asked: 2, Answered: 1, Outranked: 4, RosterInDoubt: true, Missing: []coverage.Missing{
			{Archive: `a "stranger"`, Reason: coverage.Unreachable}, {Archive: "a0001", Reason: coverage.TimedOut, Stale: true},
		}},
		{EligibleArchives: []string{}, OutrankedArchives: []string{"a"}, RuledOut: &coverage.RuledOut{Area: 2}, Probes: 1},
		{Verdicts: map[string]string{"a0001": "asked"}},
	} {
		want, err := json.Marshal(c)
		if got := appendCoverage(nil, &c); err != nil || string(got) != string(want) {
			t.Errorf("got %s, want %s, %v", got, want, err)
		}
	}
}

func BenchmarkCoverage(b *testing.B) {
	for _, missing := range []int{0, 20, 1000} {
		c := coverage.Report{Status: coverage.Refused, Members: 1000, Eligible: missing, AsOf: time.Now().UTC()}
		for i := range missing {
			c.Missing = append(c.Missing, coverage.Missing{Archive: fmt.Sprintf("a%04d", i), Reason: coverage.OverBudget})
		}
		var page []byte
		b.Run(fmt.Sprint("by hand/", missing), func(b *testing.B) {
			for b.Loop() {
				page = appendCoverage(page[:0], &c)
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
