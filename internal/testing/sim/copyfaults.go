package sim

import (
	"slices"
	"time"
)

// strikeCopies adds the faults in which a witness is not the one process, or the one disk, that its owner takes it for.
func (f *faults) strikeCopies() {
	f.kinds = append(f.kinds, f.copyWitness, f.copyWitness, f.rollBackSharedMachine)
}

// copyWitness starts a copy of another member's folder on n's side of a cut, and has n written to.
func (f *faults) copyWitness(n *Node) {
	original := pick(f.World, f.Nodes)
	if original == n || !original.Ready() || original.twin != nil && original.twin.process != nil {
		return
	}
	side := slices.DeleteFunc(append(f.some(0.3), n), func(m *Node) bool { return m == original })
	rest := slices.DeleteFunc(f.outside(side), func(m *Node) bool { return m == original })
	f.Cut(side, rest)
	f.Cut(rest, side)
	twin := original.Twin(original.Copy().ByFiles(), false, side...)
	for range 4 {
		f.after(f.upTo(8*time.Second), nil, func() {
			if !f.calm {
				f.clients.leap(n)
			}
		})
	}
	f.after(30*time.Second+f.upTo(30*time.Second), nil, func() { twin.Kill(); f.Heal() })
}

// rollBackSharedMachine takes n's mirror and one of its witnesses back together, right behind a write, while n is down.
func (f *faults) rollBackSharedMachine(n *Node) {
	witness := f.victim
	if !f.sound() || !n.level() || n == witness || witness.Mirror != nil || witness.roamed {
		return
	}
	m := n.Mirror
	oldMirror, oldWitness := m.Copy(), witness.Copy()
	f.spoilt, f.spoiltAt = n, f.now
	f.Cut([]*Node{n}, slices.DeleteFunc(f.some(0.3), func(other *Node) bool { return other == m || other == witness }))
	f.clients.write(n)
	f.after(100*time.Millisecond, nil, func() {
		if f.calm {
			return
		}
		f.kill(n)
		f.Heal()
		m.Restore(oldMirror, true)
		m.Start()
		f.restore(witness, oldWitness, true)
		witness.Start()
	})
}
