package index

import (
	"slices"
	"sort"
)

// maxSetLeaves bounds the sets of one search in one segment at 16 MiB. That is
// sixteen prefixes that match throughout the largest segment.
const maxSetLeaves = 16 * MaxDocs / leafDocs

// leafMask is some of the docs of one leaf.
type leafMask struct {
	leaf uint32
	mask uint64
}

// set is a list of docs made for one search, by ascending leaf. Like a cursor,
// it is read forwards only.
type set []leafMask

// seek drops the leaves before leaf and returns the first one left, or exhausted.
func (s *set) seek(leaf uint32) uint32 {
	rest := *s
	if len(rest) > 0 && rest[0].leaf < leaf {
		if rest = rest[1:]; len(rest) > 0 && rest[0].leaf < leaf { // most seeks are for the very next
			rest = rest[sort.Search(len(rest), func(i int) bool { return rest[i].leaf >= leaf }):]
		}
		*s = rest
	}
	if len(rest) == 0 {
		return exhausted
	}
	return rest[0].leaf
}

func (s *set) mask(leaf uint32) uint64 {
	if s.seek(leaf) != leaf {
		return 0
	}
	return (*s)[0].mask
}

// setBuilder gathers docs in any order, at a cost that follows their number and
// not the size of the source.
type setBuilder struct {
	masks   []uint64 // by leaf; 0 unless the leaf is in touched
	touched []uint32
	built   []leafMask // backs the sets of the source being searched
}

// start readies b for a source, and invalidates the sets of the last one.
func (b *setBuilder) start(docs uint32) {
	b.finish() // a panic on damage may have left a set half built
	b.built = b.built[:0]
	if n := int(leaves(docs)); cap(b.masks) < n {
		b.masks = make([]uint64, n)
	} else {
		b.masks = b.masks[:n]
	}
}

func (b *setBuilder) add(leaf uint32, mask uint64) {
	if b.masks[leaf] == 0 && mask != 0 {
		b.touched = append(b.touched, leaf)
	}
	b.masks[leaf] |= mask
}

// finish returns the docs added since the last call.
func (b *setBuilder) finish() set {
	first := len(b.built)
	slices.Sort(b.touched)
	for _, leaf := range b.touched {
		b.built = append(b.built, leafMask{leaf, b.masks[leaf]})
		b.masks[leaf] = 0
	}
	b.touched = b.touched[:0]
	return b.built[first:]
}
