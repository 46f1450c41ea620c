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

	open   numberedUses // since the last chunk was closed. Those of one term are in order
	first  uint32       // the first open doc
	chunks []useChunk
	common commonTerms
	count  int // of all uses

	// waiting is the open uses whose terms are yet to be looked up in the lexicon, and waitingText those terms.
	waiting     []waitingUse
	waitingText []byte

	// Of one group of docs.
	text  []byte
	ends  []int32 // of its words
	words []int   // of each doc: how many it and those before it have
	marks []byte
	forms []earlyTerm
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

// add takes the next docs, and sets the length in words of each one's row.
func (v *inverter) add(first uint32, records []*record.Record, rows []row) {
	const groupDocs, groupBytes = 256, 8 << 10 // whose words are looked up together
	for len(records) > 0 {
		if len(v.open.uses) >= chunkUses || len(v.open.uses) > 0 && first+groupDocs-v.first > chunkDocs {
			v.closeChunk()
		}
		if len(v.open.uses) == 0 {
			v.first = first
		}
		v.text, v.ends, v.words = v.text[:0], v.ends[:0], v.words[:0]
		n := 0
		for ; n < min(len(records), groupDocs) && len(v.text) < min(groupBytes, chunkUses); n++ {
			v.addTags(first+uint32(n), records[n].Tags)
			v.cutWords(records[n].Text)
		}
		v.addWords(first, records[:n], rows)
		first, records, rows = first+uint32(n), records[n:], rows[n:]
	}
}

// extend adds so many open uses, which are yet to be set, and returns the index of the first.
func (v *inverter) extend(n int) (at int) {
	at = len(v.open.uses)
	v.open.grow(n)
	v.open.terms, v.open.uses, v.count = v.open.terms[:at+n], v.open.uses[:at+n], v.count+n
	return at
}

func (v *inverter) addTags(doc uint32, tags []string) {
	at := v.extend(len(tags))
	for i, tag := range tags {
		v.lookUp(at+i, tag)
		v.open.uses[at+i] = firstUse(doc)
	}
}

// cutWords adds a doc's text to that of the group, and finds the ends of its words: the bytes that are a space or less.
func (v *inverter) cutWords(text string) {
	const block = 64
	if text != "" {
		start, ends := len(v.text), v.ends
		padded := append(append(v.text, text...), wordPadding...)
		v.text = padded[:start+len(text)+1]
		for at := start; at < len(v.text); at += block {
			found, _ := cpu.CompareBytes((*[block]byte)(padded[at:]), ' '+1)
			for ; found != 0; found &= found - 1 {
				ends = append(ends, int32(at+bits.TrailingZeros64(found)))
			}
		}
		v.ends = ends
	}
	v.words = append(v.words, len(v.ends))
}

// wordPadding ends the last word of a text, and leaves room for wide loads.
var wordPadding = append([]byte{'\n'}, slices.Repeat([]byte{'x'}, 64)...)

// addWords adds the uses of the words that have been cut.
func (v *inverter) addWords(first uint32, records []*record.Record, rows []row) {
	at, from := v.extend(len(v.ends)), 0
	v.lookUpWords(at)
	for i, r := range records {
		to := v.words[i]
		uses := v.open.uses[at+from : at+to]
		shared := placeWords(uses, firstUse(first+uint32(i)), v.text, v.ends[from:to])
		if rows[i].words = uint32(len(uses)) - r.Radicals; v.entries != nil {
			noteNeighbours(uses, v.marks[from:to], shared)
			v.entries.AddRecord(r, int(rows[i].words))
		}
		from = to
	}
}

// lookUpWords sets the marks of the group's words, and their terms, which are the open ones from an index on.
func (v *inverter) lookUpWords(at int) {
	const atOnce = 1024
	startOf := func(word int) int32 {
		if word == 0 {
			return 0
		}
		return v.ends[word-1] + 1
	}
	v.marks = slices.Grow(v.marks[:0], len(v.ends))[:len(v.ends)]
	for first := 0; first < len(v.ends); first += atOnce {
		v.forms = appendEarlyForms(v.forms[:0], v.text[:cap(v.text)], startOf(first), v.ends[first:min(first+atOnce, len(v.ends))])
		numbers := v.open.terms[at+first:][:len(v.forms)]
		v.early.tryOnce(v.forms, numbers, v.marks[first:])
		for i, number := range numbers {
			if word := first + i; number == 0 {
				v.marks[word] = v.lookUp(at+word, wire.Lent(v.text[startOf(word):v.ends[word]]))
			}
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
	const atOnce = 256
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
