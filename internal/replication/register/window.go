package register

import "slices"

const (
	// Limit is the most bytes of entries that a witness holds for one archive. The last deleteRoom are for deletes.
	Limit, deleteRoom = 64 << 20, 1 << 20
	// Overrun is how much a witness takes beyond its Room, for the writes that were on their way, and for deletes.
	Overrun = 16 << 20
	// batchSize is about the most bytes of entries in one message.
	batchSize = 1 << 20
	// entryOverhead is what an entry counts for beyond its bytes.
	entryOverhead = 48
)

// window is a tail, and sealed entries from just above its floor.
type window struct {
	tail    *Tail
	entries [][]byte
	bytes   int
}

var noTail Tail

// next returns the sequence of the first entry that is lacking.
func (w *window) next() uint64 { return w.tail.Floor + uint64(len(w.entries)) + 1 }

func (w *window) whole() bool { return w.next() > w.tail.Seq }

// sharedWith returns the window of another tail, with those of its first entries that this one has.
func (w *window) sharedWith(t *Tail) window {
	last, ok := t.shared(w.tail.Floor, w.next()-1, w.tail.runOf)
	if !ok || t.Floor < w.tail.Floor {
		return window{tail: t}
	}
	from, to := t.Floor-w.tail.Floor, last-w.tail.Floor
	part := window{t, w.entries[from:to], w.bytes - sizeOf(w.entries[:from]) - sizeOf(w.entries[to:])}
	if len(part.entries) < len(w.entries) { // which also lets go of the others
		part.entries = slices.Clone(part.entries)
	}
	return part
}

// extend adds those of some entries, which begin at from, that come next.
func (w *window) extend(from uint64, entries [][]byte) {
	for i, e := range entries {
		if from+uint64(i) == w.next() && !w.whole() && w.bytes < 2*Limit {
			w.entries, w.bytes = append(w.entries, e), w.bytes+len(e)+entryOverhead
		}
	}
}

// batch returns entries from a sequence on, or none if the window lacks that.
func (w *window) batch(from uint64) [][]byte {
	if from <= w.tail.Floor || from >= w.next() {
		return nil
	}
	rest, n := w.entries[from-w.tail.Floor-1:], 0
	for size := 0; n < len(rest) && size < batchSize && (n == 0 || len(rest[n]) < batchSize); n++ { // a long entry goes alone
		size += len(rest[n])
	}
	return rest[:n]
}

// genuine reports whether the entries of a whole window are those that its tail was signed for.
func (w *window) genuine() bool { return w.tail.floorChain.over(w.entries) == w.tail.lastChain }

func (c chain) over(entries [][]byte) chain {
	for _, e := range entries {
		c = c.with(e)
	}
	return c
}

func sizeOf(entries [][]byte) (bytes int) {
	for _, e := range entries {
		bytes += len(e) + entryOverhead
	}
	return bytes
}
