package sim

import (
	"crypto/ed25519"
	"log/slog"
	"slices"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/node/core"
)

// A mirror is a Node that is not among World.Nodes, and whose process has a Mirror in place of a Member.

// NewMirrored is New with a mirror for each of the members that mirrored picks.
func NewMirrored(seed uint64, members int, mirrored func(int) bool) *World {
	return New(seed, members).refound(mirrored)
}

// refound replaces the charter of a world in which nothing has run.
func (w *World) refound(mirrored func(int) bool) *World {
	charter := roster.Charter{Name: "test", Stewards: w.alliance.Roster.Stewards, Founders: w.alliance.Founders()}
	for i, n := range w.Nodes {
		f := &charter.Founders[i]
		if f.Addr = w.addr(i, f.Addr); mirrored(i) {
			m := n.NewMirror()
			f.Mirror = roster.Mirror{Key: m.public(), Addr: w.addr(m.number(), "spare:1")}
		}
	}
	entry, err := charter.Sign(w.alliance.Steward)
	if err != nil {
		panic(err)
	}
	w.alliance.Seed = roster.EncodeFile(entry)
	w.alliance.Roster = w.alliance.Chain(EmptyDisk().home).Current()
	for _, n := range w.Nodes {
		n.seed = w.alliance.Seed
	}
	return w
}

// NewMirror makes a mirror and puts it in the node's settings. It is not running, and no steward has admitted it.
func (n *Node) NewMirror() *Node {
	n.Mirror = &Node{
		ID: n.ID, Archive: n.Archive + "'s mirror", world: n.world, disk: EmptyDisk(),
		of: n, key: n.world.alliance.MirrorKey(n.Archive, len(n.mirrors)),
	}
	n.mirrors = append(n.mirrors, n.Mirror)
	return n.Mirror
}

// AdmitMirror has the steward admit a mirror, and hand the entry to via.
func (w *World) AdmitMirror(m, via *Node) {
	w.logf("%s is admitted through %s", m.Archive, via.Archive)
	w.alliance.Step(roster.Step{Action: roster.SetMirror, Archive: m.of.Archive, Key: m.public(), Addr: "spare:1"})
	w.Submit(via)
}

// public returns the key of a mirror, or nil for none.
func (n *Node) public() ed25519.PublicKey {
	if n == nil {
		return nil
	}
	return rostertest.Public(n.key)
}

// Machines returns every node and mirror.
func (w *World) Machines() []*Node {
	all := slices.Clone(w.Nodes)
	for _, n := range w.Nodes {
		all = append(all, n.mirrors...)
	}
	return all
}

// mirrorIn returns the one of the node's mirrors that a roster has, or else one that never ran.
func (n *Node) mirrorIn(r *roster.Roster) *Node {
	for _, m := range n.mirrors {
		if _, ok := m.machineIn(r); ok {
			return m
		}
	}
	return &Node{ID: n.ID, world: n.world, of: n, key: n.world.alliance.Steward, stoppedAt: -time.Hour}
}

// logger returns one that writes to the world's log.
func (n *Node) logger() *slog.Logger {
	if n.world.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(n.world.Log, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration(n.Archive, n.world.now)
		}
		return a
	}}))
}

// startMirror is Start for a mirror.
func (n *Node) startMirror() {
	n.world.logf("%s starts", n.Archive)
	p := n.newProcess()
	cfg := p.config(n.key)
	cfg.RosterChanged = func(*roster.Roster) {
		p.chain = p.mirror.Chain()
		p.followRoster()
		p.wake(core.Witnessing)
	}
	var err error
	if p.mirror, err = core.OpenMirror(cfg, n.of.Archive, nil, nil); err != nil {
		n.world.violate("%s cannot start: %v", n.Archive, err)
		return
	}
	n.process, p.role, p.chain = p, p.mirror, p.mirror.Chain()
	p.listen()
	p.wake(core.Mirroring)
}

// level reports whether the node is running, and its mirror holds every write.
func (n *Node) level() bool {
	return n.Running() && n.process.Leader != nil && n.process.Leader.Status().Level && n.process.pairLevel()
}

// identity returns the public key of a node or a mirror.
func (n *Node) identity() ed25519.PublicKey {
	if n.of != nil {
		return n.public()
	}
	return rostertest.Public(n.world.alliance.Keys[n.ID])
}

func (p *process) catchUp(entry []byte) error {
	if p.mirror != nil {
		return p.mirror.CatchUp(entry)
	}
	return p.CatchUp(entry)
}
