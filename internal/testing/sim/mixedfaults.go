package sim

import (
	"errors"
	"slices"
	"time"

	"tidewater/internal/replication/mirror"
)

// strikeMixed adds, to the faults of an alliance with mirrors, clones of nodes, forks of the roster and old disks of every sort.
// Writes also stand still between their steps, so that faults and the node's own tasks come between those.
func (f *faults) strikeMixed() {
	f.Dawdle = pick(f.World, []time.Duration{taskDelay, 20 * time.Millisecond, 300 * time.Millisecond})
	f.kinds = append(f.kinds, f.cloneBesideMirror, f.cloneBesideMirror, f.fork, f.spoil, f.rollBackUnmirrored, f.crashInRefill, f.startAheadOfMirror, f.spoilBoth, f.watchWrite)
}

// cloneBesideMirror clones a node, often amid a write. Its mirror hears both processes, or only the one on its side.
// Any of the three may then restart or pause, and the mirror may go back to when the clone was made.
func (f *faults) cloneBesideMirror(n *Node) {
	m, before := n.Mirror, n.twin
	if m != nil && !f.sound() {
		return
	}
	if f.clone(n); n.twin == before || m == nil {
		return
	}
	original, old := n.twin, m.Copy()
	original.sharesMirror = f.chance(0.5)
	f.spoilt, f.spoiltAt = n, f.now+cloneFor
	for range 6 {
		f.after(f.upTo(pick(f.World, []time.Duration{50 * time.Millisecond, cloneFor})), nil, func() {
			if !f.calm {
				f.clients.leap(original)
			}
		})
	}
	for range f.rng.IntN(5) {
		f.after(f.upTo(cloneFor-5*time.Second), nil, func() {
			switch machine := pick(f.World, []*Node{n, m, m, original}); {
			case f.calm || machine.process == nil && machine.starting == nil:
			case f.chance(0.3):
				machine.Pause()
				f.after(f.upTo(pick(f.World, []time.Duration{5 * time.Second, 20 * time.Second})), nil, func() {
					if !f.calm { // or it would end the pause of checkAbsence
						machine.Resume()
					}
				})
			case machine == m && f.chance(0.3):
				m.Restore(old, true)
				m.Start()
			default:
				machine.Kill()
				f.after(f.upTo(4*time.Second), nil, func() {
					if !f.calm {
						machine.Start()
					}
				})
			}
		})
	}
}

// watchWrite searches a node's archive again and again while a write is on its way. It is no fault, but meets the others.
func (f *faults) watchWrite(n *Node) {
	f.clients.leap(n)
	for range 20 {
		f.after(f.upTo(2*f.Dawdle+20*time.Millisecond), nil, func() {
			req := Ask("", nil, 0)
			req.Archives.Only, req.Page.Count = []string{n.Archive}, true
			pick(f.World, f.Nodes).Search(req, nil)
		})
	}
}

// rollBackUnmirrored gives an old disk to a node that has no mirror to make it good.
func (f *faults) rollBackUnmirrored(n *Node) {
	if f.victim.mirrors == nil {
		pick(f.World, []func(*Node){f.rollBackMachine, f.restoreFiles})(n)
	} else if n.mirrors == nil {
		f.rollBack(n)
	}
}

// crashInRefill gives a node an old disk, and cuts its power while it copies from its mirror. That may then be away for a while.
func (f *faults) crashInRefill(n *Node) {
	if !f.spoilNode(n) {
		return
	}
	n.CrashWithin(1+f.rng.IntN(60), func() {
		if f.later(n.Start); n.Mirror != nil && f.chance(0.5) {
			f.cutPair(n)
		}
	})
	n.Start()
}

// startAheadOfMirror starts a node from an old disk while its mirror is out of reach. If it opens, it must reopen once that is back.
func (f *faults) startAheadOfMirror(n *Node) {
	if f.spoilNode(n) {
		f.cutPair(n)
		n.Start()
	}
}

// spoilBoth gives a node and its mirror old or empty disks at once. The operator may then have to accept a loss.
func (f *faults) spoilBoth(n *Node) {
	if m := n.Mirror; f.spoilNode(n) {
		m.Restore(f.anyCopy(m), true)
		n.lostBoth = true
		f.later(m.Start)
		f.later(func() {
			n.Start()
			f.later(func() { f.attend(n) })
		})
	}
}

// settleDivergence plays an operator who is told that a node and its mirror hold different histories, and moves away the data
// of the one that lacks acknowledged writes. Only the loss of both disks may lead there.
func (f *faults) settleDivergence(n *Node) {
	var problem error
	if n.starting != nil {
		problem = n.starting.program.Problem()
	} else if n.process != nil && n.process.Leader != nil {
		problem = n.process.Leader.Status().Problem
	}
	if !errors.Is(problem, mirror.ErrDiverged) {
		return
	}
	if !n.lostBoth {
		f.violate("%s needs its operator: %v", n.Archive, problem)
	}
	unwanted := n.Mirror
	if slices.ContainsFunc(n.writes, n.lacks) {
		unwanted = n
	}
	n.Kill()
	unwanted.Restore(EmptyDisk(), false)
	n.Mirror.Start()
	n.Start()
}

// spoilNode gives a node with a sound mirror an old or empty disk, and reports whether it did.
func (f *faults) spoilNode(n *Node) bool {
	if !f.maySpoil(n) {
		return false
	}
	n.Restore(f.anyCopy(n), n == f.victim && !n.roamed && f.chance(0.7))
	return true
}

// stop ends the process when its member asks for that, which only a rival with its key may cause.
func (p *process) stop(cause error) {
	n, w := p.node, p.node.world
	if !errors.Is(cause, mirror.ErrSuperseded) || n.original == nil && !n.rivalled() {
		w.violate("%s stops: %v", n.Archive, cause)
	}
	w.logf("%s stops: %v", n.Archive, cause)
	w.after(taskDelay, p, func() {
		if _ = p.close(cause); !p.dead {
			p.node.Kill()
		}
	})
}
