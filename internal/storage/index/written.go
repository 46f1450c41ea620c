package index

import (
	"cmp"
	"math/bits"
)

// The section "written" has the sequence of the write that made each doc. It is empty in a segment that was made before
// its sequence was known, whose docs all have that of Part.Written. A merge forgets the sequences up to Output.Horizon,
// and gives all those docs the greatest of them, which is the floor. So old records cost nothing.
//
//	section: | bits of each block ... | head of each block ... | floor u64 |     or the floor alone
//	head:    | offset of its bits u64 | least sequence u64 | greatest u64 |      all 0 if no doc has one
//	bits:    | which docs have a sequence u64 × 16 | for each of those, its sequence less the least |
const (
	writtenSection, writtenVersion = "written", 1

	writtenDocs      = 1024 // in a block
	writtenHeadBytes = 24
)

// writtenWriter makes the section from the sequence of each doc in turn.
type writtenWriter struct {
	horizon, floor, newest uint64
	open                   []uint64
	bits, heads            []byte
}

func (w *writtenWriter) add(seq uint64) {
	if w.newest = max(w.newest, seq); seq <= w.horizon {
		w.floor, seq = max(w.floor, seq), 0
	}
	if w.open = append(w.open, seq); len(w.open) == writtenDocs {
		w.closeBlock()
	}
}

func (w *writtenWriter) closeBlock() {
	var has [writtenDocs / 8]byte
	var least, greatest, at uint64
	for doc, seq := range w.open {
		has[doc/8] |= byte(bit(seq > 0)) << (doc % 8)
		least, greatest = min(least-1, seq-1)+1, max(greatest, seq) // zero wraps around, and so is never the least
	}
	if greatest > 0 {
		at = uint64(len(w.bits))
		out, width := bitWriter{bytes: append(w.bits, has[:]...)}, uint(bits.Len64(greatest-least))
		for _, seq := range w.open {
			if seq > 0 {
				out.putWide(seq-least, width)
			}
		}
		w.bits = out.finish()
	}
	w.heads, w.open = le.AppendUint64(le.AppendUint64(le.AppendUint64(w.heads, at), least), greatest), w.open[:0]
}

func (w *writtenWriter) finish() []byte {
	switch {
	case w.newest == 0:
		return nil
	case w.newest == w.floor:
		return le.AppendUint64(nil, w.floor)
	case len(w.open) > 0:
		w.closeBlock()
	}
	return le.AppendUint64(append(w.bits, w.heads...), w.floor)
}

// writtenReader reads the section, and is quickest for docs in ascending order. It must run under guard.
type writtenReader struct {
	section stretch
	blocks  uint64
	floor   uint64
	block   uint32   // one more than the number of the block in hand
	ofBlock []uint64 // by doc
}

// written returns a reader of the sequences of a part whose default is that.
func (s *reader) written(otherwise uint64) writtenReader {
	e, r := s.layout.section(writtenSection), writtenReader{floor: otherwise}
	if e.version != writtenVersion || e.Len == 0 {
		return r
	}
	r.section = stretch{pages: &s.pages, window: new(window), extent: e.extent}
	if r.floor = le.Uint64(r.section.read(e.Len-8, e.Len)); e.Len > 8 {
		r.blocks, r.ofBlock = uint64(s.layout.Docs+writtenDocs-1)/writtenDocs, make([]uint64, writtenDocs)
	}
	return r
}

func (r *writtenReader) of(doc uint32) uint64 {
	if r.blocks == 0 {
		return r.floor
	}
	if block := doc / writtenDocs; r.block != block+1 {
		r.load(uint64(block))
		r.block = block + 1
	}
	return r.ofBlock[doc%writtenDocs]
}

// head returns that of a block.
func (r *writtenReader) head(block uint64) (start, least, greatest uint64) {
	if r.blocks == 0 {
		return 0, 0, 0
	}
	from := r.section.Len - 8 - (r.blocks-block)*writtenHeadBytes
	head := r.section.read(from, from+writtenHeadBytes)
	return le.Uint64(head), le.Uint64(head[8:]), le.Uint64(head[16:])
}

func (r *writtenReader) load(block uint64) {
	start, least, greatest := r.head(block)
	width, at := uint(bits.Len64(greatest-least)), uint(writtenDocs)
	var b []byte
	if greatest > 0 { // the heads follow, so wide loads stay within the section
		b = r.section.read(start, min(start+uint64(1+width)*writtenDocs/8+16, r.section.Len))
	}
	for doc := range r.ofBlock {
		if r.ofBlock[doc] = r.floor; b != nil && b[doc/8]>>(doc%8)&1 != 0 {
			r.ofBlock[doc], at = least+(uint64(uint32(bitsAt(b, at)))|bitsAt(b, at+32)<<32)&(1<<width-1), at+width
		}
	}
}

// Sequences yields each live doc with the sequence of the write that made it. For a doc written at or before the horizon
// of the last merge, it may yield any later sequence up to that horizon.
func (p Part) Sequences(yield func(doc uint32, seq uint64)) (err error) {
	defer guard(&err, trapFaults())
	of := p.Source.sequences(p.Written)
	for doc := range uint32(p.Source.Len()) {
		if !p.Deleted.Has(doc) {
			yield(doc, of(doc))
		}
	}
	return nil
}

func (s *Segment) sequences(otherwise uint64) func(doc uint32) uint64 {
	return new(s.scanner().written(otherwise)).of
}

// salvagedSequences is sequences for a segment that may be damaged. A doc whose own is lost has the default, which is no earlier.
func (s *Segment) salvagedSequences(otherwise uint64) func(doc uint32) uint64 {
	r, lost := writtenReader{floor: otherwise}, docSet{}
	unlessDamaged(func() { r = s.scanner().written(otherwise) })
	return func(doc uint32) uint64 {
		seq := otherwise
		if block := doc / writtenDocs; !lost.has(block) && !unlessDamaged(func() { seq = r.of(doc) }) {
			lost.add(block)
		}
		return seq
	}
}

func (v *View) sequences(otherwise uint64) func(doc uint32) uint64 {
	return func(doc uint32) uint64 { return cmp.Or(v.docs[doc].seq, otherwise) }
}
