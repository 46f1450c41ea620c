package sim

import (
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/witness"
)

// memory is a node's runtime folder, which lasts while the node runs at one place.
type memory struct {
	folder *vfs.Mem
	of     witness.Place
}

func (n *Node) runtime() vfs.FS {
	if resumes := n.world.Resumes; resumes == nil || !resumes(n) {
		return nil
	}
	if n.memory.of != n.place() {
		n.memory = memory{vfs.NewMem(), n.place()}
	}
	return n.memory.folder
}

func (m memory) clone() memory {
	if m.folder != nil {
		m.folder = m.folder.Clone()
	}
	return m
}

// restartBesideAbsence restarts n's program, once or more, while another member is off or apart from it. Writes go on around that.
func (f *faults) restartBesideAbsence(n *Node) {
	switch other := pick(f.World, f.Nodes); {
	case other == n:
	case f.chance(0.5):
		f.crash(other)
	default:
		f.Cut([]*Node{n}, []*Node{other})
		f.Cut([]*Node{other}, []*Node{n})
		f.later(f.Heal)
	}
	for range 1 + f.rng.IntN(3) {
		f.after(f.upTo(15*time.Second), nil, func() {
			if !f.calm {
				f.clients.leap(pick(f.World, f.Nodes))
				n.Kill()
				f.after(f.upTo(time.Second), nil, n.Start)
			}
		})
	}
}

// revertWithMemory takes a snapshot of the victim's machine, memory and all, while its program is stopped, and later goes back to it.
// The two processes that follow may each reach other witnesses.
func (f *faults) revertWithMemory(*Node) {
	n := f.victim
	n.Kill()
	disk, kept := n.Copy(), n.memory.clone()
	part := func() {
		f.Heal()
		f.Cut([]*Node{n}, []*Node{pick(f.World, f.Nodes)})
	}
	part()
	n.Start()
	f.after(5*time.Second, nil, func() { f.clients.leap(n) })
	f.after(5*time.Second+f.upTo(5*time.Second), nil, func() {
		if !f.calm && (n.mirrors == nil || f.maySpoil(n)) {
			part()
			f.restore(n, disk, true)
			n.memory = kept
			f.later(f.Heal)
		}
	})
}
