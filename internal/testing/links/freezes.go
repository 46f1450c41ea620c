package links

import (
	"math/rand/v2"
	"time"
)

// Health says how a machine's process is held up. Its kernel goes on meanwhile, and so takes and acknowledges packets.
type Health uint8

// The states of health.
const (
	Sound    Health = iota
	Slow            // runs for 20 ms, and then stands still for 80 on average
	Stalling        // stands still for one second in ten
	Noisy           // stands still for its Stolen share, in halts that average 5 ms more than that share of 100
)

// MarshalText gives its name.
func (h Health) MarshalText() ([]byte, error) {
	return []byte([...]string{"sound", "slow", "stalling", "noisy"}[h]), nil
}

// Freezes is the times at which one machine's process stands still.
type Freezes struct {
	world       *World
	health      Health
	stolen      float64
	rand        *rand.Rand
	from, until time.Duration
}

// Freezes returns those of a machine.
func (w *World) Freezes(machine int) *Freezes {
	f := &Freezes{world: w, health: w.Machines[machine].Health, stolen: w.Machines[machine].Stolen, rand: w.rand(machine, forFreezes)}
	f.until = -time.Duration(f.rand.Int64N(int64(9 * time.Second)))
	return f
}

// Next returns the first freeze that ends after now, or Never twice. It must not be given an earlier time than before.
func (f *Freezes) Next(now time.Duration) (from, until time.Duration) {
	begins := f.world.From
	if f.health == Sound || begins == Never {
		return Never, Never
	}
	for f.until <= max(now-begins, 0) {
		switch halt := float64(5*ms) + f.stolen*float64(100*ms); f.health {
		case Noisy:
			f.from = f.until + time.Duration(f.rand.ExpFloat64()*halt*(1/max(f.stolen, 1e-6)-1))
			f.until = f.from + time.Duration(f.rand.ExpFloat64()*halt)
		case Slow:
			f.from = f.until + 20*ms
			f.until = f.from + time.Duration(f.rand.ExpFloat64()*float64(80*ms))
		default:
			f.from = f.until + 9*time.Second
			f.until = f.from + time.Second
		}
	}
	return begins + max(f.from, 0), begins + f.until
}

// holds returns the times at which a machine's packets wait. A Noisy one carries them in a program that halts too.
func (w *World) holds(machine int) Freezes {
	if m := &w.Machines[machine]; m.Health == Noisy {
		return Freezes{world: w, health: Noisy, stolen: m.Stolen, rand: w.rand(machine, forHolds)}
	}
	return Freezes{world: w}
}

// after returns the first time, from now on, that is in no freeze.
func (f *Freezes) after(now time.Duration) time.Duration {
	if from, until := f.Next(now); from <= now {
		return until
	}
	return now
}
