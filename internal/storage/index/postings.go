package index

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A postings list has the docs that hold a term, as gaps, and where each holds it.
//
//	up to 64 docs:  | gap uvarint ... | positions |
//	more:           | block ... | (last doc u32, end of block u32) ... | blocks u32 |   and elsewhere   | positions |
//	block:          | docs u8 | packing: 3 bits | width: 5 | start of its positions uvarint | their length uvarint | gaps, width bits each |
//	positions:      for each doc, one or more uvarints: gap<<1 | another follows; positions.go says how a block packs them
//
// A block ends at the first leaf boundary after 64 docs, so a leaf's mask always comes from one block. Tags have no
// positions. dictionary.go says where lists and positions lie. Before format 5, a block had its positions after its gaps.
const (
	shortList    = 64
	maxBlockDocs = shortList + leafDocs
	skipBytes    = 8
	widthBits    = 5
)

// list is where a term's postings are. The zero value has no docs.
type list struct {
	extent
	positions extent // if it has blocks
	docs      uint32
}

// isTag tells tags, which start with a control character, from words.
func isTag[T string | []byte](term T) bool { return len(term) > 0 && term[0] < ' ' }

// termPostings is the ascending docs of one term, and the encoded positions of all of them.
type termPostings struct {
	docs      []uint32
	positions []byte
}

// listEncoder encodes one list after another.
type listEncoder struct {
	skips     []byte
	positions []byte // of the last list that had blocks
}

// append appends a list. If that has blocks, their positions are left for the caller to write.
func (e *listEncoder) append(b []byte, p *termPostings) []byte {
	if len(p.docs) > shortList {
		return e.appendBlocks(b, p)
	}
	floor := uint32(0)
	for _, doc := range p.docs {
		b, floor = binary.AppendUvarint(b, uint64(doc-floor)), doc+1
	}
	return append(b, p.positions...)
}

func (e *listEncoder) appendBlocks(b []byte, p *termPostings) []byte {
	start, skips, floor, rest := len(b), e.skips[:0], uint32(0), p.positions
	e.positions = slices.Grow(e.positions[:0], len(rest)+8)
	for docs := p.docs; len(docs) > 0; {
		n, size := min(len(docs), shortList), 0
		for n < len(docs) && docs[n]>>leafBits == docs[n-1]>>leafBits {
			n++
		}
		if len(rest) > 0 {
			size = len(rest) - len(skipPositions(rest, n))
		}
		width, packing, passed := gapWidth(docs[:n], floor), packingFor(rest[:size]), len(e.positions)
		e.positions = packing.pack(e.positions, rest[:size])
		b = appendUvarint(appendUvarint(append(b, byte(n), byte(packing)<<widthBits|byte(width)), passed), len(e.positions)-passed)
		b = appendGaps(b, docs[:n], floor, width)
		skips = le.AppendUint32(le.AppendUint32(skips, docs[n-1]), uint32(len(b)-start))
		floor, docs, rest = docs[n-1]+1, docs[n:], rest[size:]
	}
	e.skips = le.AppendUint32(skips, uint32(len(skips)/skipBytes))
	return append(b, e.skips...)
}

// gapWidth returns the bits of the widest gap. Floor is the lowest doc that could have come first.
func gapWidth(docs []uint32, floor uint32) uint {
	var all uint32
	for _, doc := range docs {
		all, floor = all|(doc-floor), doc+1
	}
	return uint(bits.Len32(all))
}

func appendGaps(b []byte, docs []uint32, floor uint32, width uint) []byte {
	pending, held := uint64(0), uint(0)
	for _, doc := range docs {
		pending, floor = pending|uint64(doc-floor)<<(held%64), doc+1
		if held += width; held >= 32 {
			b, pending, held = le.AppendUint32(b, uint32(pending)), pending>>32, held-32
		}
	}
	return le.AppendUint32(b, uint32(pending))[:len(b)+int(held+7)/8]
}
