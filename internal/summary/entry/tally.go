package entry

import (
	"slices"

	"tidewater/internal/base/cpu"
	"tidewater/internal/summary/cells"
)

// Tally gathers the entry of one term from its records, which may come a few at a time. The zero Tally has none.
type Tally struct {
	records int64
	spans   []Span  // in no order
	visits  []Visit // likewise, and a square may have several
	joined  int     // how many visits were left when they were last joined
	// Once the term has too many records to keep every span, those that do not come before limit are dropped. Earliest is
	// then the first of their starts.
	limited  bool
	limit    Span
	earliest int64
}

// Warm prefetches a tally that will be counted.
func (t *Tally) Warm() { cpu.PrefetchAt(t) }

// WarmLists follows some time after Warm, and prefetches where the tally's spans and visits will grow.
func (t *Tally) WarmLists() {
	if len(t.spans) < cap(t.spans) && len(t.visits) < cap(t.visits) {
		cpu.PrefetchLine(&t.spans[:cap(t.spans)][len(t.spans)])
		cpu.PrefetchLine(&t.visits[:cap(t.visits)][len(t.visits)])
	}
}

// WarmRecord prefetches a record that will soon be counted.
func (p *Postings) WarmRecord(number uint32) { cpu.PrefetchLine(&p.docs[number]) }

// Count adds to a tally some records that it lacks, by their numbers. It is quickest for those that were added lately.
func (p *Postings) Count(t *Tally, docs []uint32) {
	t.records += int64(len(docs))
	// Beginning at the newer end spares most of the sorting.
	at, step, old := 0, 1, len(t.visits)
	if p.docs[docs[0]].end < p.docs[docs[len(docs)-1]].end {
		at, step = len(docs)-1, -1
	}
	for left := len(docs); left > 0; {
		// A term's records may lie far apart. In a loop that only copies them, many cache misses overlap.
		batch := p.batch[:min(left, len(p.batch))]
		for i := range batch {
			batch[i], at = p.docs[docs[at]], at+step
		}
		t.addSpans(batch, &p.sorter)
		t.visits, left = p.addVisits(t.visits, batch), left-len(batch)
	}
	for i := old; i < len(t.visits); i++ {
		v := &t.visits[i]
		p.visitAt[v.Square], v.Square = 0, p.squares[v.Square]
	}
	if old > 0 && len(t.visits) > 2*t.joined+FewSpans {
		t.joinVisits(&p.sorter)
	}
}

func (t *Tally) addSpans(docs []doc, by *sorter) {
	for i := 0; i < len(docs); i++ {
		if t.limited {
			earliest, cutoff := t.earliest, t.limit.End
			for ; i < len(docs) && docs[i].end < cutoff; i++ {
				earliest = min(earliest, docs[i].start)
			}
			if t.earliest = earliest; i == len(docs) {
				return
			}
		}
		s := Span{docs[i].start, docs[i].end, docs[i].badge}
		if t.limited && laterFirst(s, t.limit) >= 0 {
			t.earliest = min(t.earliest, s.Start)
		} else if t.spans = append(t.spans, s); len(t.spans) >= 2*FewSpans && t.records > MaxSpans {
			t.trimSpans(by)
		}
	}
}

// trimSpans puts the spans in order, and leaves no more than the entry may have.
func (t *Tally) trimSpans(by *sorter) {
	by.sortSpans(t.spans)
	if t.spans = slices.Compact(t.spans); t.records <= MaxSpans || len(t.spans) < FewSpans {
		return
	}
	if !t.limited {
		t.limited, t.earliest = true, Whenever
	}
	for _, s := range t.spans[FewSpans:] {
		t.earliest = min(t.earliest, s.Start)
	}
	t.spans, t.limit = t.spans[:FewSpans], t.spans[FewSpans-1]
}

// addVisits widens or appends visits. Those that it appends have the indexes of their squares, and visitAt leads to them.
func (p *Postings) addVisits(visits []Visit, docs []doc) []Visit {
	for i := p.widenVisits(visits, docs); i < len(docs); i += 1 + p.widenVisits(visits, docs[i+1:]) {
		d := &docs[i]
		squares := []int32{int32(d.from)}
		if d.squares != 1 {
			squares = p.touched[d.from:][:d.squares]
		}
		for _, square := range squares {
			if at := p.visitAt[square]; at > 0 {
				visits[at-1].widen(d.end, d.start)
			} else {
				visits = append(visits, Visit{cells.Square(square), d.end, d.start})
				p.visitAt[square] = int32(len(visits))
			}
		}
	}
	return visits
}

// widenVisits takes the first docs that only widen one visit, as nearly all do, and returns their number.
func (p *Postings) widenVisits(visits []Visit, docs []doc) int {
	visitAt := p.visitAt
	for i := range docs {
		d := &docs[i]
		if d.squares != 1 || visitAt[d.from] == 0 {
			return i
		}
		visits[visitAt[d.from]-1].widen(d.end, d.start)
	}
	return len(docs)
}

// joinVisits leaves one for each square, in order, and no more than an entry may have.
func (t *Tally) joinVisits(by *sorter) {
	by.sortVisits(t.visits)
	e := Entry{Records: t.records, Visits: joinVisits(t.visits)}
	e.limit()
	t.visits, t.joined = e.Visits, len(e.Visits)
}

// appendBody appends the entry, which must have a record, and makes t empty. It keeps t's memory.
func (t *Tally) appendBody(dst []byte, neighbours Neighbours, by *sorter) []byte {
	t.joinVisits(by)
	if t.trimSpans(by); t.limited {
		last := &t.spans[FewSpans-1]
		last.Start = min(last.Start, t.earliest)
	}
	e := Entry{Records: t.records, Neighbours: neighbours, Spans: t.spans, Visits: t.visits}
	*t = Tally{spans: t.spans[:0], visits: t.visits[:0]}
	return e.appendBody(dst)
}
