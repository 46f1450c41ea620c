package manifest

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"tidewater/internal/wire"
)

// maxKeys is the most keys of one probe. Conditions beyond them may hold.
const maxKeys = 64

// keySet has one bit for each key of a probe.
type keySet uint64

func (s keySet) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; s != 0 && yield(bits.TrailingZeros64(uint64(s))); s &= s - 1 {
		}
	}
}

// need is the keys that an archive must have to hold a match: all of keys and
// kids, or any of them. It has no negation, since a filter can prove a word
// absent from an archive, but never present in each record. The zero need is always met.
type need struct {
	any  bool
	keys keySet
	kids []need
}

func (n need) trivial() bool { return n.keys == 0 && len(n.kids) == 0 }

// join returns the need for all, or for any, of some needs. It flattens them, so
// that the result has fewer nodes than keys.
func join(anyOf bool, needs ...need) need {
	n := need{any: anyOf}
	for _, kid := range needs {
		switch {
		case kid.trivial() && anyOf:
			return need{}
		case kid.any == anyOf || len(kid.kids) == 0 && bits.OnesCount64(uint64(kid.keys)) <= 1:
			n.keys, n.kids = n.keys|kid.keys, append(n.kids, kid.kids...)
		default:
			n.kids = append(n.kids, kid)
		}
	}
	if n.keys == 0 && len(n.kids) == 1 {
		return n.kids[0]
	}
	return n
}

// refute returns some of the absent keys that are enough to show that n is not
// met, or 0 if it may be met.
func (n *need) refute(absent keySet) keySet {
	if !n.any {
		enough := n.keys & absent
		enough &= -enough
		for i := 0; i < len(n.kids) && enough == 0; i++ {
			enough = n.kids[i].refute(absent)
		}
		return enough
	}
	if n.keys&^absent != 0 {
		return 0
	}
	enough := n.keys
	for i := range n.kids {
		more := n.kids[i].refute(absent)
		if more == 0 {
			return 0
		}
		enough |= more
	}
	return enough
}

// append encodes n:
//
//	any | keys | count | kids...
func (n *need) append(dst []byte) []byte {
	dst = binary.AppendUvarint(wire.AppendBool(dst, n.any), uint64(n.keys))
	dst = binary.AppendUvarint(dst, uint64(len(n.kids)))
	for i := range n.kids {
		dst = n.kids[i].append(dst)
	}
	return dst
}

// readNeed takes the nodes below the root out of *room, which bounds the work.
func readNeed(r *wire.Reader, room *int) need {
	n := need{any: r.Bool(), keys: keySet(r.Uvarint())}
	n.kids = make([]need, r.Int(*room))
	*room -= len(n.kids)
	for i := range n.kids {
		n.kids[i] = readNeed(r, room)
	}
	return n
}
