package index

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A postings list has the docs that hold a term, as gaps, and where each holds it.
//
//	up to 64 docs:  | gap uvarint ... | positions |
//	more:           | positions | block ... | (last doc u32, end of block u32) ... | blocks u32 |
//	block:          | docs u8 | width u8 | start of its positions uvarint | their length uvarint | gaps, width bits each |
//	positions:      for each doc, one or more uvarints: gap<<1 | another follows
//
// A block ends at the first leaf boundary after 64 docs, so a leaf's mask always
// comes from one block. Tags have no positions. Before format 5, a block had its positions after its gaps.
const (
	shortList    = 64
	maxBlockDocs = shortList + leafDocs
	skipBytes    = 8
)

// list is where a term's postings are. The zero value has no docs.
type list struct {
	extent
	docs uint32
}

// isTag tells tags, which start with a control character, from words.
func isTag[T string | []byte](term T) bool { return len(term) > 0 && term[0] < ' ' }

// appendPositions encodes the ascending positions of a word in one doc.
func appendPositions(dst []byte, positions []uint32) []byte {
	last := uint32(0)
	for i, p := range positions {
		v := uint64(p-last) << 1
		if i < len(positions)-1 {
			v |= 1
		}
		dst, last = binary.AppendUvarint(dst, v), p
	}
	return dst
}

// listWriter writes one list after another.
type listWriter struct {
	out       *pageWriter
	apart     bool // positions come before all blocks, as in format 5
	list      list
	floor     uint32 // the lowest doc that may come next
	gaps      []uint32
	positions []byte
	skips     []byte
	blocks    []byte // which wait for the last positions
}

// add appends a doc, above all earlier ones, with its encoded positions.
func (w *listWriter) add(doc uint32, positions []byte) {
	if w.list.docs == 0 {
		w.list.At = w.out.offset()
	}
	if len(w.gaps) >= shortList && doc>>leafBits != (w.floor-1)>>leafBits {
		w.closeBlock()
	}
	w.gaps = append(w.gaps, doc-w.floor)
	if len(positions) == 1 {
		w.positions = append(w.positions, positions[0])
	} else {
		w.positions = append(w.positions, positions...)
	}
	w.floor = doc + 1
	w.list.docs++
}

func (w *listWriter) closeBlock() {
	width := bits.Len32(slices.Max(w.gaps))
	b := append(w.blocks, byte(len(w.gaps)), byte(width))
	if w.apart {
		e := w.out.write(w.positions)
		b = binary.AppendUvarint(binary.AppendUvarint(b, e.At-w.list.At), e.Len)
	}
	pending, held := uint64(0), 0
	for _, gap := range w.gaps {
		pending |= uint64(gap) << held
		if held += width; held >= 32 {
			b, pending, held = le.AppendUint32(b, uint32(pending)), pending>>32, held-32
		}
	}
	for ; held > 0; held -= 8 {
		b, pending = append(b, byte(pending)), pending>>8
	}
	if w.blocks = b; !w.apart {
		w.blocks = append(b, w.positions...)
	}
	w.skips = le.AppendUint32(le.AppendUint32(w.skips, w.floor-1), w.out.narrow(uint64(len(w.blocks)), "the postings of one term"))
	w.gaps, w.positions = w.gaps[:0], w.positions[:0]
}

// finish ends the list. If it has no docs, nothing was written.
func (w *listWriter) finish() list {
	if w.list.docs > shortList {
		w.closeBlock()
		w.out.write(w.blocks)
		w.out.write(le.AppendUint32(w.skips, uint32(len(w.skips)/skipBytes)))
		w.out.narrow(w.out.offset()-w.list.At, "the postings of one term")
		w.blocks = w.blocks[:0]
	} else {
		for _, gap := range w.gaps {
			w.out.buf = binary.AppendUvarint(w.out.buf, uint64(gap))
		}
		w.out.buf = append(w.out.buf, w.positions...)
	}
	l := w.list
	l.Len = w.out.offset() - l.At
	w.list, w.floor, w.gaps, w.positions, w.skips = list{}, 0, w.gaps[:0], w.positions[:0], w.skips[:0]
	return l
}
