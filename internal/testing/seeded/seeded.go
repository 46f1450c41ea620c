// Package seeded gives a stress test draws that can be repeated. Only tests use it.
package seeded

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"testing"
	"time"
)

var replay = flag.Uint64("replay", 0, "the seed that a stress test printed when it failed, or 0 for a fresh one")

// Dice is a random source for one goroutine. A stress test draws its limits, faults and workers' seeds from it.
// The order in which its goroutines run cannot be replayed, and sharing a source among them would hide races.
type Dice struct{ *rand.Rand }

// Roll returns dice for one round of a test, and has the test print their seed if it fails in that round.
// Call the returned function when the round ends.
func Roll(t *testing.T) (d Dice, end func()) {
	seed := cmp.Or(*replay, rand.Uint64())
	return Dice{rand.New(rand.NewPCG(seed, 0))}, func() {
		if t.Failed() {
			t.Logf("to repeat this round's draws: go test -run '^%s$' -replay %d", t.Name(), seed)
		}
	}
}

// Under returns a time that is shorter than limit.
func (d Dice) Under(limit time.Duration) time.Duration { return time.Duration(d.Int64N(int64(limit))) }

// Fork returns a source for another goroutine.
func (d Dice) Fork() *rand.Rand { return rand.New(rand.NewPCG(d.Uint64(), 0)) }
