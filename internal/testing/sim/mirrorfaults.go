package sim

import (
	"slices"
	"time"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/search/coverage"
)

// strikeMirrors replaces the kinds of fault with some for an alliance with mirrors. One disk at a time may
// be old or empty, which a mirror must make good without an operator.
func (f *faults) strikeMirrors() {
	either := f.either
	both := func(n *Node) {
		for _, machine := range append([]*Node{n}, n.mirrors...) {
			pick(f.World, []func(*Node){f.kill, f.crash})(machine)
		}
	}
	f.draw(
		either(f.kill), either(f.crash), either(f.crashMidway), either(f.pause), either(f.isolate), either(f.failDisk), either(f.skew),
		both, f.restartAll, f.partition, f.storm, f.slowGossip, f.join, f.leave, f.reset, f.reconfigure,
		f.cutPair, f.spoil, f.spoil, f.spoilOrphan, f.dropMirror, f.dropMirror, f.changeMirror, f.copyMirror, f.copyMirror,
	)
}

// cutPair keeps a node from its mirror, while the other members reach both.
func (f *faults) cutPair(n *Node) {
	f.Cut([]*Node{n}, n.mirrors)
	f.Cut(n.mirrors, []*Node{n})
	f.later(f.Heal)
}

// sound reports whether no disk is known to be old. One is sound again once its node and mirror have been level.
func (f *faults) sound() bool {
	if f.spoilt != nil && f.spoilt.level() && f.spoilt.process.started > f.spoiltAt && f.spoilt.Mirror.process != nil && f.spoilt.Mirror.process.mirror.Follower.Current() {
		f.spoilt = nil
	}
	return f.spoilt == nil
}

// maySpoil reports whether a node's disk may go back, because its mirror has all that it has. If so, it counts as old from now on.
func (f *faults) maySpoil(n *Node) bool {
	if !f.sound() || !n.level() || n.removed {
		return false
	}
	f.spoilt, f.spoiltAt = n, f.now
	return true
}

// spoil gives a node or its mirror an old or empty disk.
func (f *faults) spoil(n *Node) {
	if !f.maySpoil(n) {
		return
	}
	machine := pick(f.World, []*Node{n, n.Mirror})
	if machine != n {
		f.spoiltAt = -1 // the node need not restart
	}
	machine.Restore(f.anyCopy(machine), machine != n || n == f.victim && !n.roamed && f.chance(0.5))
	f.later(machine.Start)
}

// spoilOrphan starts a mirror from an old folder while its node is down, right behind a write.
func (f *faults) spoilOrphan(n *Node) {
	if !f.sound() || !n.level() {
		return
	}
	m := n.Mirror
	old := m.Copy()
	f.spoilt, f.spoiltAt = n, f.now
	f.clients.write(n)
	f.after(f.upTo(40*time.Millisecond), nil, func() {
		if f.calm {
			return
		}
		pick(f.World, []func(*Node){f.kill, f.pause, f.cutPair})(n)
		m.Restore(old, true)
		m.Start()
	})
}

// dropMirror restarts a node without its mirror, which runs on. Planners hear of that late, and may not reach the node.
func (f *faults) dropMirror(n *Node) {
	m := n.Mirror
	if m == nil || !f.sound() {
		return
	}
	n.Kill()
	n.Mirror = nil
	n.Start()
	if f.chance(0.5) {
		f.slowGossip(n)
	}
	f.after(f.upTo(2*time.Minute), nil, func() {
		if !f.calm && n.Mirror == nil && f.chance(0.5) {
			n.Kill()
			n.Mirror = m
			n.Start()
		}
	})
}

// changeMirror gives a node a new mirror, in place of any other.
func (f *faults) changeMirror(n *Node) {
	if n.removed || !f.sound() || len(n.mirrors) > 2 {
		return
	}
	n.Kill()
	m := n.NewMirror()
	m.Start()
	n.Start()
	f.later(func() {
		if !n.removed && n.Mirror == m {
			f.AdmitMirror(m, pick(f.World, f.Nodes))
		}
	})
}

// checkMirrors requires that each mirror comes level, and that one whose node stops answers for it from 2 s later.
func (w *World) checkMirrors() {
	answering := func(n *Node) bool {
		_, admitted := w.alliance.Roster.MachineOf(n.Mirror.public())
		return admitted && !n.forGood()
	}
	mirrored := slices.DeleteFunc(w.members(), func(n *Node) bool { return n.Mirror == nil })
	for _, n := range w.Nodes {
		n.Resume()
	}
	reason := w.poll(healLimit, time.Second, func() string {
		for _, n := range mirrored {
			if !n.level() || answering(n) && !n.namesMirror() {
				return n.Archive
			}
		}
		return ""
	})
	if reason != "" {
		w.violate("the mirror of %s is not level, or its pledge does not name it", reason)
	}
	if mirrored = slices.DeleteFunc(mirrored, func(n *Node) bool { return !answering(n) }); len(mirrored) == 0 || len(w.members()) <= pledge.MinWitnesses {
		return
	}
	w.Advance(20 * time.Second)
	n := pick(w, mirrored)
	pick(w, []func(){n.Kill, n.Pause})()
	w.checkMirrorAnswers(n)
}

// namesMirror reports whether the node is paired, or its present pledge names its mirror. An earlier one that is being dropped does not count.
func (n *Node) namesMirror() bool {
	own, _ := n.process.Witness.Pledges()
	return n.process.Witness.Status().Paired || own != nil && own.Mirror == pledge.NameOf(n.Mirror.public())
}

// checkMirrorAnswers requires that searches of a node which has just stopped are complete.
func (w *World) checkMirrorAnswers(n *Node) {
	for _, wait := range []time.Duration{2 * time.Second, time.Minute} {
		w.Advance(wait)
		req := Ask("", nil, 0)
		req.Archives.Only = []string{n.Archive}
		s := pick(w, slices.DeleteFunc(w.members(), func(other *Node) bool { return other == n || !other.Running() })).Search(req, nil)
		if w.Await(time.Second, func() bool { return s.Done }); s.Coverage.Status != coverage.Complete {
			w.violate("the mirror of %s does not answer for it: %v", n.Archive, s)
		}
	}
}
