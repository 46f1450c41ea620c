package gossip

import (
	"encoding/binary"
	"iter"

	"tidewater/internal/transport/wire"
)

// A subscription lists everyone who gets the origin's news through the
// subscriber, so each node knows which neighbour leads to which member, and a
// push carries only the MACs of those below it: four or five on average.
// The lists are unchecked. A wrong one costs bytes or a signature check.

// followersPerMember bounds what one neighbour can make this node remember and
// carry. A sound one lists, over all origins, about as many as the alliance has members.
const followersPerMember = 16

// follower is a member that gets an origin's news through this node.
type follower struct {
	member, via wire.NodeID
	mac         mac // of the version held
}

// members yields a list of rising members, each a varint less the one before.
// It stops at the first that cannot be read, does not rise, or is not below end.
func members(list []byte, end wire.NodeID) iter.Seq[wire.NodeID] {
	return func(yield func(wire.NodeID) bool) {
		r := wire.NewReader(list)
		for id := r.NodeID(); r.Err() == nil && id < end && yield(id); {
			gap := r.NodeID()
			if id += gap; gap == 0 {
				return
			}
		}
	}
}

// macs yields a list like that of members, with each member followed by its MAC (8).
func macs(list []byte) iter.Seq2[wire.NodeID, mac] {
	return func(yield func(wire.NodeID, mac) bool) {
		r := wire.NewReader(list)
		for id := wire.NodeID(0); r.Len() > 0; {
			id += r.NodeID()
			if s := mac(r.Uint64()); r.Err() != nil || !yield(id, s) {
				return
			}
		}
	}
}

// follow replaces an origin's followers behind l, and tells the parent of any change.
func (g *Gossip) follow(l *link, id wire.NodeID, list []byte) {
	o := &g.origins[id]
	merged, rest, changed := g.merged[:0], o.followers, false
	// passTo keeps the other links' followers that come before a member, and drops l's.
	passTo := func(member wire.NodeID) {
		for ; len(rest) > 0 && (rest[0].member < member || rest[0].member == member && rest[0].via != l.id); rest = rest[1:] {
			if rest[0].via != l.id {
				merged = append(merged, rest[0])
			} else {
				l.followers, changed = l.followers-1, true
			}
		}
	}
	end := wire.NodeID(len(g.origins))
	for member := range members(list, end) {
		switch passTo(member); {
		case len(rest) > 0 && rest[0].member == member:
			merged, rest = append(merged, rest[0]), rest[1:]
		case l.followers < followersPerMember*int(end):
			merged, changed = append(merged, follower{member: member, via: l.id}), true
			l.followers++
		}
	}
	passTo(end)
	if g.merged = merged; !changed {
		return
	}
	if len(merged) < cap(o.followers)/4 {
		o.followers = nil
	}
	o.followers = append(o.followers[:0], merged...)
	if o.parent != nil {
		o.parent.owedChoice.add(id)
	}
}

// appendFollowers appends this node and an origin's followers, as a list of members.
func (g *Gossip) appendFollowers(dst []byte, o *origin) []byte {
	previous, start := wire.NodeID(0), len(dst)
	add := func(id wire.NodeID) {
		if id > previous || len(dst) == start {
			dst, previous = binary.AppendUvarint(dst, uint64(id-previous)), id
		}
	}
	for _, f := range o.followers {
		if f.member > g.cfg.Self {
			add(g.cfg.Self)
		}
		add(f.member)
	}
	add(g.cfg.Self)
	return dst
}

// keepMACs takes the followers' MACs of a new version, and reports whether all had one.
func (o *origin) keepMACs(list []byte) (all bool) {
	for i := range o.followers {
		o.followers[i].mac = 0
	}
	next, kept := 0, 0
	for member, s := range macs(list) {
		for ; next < len(o.followers) && o.followers[next].member <= member; next++ {
			if f := &o.followers[next]; f.member == member {
				f.mac = s
				kept++
			}
		}
	}
	return kept == len(o.followers)
}

// appendMACs appends the MACs of the version held for the followers behind l.
func (g *Gossip) appendMACs(dst []byte, l *link, id wire.NodeID) []byte {
	o, previous := &g.origins[id], wire.NodeID(0)
	for _, f := range o.followers {
		if f.via != l.id {
			continue
		}
		if id == g.cfg.Self {
			f.mac = g.secret(f.member).mac(o.manifest.Bytes())
		}
		if f.mac != 0 {
			dst = binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, uint64(f.member-previous)), uint64(f.mac))
			previous = f.member
		}
	}
	return dst
}
