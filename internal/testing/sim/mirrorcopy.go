package sim

import (
	"slices"
	"time"
)

// Overtake starts a second process of a mirror, on a copy of its folder, at the mirror's address. The first runs on as
// the twin: its node no longer reaches it, the other members hear from both, and those in loyal ask only the twin.
func (n *Node) Overtake(d Disk, loyal []*Node) {
	p := n.process
	n.world.logf("%s is overtaken by a copy", n.Archive)
	n.leaveTwin(loyal)
	n.twin.process, n.twin.disk, p.node, n.process = p, n.disk, n.twin, nil
	p.hangUp()
	n.disk = Disk{home: d.home.Clone(), data: d.data.Clone(), writes: slices.Clip(d.writes)}
	n.Start()
}

// Stray starts a second process of a mirror, on a copy of its folder. Its node never reaches it.
func (n *Node) Stray(d Disk, loyal []*Node) {
	n.leaveTwin(loyal)
	n.twin.disk = Disk{home: d.home.Clone(), data: d.data.Clone()}
	n.twin.Start()
}

// leaveTwin replaces a mirror's twin with one that is not running.
func (n *Node) leaveTwin(loyal []*Node) {
	if n.twin != nil {
		n.twin.Kill()
	}
	n.twin = &Node{ID: n.ID, Archive: n.Archive + "'s twin", world: n.world, of: n.of, key: n.key, loyal: loyal}
}

// copyMirror runs two processes with one mirror's key for a while, and has their node written to.
func (f *faults) copyMirror(n *Node) {
	m := n.Mirror
	if !f.sound() || !n.level() || !m.Running() {
		return
	}
	pick(f.World, []func(Disk, []*Node){m.Overtake, m.Stray})(m.Copy(), f.some(0.6))
	twin := m.twin
	for range 4 {
		f.after(f.upTo(12*time.Second), nil, func() {
			if !f.calm {
				f.clients.write(n)
			}
		})
	}
	f.later(twin.Kill)
}
