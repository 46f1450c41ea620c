package entry

import (
	"slices"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/cells"
)

// Postings makes a run from an inverted index: first each record, and then each term with the records that have it.
// The zero Postings is empty.
type Postings struct {
	docs    []doc
	squares []cells.Square         // each that a record touches, once
	numbers map[cells.Square]int32 // their indexes
	touched []int32                // those indexes, for one doc of several squares after another
	last    int32                  // the index of the last square

	keys   []Key     // of prefixes and ids, with repeats
	words  []located // in bodies
	sorted []located
	bodies []byte
	start  []byte // of the last word

	tally     Tally
	sorter    sorter
	batch     [64]doc
	footprint []cells.Square
	visitAt   []int32 // for each of squares: one more than its index in the visits being counted, or 0
}

// NewPostings returns an empty one with room for so many records.
func NewPostings(records int) *Postings {
	return &Postings{docs: make([]doc, 0, records)}
}

// doc is a record. Its squares are those from touched[from] up to touched[from+squares]. Most have one, and
// then from is that square itself.
type doc struct {
	start, end     int64
	from           uint32
	squares, badge int16
}

// located is a key, and where in some bytes its body is.
type located struct {
	key Key
	at  int
}

// A record is listed under no more than mostSquares, and under fewer if it would give its words more than mostVisits.
const mostSquares, mostVisits = 256, 1 << 14

// Floor returns the last whole second by a time.
func Floor(t record.Time) int64 { return (int64(t) - (int64(t)%1e6+1e6)%1e6) / 1e6 }

// Ceiling returns the first whole second from a time.
func Ceiling(t record.Time) int64 { return -Floor(-t) }

// AddRecord takes a record with about so many words, and returns its number. It reads only its id, shape and times.
func (p *Postings) AddRecord(r *record.Record, words int) uint32 {
	if id := IDKey(r.ID); len(p.keys) == 0 || p.keys[len(p.keys)-1] != id {
		p.keys = append(roomy(p.keys, 1), id)
	}
	p.findSquares(r.Shape, min(max(mostVisits/(words+1), cells.FewSquares), mostSquares))
	p.docs = append(p.docs, doc{
		start: Floor(min(r.Span.Start, r.Sort)), end: Ceiling(max(r.Span.End, r.Sort)), from: uint32(len(p.touched)), squares: int16(len(p.footprint)),
		badge: int16((uint64(r.Sort)*golden>>(64-BadgeBits) + uint64(len(p.docs))) % (1 << BadgeBits)),
	})
	if len(p.footprint) == 1 {
		p.docs[len(p.docs)-1].from = uint32(p.numberOf(p.footprint[0]))
	} else {
		for _, s := range p.footprint {
			p.touched = append(p.touched, p.numberOf(s))
		}
	}
	return uint32(len(p.docs) - 1)
}

// findSquares sets footprint to no more than most squares that cover a shape.
func (p *Postings) findSquares(shape geo.Shape, most int) {
	p.footprint = p.footprint[:0]
	shape.Boxes(func(box geo.Box) bool {
		p.footprint = cells.AppendSquares(p.footprint, box)
		return true
	})
	for level := 0; len(p.footprint) > 1; level++ {
		slices.Sort(p.footprint)
		if p.footprint = slices.Compact(p.footprint); len(p.footprint) <= most {
			return
		}
		for i, s := range p.footprint {
			if s.Level() == level {
				p.footprint[i] = s.Wider()
			}
		}
	}
}

func (p *Postings) numberOf(s cells.Square) int32 {
	if int(p.last) < len(p.squares) && p.squares[p.last] == s {
		return p.last
	}
	number, known := p.numbers[s]
	if !known {
		if p.numbers == nil {
			p.numbers = map[cells.Square]int32{}
		}
		number = int32(len(p.squares))
		p.numbers[s], p.squares, p.visitAt = number, append(p.squares, s), append(p.visitAt, 0)
	}
	p.last = number
	return number
}

// AddTerm takes a word or a tag, with the numbers of the records that have it. It is quickest for terms in byte order.
func (p *Postings) AddTerm(term string, isWord bool, docs []uint32, neighbours Neighbours) {
	if len(docs) > 0 {
		p.Count(&p.tally, docs)
		p.AddTally(term, isWord, &p.tally, neighbours)
	}
}

// AddTally is AddTerm for records that have been counted, of which there must be some. It makes the tally empty.
func (p *Postings) AddTally(term string, isWord bool, t *Tally, neighbours Neighbours) {
	if isWord {
		shared := 0
		for shared < min(len(term), len(p.start)) && term[shared] == p.start[shared] {
			shared++
		}
		p.keys, p.start = appendPrefixes(roomy(p.keys, maxPrefix), term, shared), append(p.start[:0], term[:min(len(term), maxPrefix)]...)
	}
	p.addBody(WordKey(term), t, neighbours)
}

func (p *Postings) addWord(key Key, docs []uint32, neighbours Neighbours) {
	p.Count(&p.tally, docs)
	p.addBody(key, &p.tally, neighbours)
}

func (p *Postings) addBody(key Key, t *Tally, neighbours Neighbours) {
	p.words, p.bodies = append(roomy(p.words, 1), located{key, len(p.bodies)}), t.appendBody(roomy(p.bodies, 256), neighbours, &p.sorter)
}

// roomy doubles the capacity of a slice that lacks room for n more. Growing by a quarter, as append does, would copy each element four times.
func roomy[T any](s []T, n int) []T {
	if len(s)+n <= cap(s) {
		return s
	}
	return slices.Grow(s, len(s)+n)
}

// Run returns the entries of all that was added, and makes p empty. It keeps p's memory.
func (p *Postings) Run() Run {
	if len(p.docs) > 0 {
		all := make([]uint32, len(p.docs))
		for i := range all {
			all[i] = uint32(i)
		}
		p.addWord(EmptyKey(0), all, Neighbours{})
		p.addPeriods()
	}
	run := p.takeTerms(len(p.docs))
	p.dropRecords()
	return run
}

func (p *Postings) dropRecords() {
	clear(p.numbers)
	p.docs, p.squares, p.touched, p.visitAt = p.docs[:0], p.squares[:0], p.touched[:0], p.visitAt[:0]
}

// Terms returns how many were added since the last Run or Part.
func (p *Postings) Terms() int { return len(p.words) }

// Part takes out the entries of those. It is of use only in a Merge with the Run, and any other parts before that.
func (p *Postings) Part() Run { return p.takeTerms(0) }

func (p *Postings) takeTerms(records int) Run {
	words := len(p.words)
	starts := make([]int, words+1)
	for i := range words {
		starts[i], p.words[i].at = p.words[i].at, i
	}
	starts[words] = len(p.bodies)
	sortKeys(p.keys)
	p.sorted = sortByKey(p.sorted, p.words)
	sorted, keys := p.sorted, slices.Compact(p.keys)
	bodyOf := func(l located) []byte { return p.bodies[starts[l.at]:starts[l.at+1]] }
	w := writer{data: make([]byte, 0, 8*(words+len(keys))+words+len(p.bodies)*65/64+trailerSize)}
	for len(sorted) > 0 {
		key, body := sorted[0].key, bodyOf(sorted[0])
		for ; len(keys) > 0 && keys[0] < key; keys = keys[1:] {
			w.add(keys[0], nil)
		}
		for sorted = sorted[1:]; len(sorted) > 0 && sorted[0].key == key; sorted = sorted[1:] {
			body = joinBodies(body, bodyOf(sorted[0])) // two terms with one key
		}
		w.add(key, body)
	}
	for _, key := range keys {
		w.add(key, nil)
	}
	w.finish(int64(records))
	p.keys, p.words, p.bodies, p.start = p.keys[:0], p.words[:0], p.bodies[:0], p.start[:0]
	return w.data
}

func joinBodies(a, b []byte) []byte {
	var sum, part Entry
	(&Cursor{body: slices.Grow(a, overrun)}).Read(&sum)
	(&Cursor{body: slices.Grow(b, overrun)}).Read(&part)
	sum.add(&part)
	return sum.appendBody(nil)
}
