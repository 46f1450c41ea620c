package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater/internal/node/core"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
)

// RunAlone is one of several kinds, with nodes that have home leases and are often cut off or cloned, and clients that let their writes be queued.
func RunAlone(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, []variant{cloning, plain, cloning, mixed, cloning, hiding, forking}[seed%7]|alone)
}

// RunNights has the faults of RunAlone together with those of RunRestarting, of RunWithOffices, or of RunAfterEvening.
func RunNights(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, []variant{cloning, plain, cloning, mixed, forking, cloning, copying}[seed%7]|alone|[]variant{upgrades, night, upgrades, evening}[seed%4])
}

// Queue is Write for a client that lets the node queue it.
func (n *Node) Queue(ops ...store.Op) *Write { return n.send(new(Write), n.world.now, true, ops) }

// Queued reports whether the write's last reply was a 202.
func (write *Write) Queued() bool { return errors.Is(write.Err, core.ErrQueued) }

// Confirm asks the node for the fate of a queued write, which is acknowledged if that request is.
func (n *Node) Confirm(queued *Write) {
	if !n.Running() || !queued.Queued() || !n.process.Keeps(queued.Token.Incarnation, queued.Token.Seq) {
		return
	}
	n.send(&Write{confirms: queued}, n.world.now, true, []store.Op{core.EarlierDeletes()})
}

func (c *clients) writeAt(n *Node, ops []store.Op) *Write {
	if !c.queue || n.of != nil || c.chance(0.2) {
		return n.Write(ops...)
	}
	write := n.Queue(ops...)
	for range 3 {
		c.after(c.upTo(time.Minute), nil, func() { n.Confirm(write) })
	}
	return write
}

func (f *faults) strikeAlone(clones bool) {
	f.clients.queue, f.kinds = true, append(f.kinds, f.dropLine, f.dropLine)
	if clones {
		f.kinds = append(f.kinds, f.cloneUnseen, f.cloneUnseen)
	}
	for _, n := range f.Nodes {
		n.HomeLease, n.Physical = pick(f.World, []time.Duration{0, 20 * time.Second, 45 * time.Second, 45 * time.Second}), f.chance(0.5)
	}
}

// cloneUnseen has a clone take over from an original that reaches nobody. The clone deletes while the original's own clients search.
// Meanwhile it may be set to have no home lease, restart, and go back to before it knew of its debt.
func (f *faults) cloneUnseen(n *Node) {
	if !f.mayClone(n) {
		return
	}
	const lives = 75 * time.Second
	before := n.Copy()
	if f.chance(0.3) {
		n.HomeLease = 0
	}
	original := n.Clone(nil)
	for range 40 {
		f.after(f.upTo(lives), nil, func() {
			switch own := Ask("survey", nil, 0); {
			case f.calm:
			case f.chance(0.03):
				pick(f.World, []func(){n.Kill, n.Crash})()
				n.Start()
			case f.chance(0.03) && n == f.victim:
				f.restore(n, before, true)
			case f.chance(0.1):
				f.clients.leap(original)
			case f.chance(0.5) && len(n.ids) > 0:
				f.clients.send(n, store.Op{Kind: store.Delete, ID: pick(f.World, n.ids)})
			default:
				own.Archives.Only = []string{n.Archive}
				f.clients.ask(original, own, nil)
			}
		})
	}
	f.after(lives, nil, original.Kill)
	f.later(func() { f.attend(n) })
}

func (n *Node) hardware() witness.Hardware {
	if !n.Physical {
		return witness.Hardware{}
	}
	return witness.HardwareOf(fmt.Sprint(n.host, n.board))
}

// unconfirmed reports whether an archive's part of the answer was given under its home lease.
func (s *Search) unconfirmed(n *Node) bool {
	return !s.Coverage.UnconfirmedSince.IsZero() && cmp.Or(s.planner.original, s.planner) == n
}

// auditHomeLeases requires that no other process of a node has a home lease when one acknowledges a delete.
func (p *process) auditHomeLeases(write *Write) {
	n := cmp.Or(p.node.of, p.node.original, p.node)
	if !n.doubled || n.removed || len(p.chain.Current().Members) == 1 || !slices.ContainsFunc(write.values, func(v idValue) bool { return v.record == nil }) {
		return
	}
	for _, other := range []*process{n.process, n.twin.process} {
		if other == nil || other == p || other.Member == nil || !other.Witness.Status().Answers {
			continue
		}
		// A 404 is in no log. One that a later process can have inherited only waits for searches.
		shares := other.Keeps(write.Token.Incarnation, write.Token.Seq) && (write.Err == nil || other.started > write.began)
		if _, left := other.Witness.Home.Since(other.clock()); left > 0 && !shares {
			n.world.violate("%s acknowledges the delete %v, while another of its processes has %v of a home lease", n.Archive, write.Token, left)
		}
	}
}

// dropLine cuts a node off for longer than its lease, while its own clients go on.
func (f *faults) dropLine(n *Node) {
	rest := slices.DeleteFunc(f.Machines(), func(other *Node) bool { return other == n })
	f.Cut([]*Node{n}, rest)
	f.Cut(rest, []*Node{n})
	down := 10*time.Second + f.upTo(time.Minute)
	for range 20 {
		f.after(f.upTo(down), nil, func() {
			switch {
			case f.calm:
			case f.chance(0.4):
				f.clients.rewrite(n)
			default:
				f.clients.search(n, n)
			}
		})
	}
	f.after(down, nil, f.Heal)
}
