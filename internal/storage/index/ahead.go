package index

import "slices"

// A search says what it will read next, so that the waits for memory overlap, and so that one batch of reads brings in
// all that the cache lacks. Only speed depends on anything here.

// warm prefetches what read will need, or has the next miss bring it in.
func (p *pages) warm(at, n uint64) {
	if e := (extent{at, n}); !p.prefetch(e) {
		p.want(e)
	}
}

// prefetch is warm for bytes that may not be needed, and so are not worth a read. It reports whether they are in memory.
func (p *pages) prefetch(e extent) bool {
	from, to := e.At&^(chunkBytes-1), min((e.At+e.Len+chunkBytes-1)&^(chunkBytes-1), uint64(len(p.mapped)))
	return !p.searches || p.cached.Prefetch(from, to-min(from, to))
}

// want has the next miss bring in some bytes.
func (p *pages) want(e extent) {
	if p.searches {
		p.cache.Want(p.cached, e.At, e.Len)
	}
}

// holds reports whether some bytes can be read without a wait.
func (p *pages) holds(e extent) bool { return !p.searches || p.cached.Holds(e.At, e.Len) }

// cold reports whether it pays to work out what will be wanted.
func (p *pages) cold() bool { return p.searches && p.cached.Cold() }

// A disk runs out of operations long before it runs out of bytes. So a list of up to wholeBytes is read at once, as is a
// block of terms with its lists, and a miss in a longer list reads the runBytes around it.
const wholeBytes, runBytes = 32 << 10, 16 << 10

// around returns what to read with a byte of a list.
func around(at uint64, list extent) extent {
	if list.Len <= wholeBytes {
		return list
	}
	return aroundBy(at, list, runBytes)
}

// aroundBy returns the part of e that is in the same aligned run of some length as an offset.
func aroundBy(at uint64, e extent, run uint64) extent {
	from := max(at&-run, e.At)
	return extent{from, min(at|(run-1)+1, e.At+e.Len) - from}
}

// stream follows the misses of one window, to tell when they go forwards through the file.
type stream struct {
	hurries bool   // it reads as far ahead as any from the start
	end     uint64 // the address after what the last one read
	ahead   uint64 // how much more that was than it needed
}

// wantWith has a window's miss of some bytes bring in those that it is likely to need next. One that follows closely on
// the last reads ahead, twice as far each time.
func (p *pages) wantWith(w *window, missed extent) {
	const leastAhead, mostAhead, streamGap = 8 << 10, 256 << 10, 16 << 10
	s, end := &w.stream, missed.At+missed.Len
	if s.hurries {
		s.ahead = mostAhead
	} else if p.origin+missed.At+pageBytes-s.end > max(streamGap, s.ahead)+pageBytes {
		s.ahead = 0
	} else {
		s.ahead = min(max(2*s.ahead, leastAhead), mostAhead)
	}
	near := extent{missed.At, missed.Len + s.ahead}
	if w.list.Len > 0 {
		run := around(missed.At, w.list)
		near = extent{run.At, max(run.At+run.Len, min(end+s.ahead, w.list.At+w.list.Len)) - run.At}
	}
	s.end = p.origin + near.At + near.Len
	p.want(near)
}

// hurry says that all of the list is likely to be read.
func (c *cursor) hurry() { c.blockWindow.stream.hurries, c.positionWindow.stream.hurries = true, true }

// warmParts is how many parts warmTerms takes at a time. The page may be full before the later ones are reached.
const warmParts = 8

// mostColdTerms is how many of a search's conditions it takes where they need the disk.
const mostColdTerms = 16

// warmTerms prefetches what finding the query's terms will read, in those parts that their roots do not rule out. It
// takes each step in all of them before the next, so that their misses overlap.
func (s *searcher) warmTerms(parts []candidate) {
	const mostConditions = 4
	var room [warmParts]*reader
	segments, conditions, cold := room[:0], s.plan.pool[:min(s.plan.used, mostConditions)], false
	for _, next := range parts {
		if seg, ok := s.parts[next.part].(*reader); ok {
			if _, ok = s.screen(&seg.root, s.allDoubts()); ok {
				segments, cold = append(segments, seg), seg.pages.cold()
			}
		}
	}
	if cold {
		conditions = s.plan.pool[:min(s.plan.used, mostColdTerms)]
	}
	for step := range termSteps {
		if step == 1 && cold {
			segments = slices.DeleteFunc(segments, s.plan.root.lacksTermIn)
		}
		if step == termSteps-1 && (!cold || s.scoutAll(segments)) {
			return
		}
		for _, seg := range segments {
			for _, c := range conditions {
				if c.op == opTerm {
					seg.warmTerm(c.key, step)
				} else if c.op == opPrefix && cold && seg.termBlocks() > 0 {
					seg.warmPrefix(c.key.text, step)
				}
			}
		}
	}
}

// lacksTermIn reports whether a segment's table of terms shows that it lacks one without which no doc meets c.
func (c *condition) lacksTermIn(seg *reader) bool {
	if c.op == opTerm {
		return !seg.mayHaveTerm(c.key)
	}
	return (c.op == opAnd || c.op == opPhrase) && slices.ContainsFunc(c.kids, func(kid *condition) bool { return kid.lacksTermIn(seg) })
}

// fetchTerms brings in what finding some words in some parts will read, for all together. It gives up once stop says so.
func fetchTerms(parts []Part, words []string, stop func() bool) (err error) {
	read := beginReading().until(stop)
	defer read.end()
	defer guard(&err, trapFaults())
	for _, part := range parts {
		if s, ok := part.Source.(*Segment); ok && s.body.cached.Cold() {
			read.of(s)
		}
	}
	for step := range termSteps {
		for _, seg := range read.readers[:read.n] {
			for _, word := range words {
				if step < termSteps-1 {
					seg.warmTerm(NewKey(word), step)
				} else {
					seg.findTerm(NewKey(word))
				}
			}
		}
	}
	return nil
}
