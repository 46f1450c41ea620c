package index

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	keys "tidewater/internal/summary/entry"
)

// earlyTerms is a table of the first short terms that an inverter meets. Frequent words come early, so it finds nearly all
// uses, and stays in the CPU's cache however many rare words follow. It never grows.
type earlyTerms struct {
	slots []uint16    // an open hash table of numbers, at most a quarter full. 0 is free
	terms []earlyTerm // by number in the inverter's lexicon
}

// earlyTerm is a term's bytes, padded with zeros, and in the last byte its mark.
type earlyTerm struct{ low, high uint64 }

const mostEarly = 1 << 15

// noTerm equals none: it stands for number 0, and for the terms that are too long for the table.
var noTerm = earlyTerm{0, 1}

// earlySeeds keep anybody from choosing words that collide. Nothing that is written depends on them.
var earlySeeds = [2]uint64{rand.Uint64(), rand.Uint64() | 1<<63} //nolint:gosec // seeded by the system, and never shown

func newEarlyTerms(expected int) earlyTerms {
	room := 1 << bits.Len(uint(min(expected, mostEarly-1)|15))
	return earlyTerms{make([]uint16, 4*room), append(make([]earlyTerm, 0, room), noTerm)}
}

func (e *earlyTerms) full() bool { return len(e.terms) == cap(e.terms) }

func (e *earlyTerms) reset() {
	clear(e.slots)
	e.terms = e.terms[:1]
}

func (t earlyTerm) hash() uint {
	over, under := bits.Mul64(t.low^earlySeeds[0], t.high^earlySeeds[1])
	return uint((over ^ under) * mixer >> 32)
}

func (t earlyTerm) is(o earlyTerm) bool { return (t.low^o.low)|(t.high^o.high)<<8 == 0 }

func (t earlyTerm) mark() byte { return byte(t.high >> 56) }

// markOf returns one more than the bit that a word has among the neighbours of others.
func markOf(word Key) byte {
	return byte(1 + keys.Before(keys.WordKeyOfHash(uint64(word.high)<<32|uint64(word.hash))))
}

// earlyForm returns a term as the table has it, but for the mark, if it can be in the table.
func earlyForm(term string) (_ earlyTerm, ok bool) {
	var b [slotBytes]byte
	copy(b[:], term)
	return earlyTerm{le.Uint64(b[:]), le.Uint64(b[8:])}, len(term) > 0 && len(term) < slotBytes && term[len(term)-1] != 0
}

// slotFor returns the slot that has a term's number, or the free one where it belongs.
func (e *earlyTerms) slotFor(t earlyTerm) *uint16 {
	for i := t.hash(); ; i++ {
		if slot := &e.slots[i&uint(len(e.slots)-1)]; *slot == 0 || e.terms[*slot].is(t) {
			return slot
		}
	}
}

// tryOnce looks in one slot for each of some words, and sets their numbers and marks. Where it is wrong, the number is 0.
// Each step is a short loop with no branch, so that many cache misses overlap.
func (e *earlyTerms) tryOnce(words []earlyTerm, numbers []uint32, marks []byte) {
	slots, terms := e.slots, e.terms
	numbers, marks = numbers[:len(words)], marks[:len(words)]
	for i, word := range words {
		numbers[i] = uint32(word.hash() & uint(len(slots)-1))
	}
	for i, home := range numbers {
		numbers[i] = uint32(slots[home])
	}
	for i, number := range numbers {
		marks[i] = terms[number].mark()
	}
	for i, word := range words {
		have := terms[numbers[i]]
		numbers[i] &= uint32(bit((have.low^word.low)|(have.high&(1<<56-1)^word.high) != 0)) - 1
	}
}

// appendEarlyForms appends those of the words that end at some offsets of a padded text. That of a long word is of no term.
func appendEarlyForms(dst []earlyTerm, text []byte, start int32, ends []int32) []earlyTerm {
	dst = slices.Grow(dst, len(ends))
	words := dst[len(dst):][:len(ends)]
	for i, end := range ends {
		b, mask := (*[slotBytes]byte)(text[start:]), &firstBytes[min(uint32(end-start), slotBytes)]
		words[i], start = earlyTerm{le.Uint64(b[:]) & mask[0], le.Uint64(b[8:]) & mask[1]}, end+1
	}
	return dst[:len(dst)+len(ends)]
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
