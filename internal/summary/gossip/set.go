package gossip

import (
	"iter"
	"math/bits"

	"tidewater/internal/base/wire"
)

// set is a set of members, one bit each.
type set []uint64

func (s *set) grow(slots int) { *s = append(*s, make(set, (slots+63)/64-len(*s))...) }

func (s set) has(id wire.NodeID) bool { return s[id/64]&(1<<(id%64)) != 0 }
func (s set) add(id wire.NodeID)      { s[id/64] |= 1 << (id % 64) }
func (s set) remove(id wire.NodeID)   { s[id/64] &^= 1 << (id % 64) }

func (s set) empty() bool {
	for range union(s) {
		return false
	}
	return true
}

// union yields, in order, the members that are in any of the sets. The member
// just yielded may be removed meanwhile.
func union(sets ...set) iter.Seq[wire.NodeID] {
	return func(yield func(wire.NodeID) bool) {
		for i := range sets[0] {
			var word uint64
			for _, s := range sets {
				word |= s[i]
			}
			for ; word != 0; word &= word - 1 {
				if !yield(wire.NodeID(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
