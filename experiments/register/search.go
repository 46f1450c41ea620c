package main

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// result is what a search or a sample found.
type result struct {
	states   int
	complete bool // every reachable state was visited
	broke    promise
	trace    []string
}

// table is a set of fingerprints, each with that of its parent.
type table []struct{ key, parent atomic.Uint64 }

func (t table) add(key, parent uint64) bool {
	for i := key % uint64(len(t)); ; i = (i + 1) % uint64(len(t)) {
		if t[i].key.Load() == 0 && t[i].key.CompareAndSwap(0, key) {
			t[i].parent.Store(parent)
			return true
		}
		if t[i].key.Load() == key {
			return false
		}
	}
}

func (t table) parent(key uint64) uint64 {
	i := key % uint64(len(t))
	for t[i].key.Load() != key {
		i = (i + 1) % uint64(len(t))
	}
	return t[i].parent.Load()
}

// chunk is how many states a worker takes at a time.
const chunk = 512

// searcher is one breadth-first search.
type searcher struct {
	*config
	seen    table
	most    int
	end     time.Time
	count   atomic.Int64
	culprit atomic.Uint64 // the state before a step that breaks a promise
	cut     atomic.Bool
}

// check gives up beyond a number of states, or a time. No two starts share a state, so they are taken in turn to save
// memory, unless a shortest trace is wanted.
func (c *config) check(most int, limit time.Duration) (r result) {
	seen, end := make(table, most+most/4+chunk<<10), time.Now().Add(limit)
	starts, together := c.starts(), 1
	if c.want != 0 {
		together = len(starts)
	}
	for first := range slices.Chunk(starts, together) {
		if r.complete {
			clear(seen)
		}
		before := r.states
		r = (&searcher{config: c, seen: seen, most: most, end: end}).run(first)
		if r.states += before; !r.complete {
			break
		}
	}
	return r
}

func (b *searcher) run(first []state) (r result) {
	for i := range first {
		b.seen.add(b.fingerprint(&first[i]), 0)
	}
	b.count.Store(int64(len(first)))
	for level := [][]state{first}; len(level) > 0 && b.culprit.Load() == 0 && !b.cut.Load(); {
		level = b.expand(level)
	}
	r.states = int(b.count.Load())
	var path []uint64
	for key := b.culprit.Load(); key != 0; key = b.seen.parent(key) {
		path = append(path, key)
	}
	if slices.Reverse(path); len(path) > 0 {
		r.trace, r.broke = b.nameSteps(path)
	}
	r.complete = len(path) == 0 && !b.cut.Load()
	return r
}

// expand returns the new states that are one step from a level.
func (b *searcher) expand(level [][]state) [][]state {
	found := make([][][]state, runtime.GOMAXPROCS(0))
	var taken atomic.Int64
	var workers sync.WaitGroup
	for w := range found {
		workers.Go(func() {
			var from uint64
			var out [][]state
			m := stepper{config: b.config, visit: func(t *state, _ step, broke promise) {
				fresh := b.seen.add(b.fingerprint(t), from)
				if (fresh || broke != 0) && b.judge(t, broke) != 0 {
					b.culprit.Store(from)
				}
				if !fresh {
					return
				}
				if len(out) == 0 || len(out[len(out)-1]) == chunk {
					out = append(out, make([]state, 0, chunk))
				}
				out[len(out)-1] = append(out[len(out)-1], *t)
				b.count.Add(1)
			}}
			for i := int(taken.Add(1) - 1); i < len(level) && b.goesOn(); i = int(taken.Add(1) - 1) {
				for j := range level[i] {
					from = b.fingerprint(&level[i][j])
					m.successors(&level[i][j])
				}
				level[i] = nil
			}
			found[w] = out
		})
	}
	workers.Wait()
	return slices.Concat(found...)
}

func (b *searcher) goesOn() bool {
	if b.count.Load() > int64(b.most) || time.Now().After(b.end) {
		b.cut.Store(true)
	}
	return b.culprit.Load() == 0 && !b.cut.Load()
}

// nameSteps names the steps along a path of fingerprints, and the one after it that breaks a promise.
func (c *config) nameSteps(path []uint64) (trace []string, broke promise) {
	starts := c.starts()
	s := starts[slices.IndexFunc(starts, func(s state) bool { return c.fingerprint(&s) == path[0] })]
	trace = []string{c.describeStart(&s)}
	for i := 1; i <= len(path); i++ {
		from, found := s, false
		m := stepper{config: c, visit: func(t *state, how step, b promise) {
			if !found && (i < len(path) && c.fingerprint(t) == path[i] || i == len(path) && c.judge(t, b) != 0) {
				s, found, broke, trace = *t, true, c.judge(t, b), append(trace, how.String())
			}
		}}
		m.successors(&from)
	}
	return trace, broke
}

// describeStart is the first line of a trace.
func (c *config) describeStart(s *state) string {
	text := "A leads epoch 1"
	if s.original != clone {
		text += step{action: ", and C is a clone of V", v: int(s.original)}.String()
	}
	if c.witnesses > 0 {
		text += map[conduct]string{lying: ", and w1 lies", twinned: ", and w1 has a twin"}[s.folders[firstWitness].conduct]
	}
	if c.leases {
		text += step{action: ", and P reads", p: int(s.reader)}.String()
	}
	return text
}

// replay follows a trace as far as it can, and returns what its steps break.
func (c *config) replay(trace []string) (broke promise) {
	starts := c.starts()
	i := slices.IndexFunc(starts, func(s state) bool { return c.describeStart(&s) == trace[0] })
	if i < 0 {
		return 0
	}
	s := starts[i]
	for _, line := range trace[1:] {
		from, found := s, false
		m := stepper{config: c, visit: func(t *state, how step, b promise) {
			if !found && how.String() == line {
				s, found, broke = *t, true, broke|c.judge(t, b)
			}
		}}
		if m.successors(&from); !found {
			break
		}
	}
	return broke
}
