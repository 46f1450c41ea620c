package entry

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
)

// Neighbours is a Bloom filter of the words that stand just before a word, in its first half, and just after it.
// Two words can be a phrase only if each is among the other's neighbours.
type Neighbours [4]uint64

// Neighbour is the number of one bit of Neighbours.
type Neighbour uint8

// SideBits is the size of each half of Neighbours.
const SideBits = 128

// AllNeighbours passes every word, AnyBefore every word that stands before, and AnyAfter every word that stands after.
var (
	AllNeighbours = AnyBefore.Union(AnyAfter)
	AnyBefore     = Neighbours{0: math.MaxUint64, 1: math.MaxUint64}
	AnyAfter      = Neighbours{2: math.MaxUint64, 3: math.MaxUint64}
)

// Before returns the bit of a word that stands before another.
func Before(k Key) Neighbour { return Neighbour(k >> 24 % SideBits) }

// After returns the bit of a word that stands after another.
func After(k Key) Neighbour { return Before(k) + SideBits }

// Add sets a bit.
func (n *Neighbours) Add(bit Neighbour) { n[bit/64] |= 1 << (bit % 64) }

// Has reports whether a bit is set.
func (n Neighbours) Has(bit Neighbour) bool { return n[bit/64]&(1<<(bit%64)) != 0 }

// Union returns the bits of both.
func (n Neighbours) Union(o Neighbours) Neighbours {
	return Neighbours{n[0] | o[0], n[1] | o[1], n[2] | o[2], n[3] | o[3]}
}

// Covers reports whether n has every bit of o.
func (n Neighbours) Covers(o Neighbours) bool { return n.Union(o) == n }

// Count returns how many bits are set.
func (n Neighbours) Count() int {
	return bits.OnesCount64(n[0]) + bits.OnesCount64(n[1]) + bits.OnesCount64(n[2]) + bits.OnesCount64(n[3])
}

// All yields the bits that are set, in order.
func (n Neighbours) All() iter.Seq[Neighbour] {
	return func(yield func(Neighbour) bool) {
		for i, word := range n {
			for ; word != 0; word &= word - 1 {
				if !yield(Neighbour(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// Folded returns a filter of the same words with 32 bits in each half.
func (n Neighbours) Folded() uint64 {
	before, after := n[0]|n[1], n[2]|n[3]
	return (before|before<<32)>>32 | (after|after>>32)<<32
}

// Unfold returns the Neighbours that pass the same words as a result of Folded.
func Unfold(folded uint64) Neighbours {
	const twice = 1<<32 + 1
	before, after := folded&math.MaxUint32*twice, folded>>32*twice
	return Neighbours{before, before, after, after}
}

// A run has up to fewNeighbours as their count and the number of each. More are a higher count and the whole filter, which takes as many bytes.
const fewNeighbours = 32

func appendNeighbours(dst []byte, n Neighbours) []byte {
	count := min(n.Count(), fewNeighbours+1)
	if dst = append(dst, byte(count)); count > fewNeighbours {
		for _, word := range n {
			dst = binary.LittleEndian.AppendUint64(dst, word)
		}
		return dst
	}
	for bit := range n.All() {
		dst = append(dst, byte(bit))
	}
	return dst
}

func (r *numbers) readNeighbours(n *Neighbours) {
	count, from := int(r.bytes[r.at]), r.at+1
	if r.at = from + min(count, fewNeighbours); count > fewNeighbours {
		for i := range n {
			n[i] = binary.LittleEndian.Uint64(r.bytes[from+8*i:])
		}
		return
	}
	for _, bit := range r.bytes[from:r.at] {
		n.Add(Neighbour(bit))
	}
}
