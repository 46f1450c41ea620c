package index

import "slices"

// bodyWriter codes bodies, one after another. It cuts each into pieces, and looks up the phrases of many together.
type bodyWriter struct {
	symbolWriter // which has the coded bodies, whether or not they are packed
	ends         []int
	cut          cutter

	// The pieces that wait to be written, and the bodies that they are of.
	waiting []piece
	parts   []bodyPart
	keys    []phraseKey
	slots   []uint16
	fetched byte // keeps loads that are only for the cache
}

// bodyPart is a body whose waiting pieces end at an index. It is last unless more of them will follow.
type bodyPart struct {
	body []byte
	end  int
	last bool
}

// phraseKey is what the slot of a short phrase is in a book, and which waiting piece it is.
type phraseKey struct {
	low, high uint64
	piece     int
}

// encode returns one body alone, which is valid until the next call.
func (w *bodyWriter) encode(body []byte, f *facts) []byte {
	w.reset()
	w.add(body, f)
	w.flush()
	return w.bytes
}

// reset forgets the coded bodies.
func (w *bodyWriter) reset() { w.bytes, w.ends, w.before = w.bytes[:0], w.ends[:0], classEnd }

// coded returns the i'th body since the last reset. It must have been flushed.
func (w *bodyWriter) coded(i int) []byte {
	if i == 0 {
		return w.bytes[:w.ends[0]]
	}
	return w.bytes[w.ends[i-1]:w.ends[i]]
}

func (w *bodyWriter) packs() bool { return w.coder.encodings != nil || w.counts != nil }

// add takes a body, which must not change until the next flush.
func (w *bodyWriter) add(body []byte, f *facts) {
	const atOnce = 1024
	w.cut.start(body, f, w.coder.factual || w.packs(), w.coder.passages)
	for last := false; !last; {
		from := len(w.waiting)
		w.waiting, last = w.cut.appendPieces(w.waiting, atOnce), !w.cut.more()
		w.noteKeys(body, from)
		if w.parts = append(w.parts, bodyPart{body, len(w.waiting), last}); len(w.waiting) >= atOnce {
			w.flush()
		}
	}
}

// noteKeys adds the keys of the short phrases among the last waiting pieces, and looks up the others at once.
func (w *bodyWriter) noteKeys(body []byte, from int) {
	pieces, n := w.waiting, len(w.keys)
	keys := slices.Grow(w.keys, len(pieces)-from)[:n+len(pieces)-from]
	for i := from; i < len(pieces); i++ {
		switch p := &pieces[i]; {
		case p.kind != phrasePiece:
		case p.n < slotBytes && int(p.at)+slotBytes <= len(body):
			low, high := shortPhrase((*[slotBytes]byte)(body[p.at:]), int(p.n))
			keys[n], n = phraseKey{low, high, i}, n+1
		default:
			p.value = int32(*w.coder.slot(body[p.at:], int(p.n))) - 1
		}
	}
	w.keys = keys[:n]
}

// findKeys sets the value of each piece that has a key. It first tries one slot for each, in short loops with no branch,
// so that many cache misses overlap. The commonest phrases were the first to get their slots.
func (w *bodyWriter) findKeys() {
	c, keys := w.coder, w.keys
	slots := slices.Grow(w.slots[:0], len(keys))[:len(keys)]
	for i := range keys {
		slots[i] = shortHome(keys[i].low, keys[i].high)
	}
	for i, home := range slots {
		slots[i] = c.slots[home]
	}
	for i := 0; i < len(slots) && len(c.book) > 0; i++ {
		w.fetched |= c.book[(max(int(slots[i]), 1)-1)*slotBytes]
	}
	for i, slot := range slots {
		k := &keys[i]
		if slot != 0 && !c.book.isShort(int(slot)-1, k.low, k.high) {
			slot = *c.shortSlot(k.low, k.high)
		}
		w.waiting[k.piece].value = int32(slot) - 1
	}
	w.keys, w.slots = keys[:0], slots
}

// flush writes all that waits.
func (w *bodyWriter) flush() {
	w.findKeys()
	from := 0
	for _, part := range w.parts {
		if !w.packs() {
			w.bytes = appendCodes(w.bytes, part.body, w.waiting[from:part.end])
		} else if w.pieces(part.body, w.waiting[from:part.end]); part.last {
			w.class(classEnd)
			w.bitWriter = bitWriter{bytes: w.finish()}
		}
		if from = part.end; part.last {
			w.ends = append(w.ends, len(w.bytes))
		}
	}
	w.waiting, w.parts = w.waiting[:0], w.parts[:0]
}
