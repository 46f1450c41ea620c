package sim

import (
	"errors"
	"io"
	"slices"
	"time"

	"tidewater/internal/node/core"
	"tidewater/internal/storage/store"
)

// RunAlone is one of several kinds, with nodes that are often cut off, and clients that let their writes be queued.
func RunAlone(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, []variant{cloning, plain, cloning, mixed, cloning, hiding, forking}[seed%7]|alone)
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

func (f *faults) strikeAlone() {
	f.clients.queue, f.kinds = true, append(f.kinds, f.dropLine, f.dropLine)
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
