package coverage

import (
	"maps"
	"testing"
	"time"
)

func TestATallyBlamesOnlyMembersThatFailedWithinADay(t *testing.T) {
	var tally Tally
	add := func(at time.Duration, asked int, missing ...Missing) {
		tally.Add(at, &Report{Asked: asked, Missing: missing}, func(archive string) bool { return archive != "stranger" })
	}
	check := func(at time.Duration, wantSearches uint64, want map[string]uint64) {
		t.Helper()
		if searches, missing := tally.Day(at); searches != wantSearches || !maps.Equal(missing, want) {
			t.Errorf("at %v: %d searches lacked %v, want %d and %v", at, searches, missing, wantSearches, want)
		}
	}
	add(0, 0, Missing{Archive: "boat", Reason: Unreachable}, Missing{Archive: "stranger", Reason: Unreachable})
	add(time.Minute, 3)
	add(5*time.Hour, 2, Missing{Archive: "boat", Reason: TimedOut}, Missing{Archive: "lab", Reason: Busy}, Missing{Archive: "port", Reason: OverBudget})
	add(5*time.Hour, 0, Missing{Archive: "lab", Reason: Busy}, Missing{Archive: "port", Reason: Busy})
	check(24*time.Hour, 4, map[string]uint64{"boat": 2, "lab": 1})
	check(25*time.Hour, 2, map[string]uint64{"boat": 1, "lab": 1})
	add(30*time.Hour, 1)
	check(30*time.Hour, 1, map[string]uint64{})
}
