package entry

import (
	"cmp"
	"math/bits"
	"slices"

	"tidewater/internal/base/cpu"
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
	touched []int32                // those indexes, for one doc after another

	keys   []Key     // of prefixes and ids, with repeats
	words  []located // in bodies
	sorted []located
	bodies []byte
	start  []byte // of the last word

	entry     Entry
	footprint []cells.Square
	visitAt   []int32 // for each of squares: one more than its index in entry.Visits, or 0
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
		p.keys = append(p.keys, id)
	}
	p.findSquares(r.Shape, min(max(mostVisits/(words+1), cells.FewSquares), mostSquares))
	p.docs = append(p.docs, doc{
		start: Floor(min(r.Span.Start, r.Sort)), end: Ceiling(max(r.Span.End, r.Sort)), from: uint32(len(p.touched)), squares: int16(len(p.footprint)),
		badge: int16((uint64(r.Sort)*golden>>(64-BadgeBits) + uint64(len(p.docs))) % (1 << BadgeBits)),
	})
	for _, s := range p.footprint {
		p.touched = append(p.touched, p.numberOf(s))
	}
	if len(p.footprint) == 1 {
		p.docs[len(p.docs)-1].from = uint32(p.touched[len(p.touched)-1])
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
	if last := len(p.touched) - 1; last >= 0 && p.squares[p.touched[last]] == s {
		return p.touched[last]
	}
	number, known := p.numbers[s]
	if !known {
		if p.numbers == nil {
			p.numbers = map[cells.Square]int32{}
		}
		number = int32(len(p.squares))
		p.numbers[s], p.squares, p.visitAt = number, append(p.squares, s), append(p.visitAt, 0)
	}
	return number
}

// AddTerm takes a word or a tag, with the numbers of the records that have it. It is quickest for terms in byte order.
func (p *Postings) AddTerm(term string, isWord bool, docs []uint32, neighbours Neighbours) {
	if len(docs) == 0 {
		return
	}
	if isWord {
		shared := 0
		for shared < min(len(term), len(p.start)) && term[shared] == p.start[shared] {
			shared++
		}
		p.keys, p.start = appendPrefixes(p.keys, term, shared), append(p.start[:0], term[:min(len(term), maxPrefix)]...)
	}
	p.addWord(WordKey(term), docs, neighbours)
}

func (p *Postings) addWord(key Key, docs []uint32, neighbours Neighbours) {
	e := &p.entry
	*e = Entry{Records: int64(len(docs)), Neighbours: neighbours, Spans: e.Spans[:0], Visits: e.Visits[:0]}
	// Spans that end before cutoff are not among the last. Beginning at the newer end spares most of the sorting.
	cutoff, earliest, at, step := Never, Whenever, 0, 1
	if p.docs[docs[0]].end < p.docs[docs[len(docs)-1]].end {
		at, step = len(docs)-1, -1
	}
	const docsAhead = 16 // a word's records lie far apart
	for i := range min(len(docs), docsAhead) {
		cpu.PrefetchLine(&p.docs[docs[at+i*step]])
	}
	for ; 0 <= at && at < len(docs); at += step {
		if ahead := at + step*docsAhead; uint(ahead) < uint(len(docs)) {
			cpu.PrefetchLine(&p.docs[docs[ahead]])
		}
		d := &p.docs[docs[at]]
		if d.end < cutoff {
			earliest = min(earliest, d.start)
		} else if e.Spans = append(e.Spans, Span{d.start, d.end, d.badge}); len(e.Spans) == 2*FewSpans && e.CoversEarlier(FewSpans-1) {
			slices.SortFunc(e.Spans, laterFirst)
			if e.trimSpans(); len(e.Spans) == FewSpans {
				cutoff = e.Spans[FewSpans-1].End
			}
		}
		squares := []int32{int32(d.from)}
		if d.squares != 1 {
			squares = p.touched[d.from:][:d.squares]
		}
		for _, square := range squares {
			if visit := p.visitAt[square]; visit > 0 {
				e.Visits[visit-1].widen(d.end, d.start)
			} else {
				e.Visits = append(e.Visits, Visit{cells.Square(square), d.end, d.start})
				p.visitAt[square] = int32(len(e.Visits))
			}
		}
	}
	for i, v := range e.Visits { // which so far have the indexes of their squares
		p.visitAt[v.Square], e.Visits[i].Square = 0, p.squares[v.Square]
	}
	slices.SortFunc(e.Visits, bySquare)
	slices.SortFunc(e.Spans, laterFirst)
	e.trimSpans()
	last := &e.Spans[len(e.Spans)-1]
	last.Start = min(last.Start, earliest)
	e.limit()
	p.words, p.bodies = append(p.words, located{key, len(p.bodies)}), e.appendBody(p.bodies)
}

// Run returns the entries of all that was added, and makes p empty. It keeps p's memory.
func (p *Postings) Run() Run {
	if len(p.docs) > 0 {
		all := make([]uint32, len(p.docs))
		for i := range all {
			all[i] = uint32(i)
		}
		p.addWord(EmptyKey(0), all, Neighbours{})
	}
	run := p.takeTerms(len(p.docs))
	clear(p.numbers)
	p.docs, p.squares, p.touched, p.visitAt = p.docs[:0], p.squares[:0], p.touched[:0], p.visitAt[:0]
	return run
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
	slices.Sort(p.keys) // in place, since there may be several for each word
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

// sortByKey deals keys into buckets of a few by their first bits, which are uniform, and sorts each.
func sortByKey(spare, all []located) []located {
	shift := 64 - max(bits.Len(uint(len(all)))-1, 1)
	starts := make([]int32, 1<<(64-shift)+1)
	for _, l := range all {
		starts[l.key>>shift]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	sorted := slices.Grow(spare[:0], len(all))[:len(all)]
	for _, l := range all {
		starts[l.key>>shift]--
		sorted[starts[l.key>>shift]] = l
	}
	const few = 16
	for i, end := range starts[1:] {
		if end-starts[i] > few {
			slices.SortFunc(sorted[starts[i]:end], func(a, b located) int { return cmp.Compare(a.key, b.key) })
		}
	}
	for i, l := range sorted { // an insertion sort, in which none has far to go
		for ; i > 0 && sorted[i-1].key > l.key; i-- {
			sorted[i] = sorted[i-1]
		}
		sorted[i] = l
	}
	return sorted
}
