package lockstep

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
)

// gossip has machines pass tokens around at few distinct times, so that many events tie. It returns a digest of each one's history.
func gossip(t *testing.T, cores int, step time.Duration) []uint64 {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	const machines, least = 40, 3 * time.Millisecond
	e, digests := New(machines, least), make([]uint64, machines)
	var token func(number uint64, at int, due time.Duration) Func
	token = func(number uint64, at int, due time.Duration) Func {
		return func() {
			timeline := &e.Timelines[at]
			if timeline.Now() != due {
				t.Errorf("an event for %v came at %v", due, timeline.Now())
			}
			digests[at] = digests[at]*31 + number
			r := rand.New(rand.NewPCG(digests[at], 0))
			if to, due := r.IntN(machines), due+time.Duration(r.IntN(3))*time.Millisecond; to%4 == 0 {
				timeline.At(due, token(number, at, due))
			} else {
				timeline.Send(to, due+least, token(number, to, due+least))
			}
		}
	}
	for i := range 400 {
		e.Timelines[i%machines].At(0, token(uint64(i), i%machines, 0))
	}
	for e.Now() < time.Second {
		e.Advance(step)
	}
	return digests
}

func TestARunIsTheSameOnAnyCoresAndInAnySteps(t *testing.T) {
	if one := gossip(t, 1, time.Second); slices.Contains(one, 0) || !slices.Equal(one, gossip(t, 8, time.Second)) || !slices.Equal(one, gossip(t, 3, 4*time.Millisecond)) {
		t.Error("the histories differ")
	}
}
