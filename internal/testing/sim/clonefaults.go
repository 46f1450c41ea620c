package sim

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/membership/pledge"
)

// Clone starts the node on a clone of its machine, which looks like a reboot. The original runs on as the twin, with all
// its tasks, and is the only one that the members in loyal reach.
func (n *Node) Clone(loyal []*Node) (original *Node) {
	p, d := n.process, n.Copy()
	n.world.logf("%s is cloned, and %v stay with the original", n.Archive, loyal)
	p.traceAll()
	n.twin = &Node{
		ID: n.ID, Archive: n.Archive, Setting: n.Setting, Sealed: n.Sealed, Mirror: n.Mirror, world: n.world, seed: n.seed, original: n, host: n.host, boots: n.boots,
		loyal: append([]*Node{}, loyal...), disk: n.disk, memory: n.memory, process: p,
	}
	p.node, n.process, n.disk, n.doubled = n.twin, nil, d, true
	n.twin.disk.setHook(nil)
	n.boots, n.board = n.boots+1, n.board+1
	n.Start()
	return n.twin
}

// rivalled reports whether the original of a clone has run beside the clone's present process.
func (n *Node) rivalled() bool {
	return n.doubled && (n.twin.process != nil || n.twin.stoppedAt >= n.process.started)
}

// strikeClones adds the faults that the quorums bear only just, or not at all: a clone beside its original, a restored copy
// of a folder, and either a lying witness or two machines that go back together.
func (f *faults) strikeClones() {
	second := f.rollBackTwo
	if len(f.Nodes) > pledge.MaxWitnesses && f.chance(0.6) {
		second = f.lie
	}
	f.kinds = append(f.kinds, f.clone, f.clone, f.restoreFiles, second, second)
}

// cloneFor is how long an original runs on beside its clone.
const cloneFor = 40 * time.Second

func (f *faults) mayClone(n *Node) bool {
	return n.Ready() && !n.removed && n.Setting == pledge.Manifest && !n.roamed && len(n.process.witnesses()) > 0 && (n.twin == nil || n.twin.process == nil)
}

// clone runs a node beside its original. Clients write to both and to a node that they witness, and search on both sides.
func (f *faults) clone(n *Node) {
	if !f.mayClone(n) {
		return
	}
	loyal := slices.DeleteFunc(f.some(pick(f.World, []float64{0, 0.3})), func(other *Node) bool { return other == n })
	if f.chance(0.5) {
		rest := slices.DeleteFunc(f.outside(loyal), func(other *Node) bool { return other == n })
		f.Cut(loyal, rest)
		f.Cut(rest, loyal)
	}
	original := n.Clone(loyal)
	for range 40 {
		f.after(f.upTo(cloneFor), nil, func() {
			switch owner := pick(f.World, []*Node{n, n, pick(f.World, f.Nodes)}); {
			case f.calm:
			case f.chance(0.05):
				f.clients.leap(original)
			case f.chance(0.3):
				f.clients.leap(owner)
			default:
				planner := pick(f.World, append([]*Node{original}, loyal...))
				f.clients.search(cmp.Or(planner.of, planner), owner) // a mirror plans no search
			}
		})
	}
	f.after(cloneFor, nil, func() { original.Kill(); f.Heal() })
	f.later(func() { f.attend(n) })
}

// restoreFiles puts back a copy of the whole folder that was made file by file.
func (f *faults) restoreFiles(*Node) {
	d := f.victim.Copy().ByFiles()
	f.clients.leap(f.victim)
	f.later(func() { f.restore(f.victim, d, true) })
}

// lie has one of n's six witnesses confirm a write, and go on vouching for what came before, while n falls silent.
func (f *faults) lie(n *Node) {
	liar := f.victim
	if !n.Ready() || !liar.Ready() || liar.twin != nil && liar.twin.process != nil {
		return
	}
	if witnesses := n.process.witnesses(); len(witnesses) < pledge.MaxWitnesses || !slices.Contains(witnesses, liar) {
		return
	}
	liar.Lie(n)
	twin := liar.twin
	f.after(3*time.Second, nil, func() {
		if f.calm {
			return
		}
		f.Cut([]*Node{n}, slices.DeleteFunc(f.some(0.3), func(other *Node) bool { return other == liar }))
		f.clients.leap(n)
		f.after(300*time.Millisecond, nil, func() {
			if twin.Kill(); !f.calm {
				f.kill(n)
				f.Heal()
			}
		})
	})
}

// rollBackTwo takes n and another machine back to snapshots, right behind a write that some members may have missed.
func (f *faults) rollBackTwo(n *Node) {
	other := f.victim
	if n == other {
		return
	}
	oldOwn, oldOther := n.Copy(), other.Copy()
	f.Cut([]*Node{n}, slices.DeleteFunc(f.some(pick(f.World, []float64{0, 0.3})), func(m *Node) bool { return m == other }))
	f.clients.leap(n)
	f.after(300*time.Millisecond, nil, func() {
		if !f.calm {
			f.restore(n, oldOwn, true)
			f.restore(other, oldOther, true)
			f.Heal()
		}
	})
}
