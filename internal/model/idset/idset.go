// Package idset holds the ids of a batch of writes compactly, to tell whether
// another batch or a page has one of them.
package idset

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// Hash stands for an id. Two ids share one with a chance of one in 2^64.
func Hash(id string) uint64 { return xxh3.HashString(id) }

// Set is hashes of ids in ascending order.
type Set []uint64

// Of sorts hashes into a Set, in place.
func Of(hashes []uint64) Set {
	slices.Sort(hashes)
	return hashes
}

// HasAny reports whether s has one of hashes, which may be in any order.
func (s Set) HasAny(hashes []uint64) bool {
	return slices.ContainsFunc(hashes, func(hash uint64) bool {
		_, found := slices.BinarySearch(s, hash)
		return found
	})
}

// Overlaps reports whether the sets share an id.
func (s Set) Overlaps(o Set) bool {
	if len(s) < len(o) {
		s, o = o, s
	}
	const searchSteps = 8 // a search costs at least as much as so many steps of a walk
	if len(o)*searchSteps < len(s) {
		return s.HasAny(o)
	}
	for len(s) > 0 && len(o) > 0 && s[0] != o[0] {
		if s[0] < o[0] {
			s = s[1:]
		} else {
			o = o[1:]
		}
	}
	return len(s) > 0 && len(o) > 0
}

// OfIDs returns the set of some ids.
func OfIDs(ids []string) Set {
	hashes := make([]uint64, len(ids))
	for i, id := range ids {
		hashes[i] = Hash(id)
	}
	return Of(hashes)
}
