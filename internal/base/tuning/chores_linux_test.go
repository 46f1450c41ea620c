package tuning

import (
	"testing"
	"time"
)

func TestChoresAreDoneInOrderThoughNothingElseWakesTheNode(t *testing.T) {
	c, done := newChores(), make(chan int, 3)
	c.add(time.Hour, func() { done <- 0 })
	for round := range 3 {
		c.add(time.Second/2, func() { done <- 2 })
		c.add(0, func() { done <- 1 })
		if first, second := <-done, <-done; first != 1 || second != 2 {
			t.Fatalf("round %d did chores %d and %d", round, first, second)
		}
	}
}

func TestANodeThatIsAwakeDoesTheChoresThatAreAboutDue(t *testing.T) {
	var alarm time.Duration
	c, done := &chores{began: time.Now(), setAlarm: func(d time.Duration) { alarm = d }}, 0
	for _, d := range []time.Duration{time.Hour, choreEarly, 0} {
		c.add(d, func() { done++ })
	}
	if c.run(); done != 2 || alarm < time.Hour/2 {
		t.Errorf("%d chores were done, and the alarm rings in %v", done, alarm)
	}
}
