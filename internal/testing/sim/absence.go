package sim

import (
	"io"
	"slices"
	"time"

	"tidewater/internal/replication/rules"
	"tidewater/internal/replication/vouching"
	"tidewater/internal/summary/view"
)

// RunAfterAbsence is one of several kinds, in an alliance that is large enough for juries. A member has first gone, and then
// some of its witnesses. So the faults strike closings that are being carried and lifted. Members also give notice.
func RunAfterAbsence(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, []variant{plain, cloning, copying, forking}[seed%4]|absence)
}

// judges reports whether a running node could rule a silent one out.
func (n *Node) judges(silent *Node) (ok bool) {
	n.process.View.Read(func(v *view.State) {
		id, _ := silent.idIn(v.Roster)
		_, _, ok = vouching.ReadPledges(v, n.process.clock()).Of(id)
	})
	return ok
}

// outlastWitnesses takes a member away, and then half of its witnesses, after which the rest must still judge it. They come back
// among the faults that follow. The member then writes at once, and may be heard by few but its witnesses.
func (f *faults) outlastWitnesses() {
	closable := slices.DeleteFunc(slices.Clone(f.Nodes), func(n *Node) bool { return n.Mirror != nil || n.roamed })
	if len(closable) == 0 {
		return
	}
	n := pick(f.World, closable)
	witnesses := n.process.witnesses()
	f.rng.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	f.victim = witnesses[0]
	f.copies[f.victim] = append(f.copies[f.victim], f.victim.Copy())
	pick(f.World, []func(){n.Pause, n.Pause, n.Leave, n.Kill, n.Crash})()
	f.Advance(70 * time.Second)
	off := witnesses[:3]
	for _, witness := range off {
		pick(f.World, []func(){witness.Pause, witness.Leave, witness.Crash})()
	}
	f.Advance(40 * time.Second)
	if planner := pick(f.World, f.outsideOf(off, n)); !planner.judges(n) {
		f.violate("with three of its witnesses off, %s cannot judge %s", planner.Archive, n.Archive)
	}
	for _, witness := range off {
		f.after(f.upTo(pick(f.World, []time.Duration{time.Second, 15 * time.Second})), nil, witness.comeBack)
	}
	f.after(f.upTo(25*time.Second), nil, func() { f.returnUnseen(n, witnesses) })
}

func (f *faults) outsideOf(some []*Node, one *Node) []*Node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(n *Node) bool { return n == one || slices.Contains(some, n) })
}

func (n *Node) comeBack() {
	if !n.removed {
		n.Start()
		n.Resume()
	}
}

func (f *faults) returnUnseen(n *Node, witnesses []*Node) {
	if f.calm {
		return
	}
	switch n.comeBack(); {
	case f.chance(0.4):
		side := append([]*Node{n}, witnesses[:rules.WriteQuorum(len(witnesses))]...)
		f.Cut(side, f.outside(side))
		f.Cut(f.outside(side), side)
		f.later(f.Heal)
	case f.chance(0.6) && n.process != nil:
		p := n.process
		p.muted = true
		f.after(f.upTo(40*time.Second), nil, func() { p.muted = false })
	}
	for range 4 {
		f.after(f.upTo(25*time.Second), nil, func() {
			if !f.calm {
				f.clients.leap(n)
			}
		})
	}
}

// giveNotice stops a node cleanly, at about the same time as some others.
func (f *faults) giveNotice(n *Node) {
	for _, other := range append(f.some(0.2), n) {
		f.after(f.upTo(time.Second), nil, func() {
			if !f.calm {
				other.Leave()
				f.after(10*time.Second, nil, func() { f.later(other.Start) })
			}
		})
	}
}
