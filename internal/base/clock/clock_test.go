package clock

import (
	"testing"
	"time"
)

func TestTheMonotonicClockCountsASuspension(t *testing.T) {
	awake, suspended := Instant{Wall: 1e15}, time.Hour
	clock := countingSleep(func() Instant { return awake }, func() time.Duration { return suspended })
	var passed time.Duration
	for _, step := range []struct{ ran, slept, set time.Duration }{
		{ran: time.Second}, {slept: time.Minute}, {ran: time.Second}, {set: time.Hour}, {slept: time.Minute, set: -time.Hour}, {set: -time.Minute},
	} {
		awake = awake.Add(step.ran)
		awake.Wall += (step.slept + step.set).Microseconds()
		suspended, passed = suspended+step.slept, passed+step.ran+step.slept
		if got := clock().Mono; got != passed {
			t.Fatalf("after %+v it reads %v, and %v have passed", step, got, passed)
		}
	}
}
