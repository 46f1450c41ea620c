package main

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"
)

const walkSteps = 150

// tally counts the walks of a sample, and those that came to something of interest.
type tally struct {
	walks    int
	tookOver int // an entry was shown after epoch 1
	changed  int // a change was shown
	caughtUp int // a witness went back, and caught up
	readLate int // a read was answered after epoch 1 had ended
}

// sample takes seeded random walks, until one breaks a promise or the time is up.
func (c *config) sample(limit time.Duration) (r result, sum tally) {
	var mu sync.Mutex
	var workers sync.WaitGroup
	began, starts := time.Now(), c.starts()
	for worker := range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			rng := rand.New(rand.NewPCG(uint64(worker), 1))
			for stop := false; !stop; {
				start := starts[rng.IntN(len(starts))]
				last, steps, broke := c.walk(rng, start)
				mu.Lock()
				r.states += len(steps)
				sum.add(c, &last, steps)
				if broke != 0 && (r.broke == 0 || len(steps) < len(r.trace)) {
					r.broke, r.trace = broke, []string{c.describeStart(&start)}
					for _, how := range steps {
						r.trace = append(r.trace, how.String())
					}
				}
				stop = r.broke != 0 || time.Since(began) > limit
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return r, sum
}

func (t *tally) add(c *config, last *state, steps []step) {
	count := func(n *int, happened bool) {
		if happened {
			*n++
		}
	}
	won := slices.IndexFunc(steps, func(how step) bool { return how.action == wins })
	t.walks++
	count(&t.tookOver, slices.ContainsFunc(last.reigns[2:], func(r reign) bool { return r.shown > 0 }))
	count(&t.changed, c.named(last, last.seen) != 1)
	count(&t.caughtUp, slices.ContainsFunc(steps, func(how step) bool { return how.action == merges || how.action == confirms }))
	count(&t.readLate, won >= 0 && slices.ContainsFunc(steps[won:], func(how step) bool { return how.action == answers }))
}

// walk draws its own weight for each action and each folder, so that some walks are calm, some wild, and some leave folders out.
// It judges every step that it could take, and takes one that breaks a promise if there is any.
func (c *config) walk(rng *rand.Rand, s state) (last state, steps []step, broke promise) {
	weights := map[action]float64{}
	var pace [firstWitness + maxWitnesses]float64
	var next state
	var picked step
	var total float64
	m := stepper{config: c, visit: func(t *state, how step, b promise) {
		weight, drawn := weights[how.action]
		if !drawn {
			if weight = float64(int(1) << rng.IntN(6)); how.action == restarts || how.action == losesDisk || how.action == claims {
				weight /= 64
			}
			weights[how.action] = weight
		}
		if how.v != 0 {
			weight *= pace[how.v]
		}
		if total += weight; broke == 0 {
			if broke = c.judge(t, b); broke != 0 || rng.Float64()*total < weight {
				next, picked = *t, how
			}
		}
	}}
	for len(steps) < walkSteps && broke == 0 {
		if len(steps) == 0 || rng.IntN(12) == 0 {
			for v := range pace {
				pace[v] = []float64{1, 1, 0.002}[rng.IntN(3)]
			}
		}
		total = 0
		if m.successors(&s); total == 0 {
			break
		}
		s, steps = next, append(steps, picked)
	}
	return s, steps, broke
}
