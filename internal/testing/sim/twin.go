package sim

import (
	"fmt"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/replication/witness"
)

// Twin starts a second process with the node's key, on a copy of a folder. It runs on another machine, or with image on
// a clone of the node's own, which looks like a reboot. It takes part in the witness protocol alone, and each message
// for the node reaches both, unless some are loyal: those reach only the twin, in every protocol, and the rest only the node.
func (n *Node) Twin(d Disk, image bool, loyal ...*Node) *Node {
	if image {
		return n.startTwin(d, n.host, -1, loyal)
	}
	return n.startTwin(d, -1, -1, loyal)
}

func (n *Node) startTwin(d Disk, host, boots int, loyal []*Node) *Node {
	n.twin = &Node{ID: n.ID, Archive: n.Archive, Setting: n.Setting, Sealed: n.Sealed, world: n.world, seed: n.seed, original: n, host: host, names: n.names, boots: boots, loyal: loyal}
	n.twin.disk = Disk{home: d.home.Clone(), data: d.data.Clone()}
	n.twin.Start()
	return n.twin
}

// endTwin does what an operator must before giving their word that no other process runs.
func (n *Node) endTwin() {
	if n.doubled && n.twin != nil {
		n.twin.Kill()
	}
}

func (n *Node) machineName() string { return fmt.Sprint(n.host, n.names) }

func (n *Node) place() witness.Place {
	return witness.NewPlace(n.machineName(), fmt.Sprint(n.host, n.boots), "key", "")
}

// Lie makes the node a witness that confirms all that owner sends it, and goes on
// vouching for what it held before. A twin that talks only to the owner does the confirming. It is vouched for,
// and takes the first process to have ended, since it would otherwise have no vote.
func (n *Node) Lie(owner *Node) {
	n.startTwin(n.Copy(), n.host, n.boots, nil).deceived = owner
	n.twin.Vouch()
}

// hidden reports whether a message from a member's twin, or from its original, never leaves.
func (n *Node) hidden(to *Node, kind wire.Kind) bool {
	if n.original == nil {
		return n.parted() && slices.Contains(n.twin.loyal, to)
	}
	return !witnessing(kind) && n.loyal == nil || n.deceived != nil && n.deceived != to || n.loyal != nil && !slices.Contains(n.loyal, to)
}

// isReply reports whether a witness's message is an echo, a receipt or a testimony. A liar's twin sends no other, since
// it is to lie about its ward, and not about its own archive.
func isReply(body []byte) bool {
	f := wire.NewFields(body)
	return f.Next() && f.Uint() > 0 && f.Uint()%2 == 0
}

// parted reports whether a member's twin is running on the other side of a cut.
func (n *Node) parted() bool {
	return n.of == nil && n.twin != nil && n.twin.process != nil && n.twin.loyal != nil
}

// receivers returns the running processes that get a message for the node.
func (n *Node) receivers(from *Node, kind wire.Kind) []*process {
	all := []*process{n.process}
	switch twin := n.twin; {
	case n.parted():
		if slices.Contains(twin.loyal, from) {
			all[0] = twin.process
		}
	case twin != nil && kind == wire.Ask && twin.process != nil && slices.Contains(twin.loyal, from):
		all[0] = twin.process
	case twin == nil || twin.process == nil || !witnessing(kind):
	case twin.deceived == nil:
		all = append(all, twin.process)
	case twin.deceived == from:
		all[0] = twin.process
	}
	return slices.DeleteFunc(all, func(p *process) bool { return p == nil })
}
