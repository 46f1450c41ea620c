package gossip

import (
	"encoding/binary"
	"iter"

	"tidewater/internal/transport/wire"
)

// A subscription lists every member that gets the origin's news through the subscriber. So each node knows which
// neighbour leads to which member, and a push carries only the MACs of the members that it will reach: four or five on
// average. The lists are not verified. A wrong one costs only bytes or a signature check.

// followersPerMember, times the number of members, is the most followers that are kept for one neighbour over all
// origins. An honest neighbour lists about as many as the alliance has members.
const followersPerMember = 16

// follower is a member that gets an origin's news through this node.
type follower struct {
	member, via wire.NodeID // via is the neighbour that listed it
	mac         mac         // the owner's MAC of the version held, for that member; zero for none
}

// members decodes a list of ids in rising order, each a varint of its difference from the one before. It stops at the
// first that cannot be read, does not rise, or is not below end.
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

// macs decodes a list like that of members, in which each id is followed by a MAC of 8 bytes.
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

// follow replaces the followers of an origin that l had listed with those in list. If that changes anything, the
// origin's parent is owed a new subscription.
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

// keepMACs stores the followers' MACs that came with a new version, and reports whether every follower had one.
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

// appendMACs appends the MACs of the version held for the followers that l listed. The owner computes them, and a relay
// passes on those that it stored.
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
