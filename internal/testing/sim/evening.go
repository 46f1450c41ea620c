package sim

import (
	"slices"
	"time"
)

// shrinksWithin is how long after a witness's last beat its ward has done without it.
const shrinksWithin = 80 * time.Second

// goOffInTurn switches members off one by one, and leaves at least three. After each, all that run must still answer and write.
// The others come back among the faults that follow.
func (f *faults) goOffInTurn() {
	on := slices.Clone(f.Nodes)
	f.rng.Shuffle(len(on), func(i, j int) { on[i], on[j] = on[j], on[i] })
	var off []*Node
	for left := 1 + f.rng.IntN(len(on)-leastWitnesses); left > 0 && f.violation == nil; left-- {
		n := on[0]
		on, off = on[1:], append(off, n)
		pick(f.World, []func(){n.Stop, n.Kill, n.Crash})()
		for end := f.now + shrinksWithin; f.now < end; f.Advance(f.upTo(8 * time.Second)) {
			f.clients.write(pick(f.World, on))
			f.clients.search(pick(f.World, on), pick(f.World, f.Nodes))
		}
		for _, n := range on {
			write := f.clients.leap(n)
			if !f.Await(staleLimit, func() bool { return write.Done }) || write.Err != nil || n.process.Reads() != nil {
				f.violate("with %d members off in turn, %s has stopped: %v, %v", len(off), n.Archive, write.Err, n.process.Reads())
			}
		}
	}
	for _, n := range off {
		f.later(n.Start)
	}
}
