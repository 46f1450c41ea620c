package summary

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/cpu"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
	"tidewater/internal/summary/cells"
)

// keyer gathers the keys of records, which must come in the order of later.
type keyer struct {
	entries []packed // all but the terms, in no order and with repeats
	terms   []term
	// slots is an open hash table of terms, at most three quarters full. A map took twice as long, and a word's key is a hash already.
	slots  []termSlot
	spans  []record.Span // of the records, each once
	uses   []use         // the first MaxSpans of each term
	tokens []token       // of the latest record
}

// term is a Usage in the making. It names spans by their index in keyer.spans.
type term struct {
	hash       uint64 // of its first word. Another word may have the same key, and needs prefixes of its own
	neighbours Neighbours
	n          int32 // how many spans it has
	last       int32 // the span of its last record
	earliest   int32 // of the spans that its last stands for, the one that starts first
}

// use is a term in a span, by their indexes.
type use struct{ term, span int32 }

// token is a word of a text, and where it ends.
type token struct {
	hash uint64
	end  int
}

// termSlot has the high half of a term's key, and one more than its index. It is free if that is 0.
type termSlot struct{ high, term uint32 }

// newKeyer makes room for records with so many bytes of text.
func newKeyer(text int) *keyer {
	words := text/wordBytes + 4
	terms := min(words, 1<<15)
	return &keyer{
		entries: make([]packed, 0, min(text/2, 1<<18)), terms: make([]term, 0, terms),
		slots: make([]termSlot, 2<<bits.Len(uint(terms-1))), tokens: make([]token, 0, min(words, 64)), uses: make([]use, 0, min(words, 1<<18)),
	}
}

// slot returns the slot of a term's key, or the free one where it belongs.
func (k *keyer) slot(key Key) *termSlot {
	high := uint32(key >> 32)
	for i := int(high); ; i++ {
		if s := &k.slots[i&(len(k.slots)-1)]; s.term == 0 || s.high == high && newKey(k.terms[s.term-1].hash, Term) == key {
			return s
		}
	}
}

func (k *keyer) grow() {
	k.slots = make([]termSlot, 2*len(k.slots))
	for i := range k.terms {
		key := newKey(k.terms[i].hash, Term)
		*k.slot(key) = termSlot{uint32(key >> 32), uint32(i + 1)}
	}
}

func (k *keyer) add(r *record.Record, span record.Span, places []cells.Place) {
	if last := len(k.spans) - 1; last < 0 || k.spans[last] != span {
		k.spans = append(k.spans, span)
	}
	k.split(r.Text)
	for _, tag := range r.Tags {
		k.addTerm(xxh3.HashString(tag), places)
	}
	k.entries = append(k.entries, packed{key: IDKey(r.ID)})
	k.addText(r.Text, places)
}

// split finds the tokens of a text, and brings what addText will read of them into the cache.
func (k *keyer) split(text string) {
	k.tokens = k.tokens[:0]
	for start, end := 0, 0; start < len(text); start = end + 1 {
		end = start + record.WordLen(text[start:])
		hash := xxh3.HashString(text[start:end])
		k.tokens = append(k.tokens, token{hash, end})
		cpu.PrefetchAt(&k.slots[int(hash>>32)&(len(k.slots)-1)])
	}
	for _, t := range k.tokens {
		if s := k.slots[int(t.hash>>32)&(len(k.slots)-1)]; s.term != 0 {
			cpu.PrefetchAt(&k.terms[s.term-1])
		}
	}
}

// addText adds the tokens with their neighbours. A word that shares its position with others may have any.
func (k *keyer) addText(text string, places []cells.Place) {
	var before, here Neighbours // the words at the last position, and so far at this one
	last := -1                  // the term at the last position, if it was alone there
	start := 0
	for _, t := range k.tokens {
		key, end, word, known := newKey(t.hash, Term), t.end, text[start:t.end], len(k.terms)
		start = end + 1
		i := k.addTerm(t.hash, places)
		for size := MinPrefix; (i == known || k.terms[i].hash != t.hash) && size <= min(len(word), maxPrefix); size++ {
			k.entries = append(k.entries, packed{key: PrefixKey(word[:size])})
		}
		if last >= 0 {
			k.terms[last].neighbours |= After(key)
		}
		switch goesOn := end < len(text) && (text[end] == words.Also || text[end] == words.Then); {
		case goesOn:
			k.terms[i].neighbours, here = AllNeighbours, here|Before(key)
			continue
		case here != 0:
			k.terms[i].neighbours, last = AllNeighbours, -1
		default:
			k.terms[i].neighbours, last = k.terms[i].neighbours|before, i
		}
		if before, here = here|Before(key), 0; end < len(text) && text[end] == '\n' {
			before, last = 0, -1
		}
	}
}

// addTerm adds a use in the latest record, and returns the term's index.
func (k *keyer) addTerm(hash uint64, places []cells.Place) int {
	key, span := newKey(hash, Term), int32(len(k.spans)-1)
	for _, p := range places {
		k.entries = append(k.entries, packed{key.At(p), int64(k.spans[span].End)})
	}
	s := k.slot(key)
	i := int(s.term) - 1
	if i < 0 {
		i, k.terms = len(k.terms), append(k.terms, term{hash: hash, last: -1})
		if *s = (termSlot{uint32(key >> 32), uint32(i + 1)}); 4*len(k.terms) > 3*len(k.slots) {
			k.grow()
		}
	}
	switch t := &k.terms[i]; {
	case t.last == span:
	case t.n < MaxSpans:
		k.uses = append(k.uses, use{int32(i), span})
		t.n, t.last, t.earliest = t.n+1, span, span
	case k.spans[span].Start < k.spans[t.earliest].Start:
		t.earliest = span
	}
	return i
}

// finish returns the keys.
func (k *keyer) finish() Run {
	next, byTerm := make([]int32, len(k.terms)+1), make([]int32, len(k.uses))
	for i := range k.terms {
		next[i+1] = next[i] + k.terms[i].n
	}
	for _, u := range k.uses {
		byTerm[next[u.term]] = u.span
		next[u.term]++
	}
	run := Run{entries: k.entries, uses: make([]byte, 0, 10*len(k.terms)+4*len(k.uses))}
	var u Usage
	for _, t := range k.terms {
		u.Neighbours, u.n = t.neighbours, int(t.n)
		for i, span := range byTerm[:t.n] {
			u.spans[i] = k.spans[span]
		}
		byTerm = byTerm[t.n:]
		u.spans[u.n-1].Start = k.spans[t.earliest].Start
		from := len(run.uses)
		run.uses = u.append(run.uses)
		run.entries = append(run.entries, packed{newKey(t.hash, Term), locate(from, len(run.uses))})
	}
	run.entries = normalize(run.entries)
	return run
}
