package ratelimit

import (
	"testing"
	"time"
)

func TestMeanFollowsSustainedWaitsAndForgetsThem(t *testing.T) {
	const ms = time.Millisecond
	m, now := Mean{Memory: 250 * ms}, time.Hour
	m.Add(now, 400*ms)
	if got := m.At(now + 250*ms); got > 70*ms {
		t.Errorf("a moment after one long wait: %v", got)
	}
	for now += 250 * ms; now < time.Hour+2*time.Second; now += 5 * ms {
		m.Add(now, 100*ms)
	}
	if got := m.At(now); got < 90*ms || got > 100*ms {
		t.Errorf("after two seconds of 100 ms waits: %v", got)
	}
	if got := m.At(now + 2*time.Second); got > ms {
		t.Errorf("two quiet seconds later: %v", got)
	}
}
