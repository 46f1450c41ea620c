package entry

import (
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/cpu"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
)

// Builder makes a run from records, of which it keeps no part. The zero Builder is empty.
type Builder struct {
	postings Postings
	terms    []term
	// slots is an open hash table of terms, at most half full. A map took twice as long, and a word's key is a hash already.
	slots  []termSlot
	uses   []use
	visits int     // no fewer than the run will have
	tokens []token // of the latest record
}

// term is a word or a tag.
type term struct {
	key        Key
	start      uint64 // a hash of its first bytes. Another word may have the same key, and needs prefixes of its own
	neighbours Neighbours
	records    uint32
	last       uint32 // one more than the number of its last record
}

// use is a term in a record, by their numbers.
type use struct{ term, doc uint32 }

// token is a word of a text, and where it ends.
type token struct {
	key Key
	end int
}

// termSlot has the high half of a term's key, and one more than its index. It is free if that is 0.
type termSlot struct{ high, term uint32 }

// Add covers a record.
func (b *Builder) Add(r *record.Record) {
	if b.slots == nil {
		b.slots = make([]termSlot, 256)
	}
	b.split(r.Text)
	count := len(b.tokens) + len(r.Tags)
	doc := b.postings.AddRecord(r, count)
	b.visits += (count + 1) * len(b.postings.footprint)
	for _, tag := range r.Tags {
		b.addTerm(WordKey(tag), doc)
	}
	b.addText(r.Text, doc)
}

// AddSifted covers some records. It gives sift at least those of their keys that no earlier record had, and leaves out
// the prefixes and ids among those that it does not return.
func (b *Builder) AddSifted(records []*record.Record, sift func([]Key) []Key) {
	terms, keys := len(b.terms), len(b.postings.keys)
	for _, r := range records {
		b.Add(r)
	}
	all := b.postings.keys
	for i := range b.terms[terms:] {
		all = append(all, b.terms[terms+i].key)
	}
	b.postings.keys = append(all[:keys], slices.DeleteFunc(sift(all[keys:]), func(k Key) bool { return k.Kind() == Word })...)
}

// Records returns how many were added.
func (b *Builder) Records() int64 { return int64(len(b.postings.docs)) }

// Size returns about how many bytes b holds, or its run will.
func (b *Builder) Size() int {
	return 28*len(b.postings.docs) + 8*len(b.postings.keys) + 80*len(b.terms) + 8*len(b.uses) + 2*b.visits
}

// slot returns the slot of a term's key, or the free one where it belongs.
func (b *Builder) slot(key Key) *termSlot {
	high := uint32(key >> 32)
	for i := int(high); ; i++ {
		if s := &b.slots[i&(len(b.slots)-1)]; s.term == 0 || s.high == high && b.terms[s.term-1].key == key {
			return s
		}
	}
}

func (b *Builder) grow() {
	b.slots, b.terms, b.uses = make([]termSlot, 2*len(b.slots)), slices.Grow(b.terms, len(b.terms)), slices.Grow(b.uses, len(b.uses))
	for i := range b.terms {
		*b.slot(b.terms[i].key) = termSlot{uint32(b.terms[i].key >> 32), uint32(i + 1)}
	}
}

// split finds the tokens of a text, and brings what addText will read of them into the cache.
func (b *Builder) split(text string) {
	b.tokens = b.tokens[:0]
	for start, end := 0, 0; start < len(text); start = end + 1 {
		end = start + record.WordLen(text[start:])
		key := WordKey(text[start:end])
		b.tokens = append(b.tokens, token{key, end})
		cpu.PrefetchAt(&b.slots[int(key>>32)&(len(b.slots)-1)])
	}
	for _, t := range b.tokens {
		if s := b.slots[int(t.key>>32)&(len(b.slots)-1)]; s.term != 0 {
			cpu.PrefetchAt(&b.terms[s.term-1])
		}
	}
}

// addText adds the tokens with their neighbours. A word that shares its position with others may have any.
func (b *Builder) addText(text string, doc uint32) {
	var room [2][4]Neighbour
	before, shared := room[0][:0], room[1][:0] // the words at the last position, and so far at this one
	last := -1                                 // the term at the last position, if it was alone there
	from := 0
	for _, t := range b.tokens {
		key, end, word := t.key, t.end, text[from:t.end]
		from = end + 1
		i := b.addTerm(key, doc)
		if start := xxh3.HashString(word[:min(len(word), maxPrefix)]); b.terms[i].start != start || start == 0 {
			b.terms[i].start, b.postings.keys = start, appendPrefixes(b.postings.keys, word, 0)
		}
		if last >= 0 {
			b.terms[last].neighbours.Add(After(key))
		}
		switch goesOn := end < len(text) && (text[end] == words.Also || text[end] == words.Then); {
		case goesOn:
			b.terms[i].neighbours, shared = AllNeighbours, append(shared, Before(key))
			continue
		case len(shared) > 0:
			b.terms[i].neighbours, last = AllNeighbours, -1
		default:
			for _, bit := range before {
				b.terms[i].neighbours.Add(bit)
			}
			last = i
		}
		if before, shared = append(shared, Before(key)), before[:0]; end < len(text) && text[end] == '\n' {
			before, last = before[:0], -1
		}
	}
}

// addTerm adds a use, and returns the term's index.
func (b *Builder) addTerm(key Key, doc uint32) int {
	s := b.slot(key)
	i := int(s.term) - 1
	if i < 0 {
		i, b.terms = len(b.terms), append(b.terms, term{key: key})
		if *s = (termSlot{uint32(key >> 32), uint32(i + 1)}); 2*len(b.terms) > len(b.slots) {
			b.grow()
		}
	}
	if t := &b.terms[i]; t.last != doc+1 {
		t.records, t.last, b.uses = t.records+1, doc+1, append(b.uses, use{uint32(i), doc})
	}
	return i
}

// Run returns the entries of all that was added, and makes b empty. It keeps b's memory if that is little.
func (b *Builder) Run() Run {
	size, end := b.Size(), uint32(0)
	for i := range b.terms { // last becomes where the term's next record goes
		b.terms[i].last, end = end, end+b.terms[i].records
	}
	docs := make([]uint32, len(b.uses))
	for _, u := range b.uses {
		docs[b.terms[u.term].last] = u.doc
		b.terms[u.term].last++
	}
	p := &b.postings
	p.words, p.bodies = slices.Grow(p.words, len(b.terms)+1+len(p.keys)), slices.Grow(p.bodies, 20*len(b.terms)+4*len(b.uses))
	for _, t := range b.terms {
		p.addWord(t.key, docs[t.last-t.records:t.last], t.neighbours)
	}
	run := p.Run()
	b.empty(size)
	return run
}

// Reset makes b empty, with no run.
func (b *Builder) Reset() {
	size := b.Size()
	b.postings.dropRecords()
	b.postings.keys = b.postings.keys[:0]
	b.empty(size)
}

// empty drops the terms. It keeps their memory, unless b had grown to a large size.
func (b *Builder) empty(size int) {
	const keptBytes = 2 << 20
	clear(b.slots)
	if b.terms, b.uses, b.visits = b.terms[:0], b.uses[:0], 0; size > keptBytes {
		*b = Builder{}
	}
}
