package index

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/radix"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
)

// inverter builds postings: it takes each doc's terms in turn, and then writes each term's docs.
type inverter struct {
	terms lexicon // it has every term's text, and finds the long ones
	// short finds the words of up to shortWord bytes, with one cache miss each. It is an open hash table, at most half full.
	short       []shortSlot
	occurrences []occurrence // in order of doc and position

	// Of one doc.
	text  []byte
	words []textWord
	// For write.
	sorted []uint64
}

type occurrence struct{ term, doc, position uint32 }

const shortWord = 12

// shortSlot has a word's bytes, padded with zeros, which no word has. It is free if low is 0.
type shortSlot struct {
	low        uint64
	high, term uint32
}

// textWord is the n bytes of a doc's text from at. The other fields are for a short one.
type textWord struct {
	low               uint64
	high, home, at, n uint32
}

// shortSeeds keep anybody from choosing words that collide. Nothing that is written depends on them.
var shortSeeds = [2]uint64{rand.Uint64(), rand.Uint64() | 1<<63} //nolint:gosec // seeded by the system, and never shown

func (v *inverter) home(low uint64, high uint32) uint32 {
	over, under := bits.Mul64(low^shortSeeds[0], uint64(high)^shortSeeds[1])
	return uint32((over^under)*mixer>>32) & uint32(len(v.short)-1)
}

func newInverter(records []*record.Record) *inverter {
	size := 0
	for _, r := range records {
		size += strings.Count(r.Text, " ") + strings.Count(r.Text, "\n") + 1 + len(r.Tags)
	}
	v := &inverter{occurrences: make([]occurrence, 0, size)}
	v.reserve(min(size/4, 1<<15))
	return v
}

// reserve makes room in short for n words.
func (v *inverter) reserve(n int) {
	old := v.short
	v.short = make([]shortSlot, 2<<bits.Len(uint(n)))
	for _, slot := range old {
		if slot.low != 0 {
			*v.slotFor(&textWord{low: slot.low, high: slot.high, home: v.home(slot.low, slot.high)}) = slot
		}
	}
}

// slotFor returns the slot that holds a short word, or the free one where it belongs.
func (v *inverter) slotFor(w *textWord) *shortSlot {
	for i := w.home; ; i = (i + 1) & uint32(len(v.short)-1) {
		if slot := &v.short[i]; slot.low == w.low && slot.high == w.high || slot.low == 0 {
			return slot
		}
	}
}

// positionSteps is how far the byte after a word moves the position. One is skipped after a field, so that no phrase spans two.
var positionSteps = [256]uint8{' ': 1, '\n': 2}

// add takes the next doc and returns its length in words.
func (v *inverter) add(doc uint32, r *record.Record) (length uint32) {
	for _, tag := range r.Tags {
		v.occurrences = append(v.occurrences, occurrence{v.terms.intern(NewKey(tag)), doc, 0})
	}
	v.text = append(append(v.text[:0], r.Text...), make([]byte, slotBytes)...)
	occurrences, position := v.occurrences, uint32(0)
	for at := 0; at < len(r.Text); length += uint32(len(v.words)) {
		at = v.cutWords(at)
		for i := range v.words {
			w, term := &v.words[i], uint32(0)
			if w.n-1 >= shortWord {
				term = v.terms.intern(keyOf(v.text[w.at:][:w.n]))
			} else {
				slot := v.slotFor(w)
				if slot.low == 0 {
					*slot = shortSlot{w.low, w.high, v.terms.push(wire.Lent(v.text[w.at:][:w.n]))}
				}
				term = slot.term
			}
			occurrences = append(occurrences, occurrence{term, doc, position})
			position += uint32(positionSteps[v.text[w.at+w.n]])
		}
	}
	v.occurrences = occurrences
	return length - r.Radicals
}

// cutWords sets words to the next few of text, from an offset, and prefetches their slots. It returns the offset after them.
func (v *inverter) cutWords(at int) int {
	const most = 64
	if 2*(v.terms.len()+most) > len(v.short) {
		v.reserve(v.terms.len() + most)
	}
	text, words := v.text, v.words[:0]
	for at < len(text)-slotBytes && len(words) < most {
		// A word ends at the first byte that is a space or less.
		b := (*[slotBytes]byte)(text[at:])
		low, high := le.Uint64(b[:]), le.Uint64(b[8:])
		n := bytesBefore((low-(' '+1)*eachByte)&^low&byteTops, (high-(' '+1)*eachByte)&^high&byteTops)
		low, high = low&firstBytes[n][0], high&firstBytes[n][1]
		if n == slotBytes {
			n = record.WordLen(wire.Lent(text[at:]))
		}
		words = append(words, textWord{low, uint32(high), v.home(low, uint32(high)), uint32(at), uint32(n)})
		at += n + 1
	}
	for i := range words {
		cpu.PrefetchLine(&v.short[words[i].home])
	}
	v.words = words
	return at
}

// bytesBefore returns how many bytes of two words come before the first that has a bit set, without a branch.
func bytesBefore(low, high uint64) int {
	n := bits.TrailingZeros64(low)
	return (n + bits.TrailingZeros64(high)&-(n>>6)) >> 3
}

// firstBytes has the masks of the first n bytes of two words.
var firstBytes = func() (masks [slotBytes + 1][2]uint64) {
	for n := range masks {
		masks[n] = [2]uint64{1<<(8*n) - 1, 1<<(8*max(n-8, 0)) - 1}
	}
	return masks
}()

// write gives a dictionary every term, and leaves the inverter empty.
func (v *inverter) write(d *dictionary) {
	// A counting sort by term keeps each term's occurrences in order.
	starts := make([]uint32, v.terms.len()+2)
	for i := range v.occurrences {
		starts[v.occurrences[i].term+2]++
	}
	for t := 1; t < len(starts); t++ {
		starts[t] += starts[t-1]
	}
	sorted := slices.Grow(v.sorted[:0], len(v.occurrences))[:len(v.occurrences)]
	for _, o := range v.occurrences {
		next := &starts[o.term+1]
		sorted[*next] = uint64(o.doc)<<32 | uint64(o.position)
		*next++
	}
	var p termPostings
	for _, t := range v.termOrder() {
		term := v.terms.text(t)
		if p.encode(sorted[starts[t]:starts[t+1]]); isTag(term) {
			p.positions = p.positions[:0]
		}
		d.addTerm(term, &p)
	}
	clear(v.short)
	v.terms.reset()
	v.sorted, v.occurrences = sorted, v.occurrences[:0]
}

// encode sets p to some ascending uses of a term. Each has a doc in its high half, and a position in its low one.
func (p *termPostings) encode(uses []uint64) {
	docs, positions := slices.Grow(p.docs[:0], len(uses))[:len(uses)], p.positions[:0]
	n, last := 0, uint32(0)
	for i, use := range uses {
		next := ^use
		if i+1 < len(uses) {
			next = uses[i+1]
		}
		more := uint32(bit((next^use)>>32 == 0))
		positions = binary.AppendUvarint(positions, uint64(uint32(use)-last)<<1|uint64(more))
		docs[n] = uint32(use >> 32)
		n, last = n+int(1-more), uint32(use)&-more
	}
	p.docs, p.positions = docs[:n], positions
}

func (v *inverter) termOrder() []uint32 {
	order := make([]uint32, v.terms.len())
	for t := range order {
		order[t] = uint32(t)
	}
	radix.Sort(order,
		func(t uint32) uint64 { return sortKey(v.terms.text(t)) },
		func(a, b uint32) int { return bytes.Compare(v.terms.text(a), v.terms.text(b)) })
	return order
}

// appendTermKeys appends a record's tags, and then its words.
func appendTermKeys(keys []Key, r *record.Record) []Key {
	for _, tag := range r.Tags {
		keys = append(keys, NewKey(tag))
	}
	for word := range r.Words() {
		keys = append(keys, NewKey(word))
	}
	return keys
}
