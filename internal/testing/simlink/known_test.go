package simlink

import (
	"testing"
	"time"

	"tidewater/internal/testing/links"
)

// This is expected to fail, as docs/known-issues.md says.
func TestKnownRoundTripThatIsTooLongForALink(t *testing.T) {
	for trip, wantLink := range map[time.Duration]bool{500 * time.Millisecond: true, 5 * time.Second: false} {
		w := newWorld(t, "near", 1, links.Open, links.Open)
		w.lines.Machines[1].Access = trip
		w.startRest()
		linked := false
		for ; w.now < 2*time.Minute && !linked; w.run(100 * time.Millisecond) {
			linked = w.everyPair(isUp)
		}
		if linked != wantLink {
			t.Fatalf("linked is %v at a round trip of %v, and docs/known-issues.md should say so", linked, trip)
		}
	}
	t.Log("fails as expected: members that are 5 s apart get no link")
}
