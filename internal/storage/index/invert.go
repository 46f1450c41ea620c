package index

import (
	"math/bits"
	"slices"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	keys "tidewater/internal/summary/entry"
)

// inverter builds postings: it takes each doc's terms in turn, and then writes each term's docs. This file turns a doc's
// text into uses of numbered terms, and uses.go sorts those by term.
type inverter struct {
	terms lexicon // it numbers every term, and finds those that early lacks. Number 0 is none
	early earlyTerms
	// entries, unless it is nil, is given every doc and every term, with its neighbours.
	entries *keys.Postings

	open   numberedUses // since the last chunk was closed, in order of doc and position
	chunks []useChunk
	common commonTerms
	count  int // of all uses

	// waiting is the open uses whose terms are yet to be looked up in the lexicon, and waitingText those terms.
	waiting     []waitingUse
	waitingText []byte

	// Of one doc.
	text  []byte
	ends  []int32 // of its words
	marks []byte
}

type waitingUse struct {
	hash        uint32
	at, textEnd int
}

// newInverter returns one for about so many uses of terms. That only sizes its tables.
func newInverter(uses int, entries *keys.Postings) *inverter {
	v := &inverter{early: newEarlyTerms(uses / 2), entries: entries}
	v.open.grow(min(uses, chunkUses+chunkUses/64))
	v.terms.push("")
	return v
}

// add takes the next doc and returns its length in words.
func (v *inverter) add(doc uint32, r *record.Record) (length uint32) {
	if len(v.open.uses) >= chunkUses || len(v.open.uses) > 0 && doc-v.open.uses[0].doc() >= chunkDocs {
		v.closeChunk()
	}
	v.cutWords(r.Text)
	at, n := len(v.open.uses), len(r.Tags)+len(v.ends)
	v.open.grow(n)
	v.open.terms, v.open.uses, v.count = v.open.terms[:at+n], v.open.uses[:at+n], v.count+n
	for _, tag := range r.Tags {
		v.lookUp(at, tag)
		v.open.uses[at], at = firstUse(doc), at+1
	}
	v.lookUpWords(at)
	shared := placeWords(v.open.uses[at:], firstUse(doc), v.text, v.ends)
	length = uint32(len(v.ends)) - r.Radicals
	if v.entries != nil {
		noteNeighbours(v.open.uses[at:], v.marks, shared)
		v.entries.AddRecord(r, int(length))
	}
	return length
}

// cutWords sets text to a padded copy, and finds the ends of its words: the bytes that are a space or less.
func (v *inverter) cutWords(text string) {
	const block = 64
	padded, ends := append(append(v.text[:0], text...), wordPadding...), v.ends[:0]
	for at := 0; at <= len(text) && text != ""; at += block {
		found, _ := cpu.CompareBytes((*[block]byte)(padded[at:]), ' '+1)
		for ; found != 0; found &= found - 1 {
			ends = append(ends, int32(at+bits.TrailingZeros64(found)))
		}
	}
	v.text, v.ends, v.marks = padded, ends, slices.Grow(v.marks[:0], len(ends))[:len(ends)]
}

// wordPadding ends the last word of a text, and leaves room for wide loads.
var wordPadding = append([]byte{'\n'}, slices.Repeat([]byte{'x'}, 64)...)

// lookUpWords sets the marks of the doc's words, and their terms, which are the open ones from an index on.
func (v *inverter) lookUpWords(at int) {
	const atOnce = 64
	startOf := func(word int) int32 {
		if word == 0 {
			return 0
		}
		return v.ends[word-1] + 1
	}
	for first := 0; first < len(v.ends); first += atOnce {
		ends := v.ends[first:min(first+atOnce, len(v.ends))]
		for missed := v.early.tryOnce(v.text, startOf(first), ends, v.open.terms[at+first:], v.marks[first:]); missed != 0; missed &= missed - 1 {
			word := first + bits.TrailingZeros64(missed)
			v.marks[word] = v.lookUp(at+word, wire.Lent(v.text[startOf(word):v.ends[word]]))
		}
	}
}

// lookUp sets the term of an open use, now or before the chunk is closed, and returns its mark.
func (v *inverter) lookUp(at int, term string) (mark byte) {
	form, short := earlyForm(term)
	var slot *uint16
	if short {
		if slot = v.early.slotFor(form); *slot != 0 {
			v.open.terms[at] = uint32(*slot)
			return v.early.terms[*slot].mark()
		}
	}
	key := NewKey(term)
	switch mark = markOf(key); {
	case v.early.full():
		v.putOff(at, key)
	case short:
		v.open.terms[at] = v.terms.push(term)
		*slot, v.early.terms = uint16(v.open.terms[at]), append(v.early.terms, earlyTerm{form.low, form.high | uint64(mark)<<56})
	default:
		if v.open.terms[at] = v.terms.intern(key); v.terms.len() > len(v.early.terms) {
			v.early.terms = append(v.early.terms, noTerm)
		}
	}
	return mark
}

// putOff has a use wait for some others. A look-up in a large lexicon is three cache misses in turn, and theirs then overlap.
func (v *inverter) putOff(at int, term Key) {
	const atOnce = 32
	v.waitingText = append(v.waitingText, term.text...)
	if v.waiting = append(v.waiting, waitingUse{term.hash, at, len(v.waitingText)}); len(v.waiting) == atOnce {
		v.lookUpWaiting()
	}
}

func (v *inverter) lookUpWaiting() {
	for step := range lexiconSteps {
		for _, w := range v.waiting {
			v.terms.warm(w.hash, step)
		}
	}
	start := 0
	for _, w := range v.waiting {
		v.open.terms[w.at], start = v.terms.intern(Key{text: wire.Lent(v.waitingText[start:w.textEnd]), hash: w.hash}), w.textEnd
	}
	v.waiting, v.waitingText = v.waiting[:0], v.waitingText[:0]
}

// positionSteps is how far the byte after a word moves the position. One is skipped after a field, so that no phrase spans two.
var positionSteps = [256]termUse{' ': nextPosition, '\n': 2 * nextPosition}

// placeWords sets the uses of a doc's words, from the first on, and reports whether some share a position.
func placeWords(uses []termUse, next termUse, text []byte, ends []int32) (shared bool) {
	least := nextPosition
	uses = uses[:len(ends)]
	for i, end := range ends {
		step := positionSteps[text[end]]
		uses[i], next, least = next, next+step, min(least, step)
	}
	return least == 0
}

// noteNeighbours gives the uses of a doc's words the marks of those beside them. A word that shares its position may
// have any neighbours, and counts as any.
func noteNeighbours(uses []termUse, marks []byte, shared bool) {
	if marks = marks[:len(uses)]; len(uses) == 0 {
		return
	}
	for i := 1; shared && i < len(uses); i++ {
		if uses[i] == uses[i-1] {
			marks[i-1], marks[i] = anyMark, anyMark
		}
	}
	last, before := uses[0], termUse(0)
	for i := 1; i < len(uses); i++ {
		near := termUse(bit(uses[i]-last > nextPosition)) - 1
		uses[i-1], last, before = last|before<<8|termUse(marks[i])&near, uses[i], termUse(marks[i-1])&near
	}
	uses[len(uses)-1] |= before << 8
	for i := 0; shared && i < len(uses); i++ {
		if marks[i] == anyMark {
			uses[i] |= anyMark<<8 | anyMark
		}
	}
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
