package index

import (
	"cmp"
	"slices"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
)

// rankPart searches one part in an order that has a basis. It gathers the matches as a count would, and then ranks those
// that may make the page: by the tree's boxes for a distance, and from the best end of its columns for a property.
func (s *searcher) rankPart(part contents) {
	seg, isSegment := part.(*reader)
	if isSegment && s.order == query.Nearest && !s.counting && s.nearestIn(&seg.root) < s.top.floor {
		return
	}
	s.counting = true
	s.groups.matches.start(uint32(s.request.parts[s.part].Source.Len()))
	part.search(s)
	s.counting = s.request.page.Count
	switch matches, page := s.groups.matches.finish(), &s.request.page; {
	case s.order != query.Nearest:
		var values property.Reader
		s.eachBlock(matches, page.By.Property, s.rankBlock, func(doc uint32, body []byte) {
			rank, rest := page.RankBody(&values, body)
			s.offer(rank, rest, doc)
		})
	case isSegment:
		seg.rankNearest(s, max(seg.levels.top, 0), matches)
	default:
		v, _ := part.(*View)
		eachDoc(s, matches, 1, func(doc uint32) {
			if box := v.docs[doc].box; box.Empty() || page.By.BestIn(box) >= s.top.floor {
				s.offerShape(v.records[doc].Shape, doc)
			}
		})
	}
}

func (s *searcher) offer(rank int64, rest int32, doc uint32) {
	if !s.poll.step() {
		s.top.offer(candidate{rank, rest, s.part, doc})
	}
}

func (s *searcher) offerShape(shape []byte, doc uint32) {
	const bytesPerStep = 8
	if !s.poll.spend(len(shape) / bytesPerStep) {
		s.offer(s.request.page.By.RankShape(shape), 0, doc)
	}
}

// nearestIn bounds the ranks of the docs under an envelope.
func (s *searcher) nearestIn(sum *envelope) int64 {
	if sum.traits&hasShape == 0 {
		return query.Lacking
	}
	return s.request.page.By.BestIn(sum.box)
}

// rankNearest ranks the matches under one node of the tree, whose children are on the given level. The nearest child goes first.
func (seg *reader) rankNearest(s *searcher, level int, matches set) {
	type child struct {
		best    int64
		matches set
	}
	children, shift := make([]child, 0, 1<<fanBits), level*fanBits
	for len(matches) > 0 && !s.poll.step() {
		var sum envelope
		i := matches[0].leaf >> shift
		seg.envelope(level, i, &sum)
		children = append(children, child{s.nearestIn(&sum), matches.cutBefore((i + 1) << shift)})
	}
	slices.SortFunc(children, func(a, b child) int { return cmp.Compare(b.best, a.best) })
	for _, c := range children {
		switch {
		case c.best < s.top.floor:
			return
		case level > 0:
			seg.rankNearest(s, level-1, c.matches)
		default:
			eachDoc(s, c.matches, 1, func(doc uint32) {
				rows := seg.rowsOf(doc >> leafBits) // afresh, since breaking a tie reads other rows
				s.shape = rows.footprint(s.shape, doc)
				s.offerShape(s.shape, doc)
			})
		}
	}
}

// rankBlock takes a column's entries from the best down, so that the first to have a doc gives it its rank.
func (s *searcher) rankBlock(b *valueBlock) {
	kinds := [...]property.Kind{property.Number, property.Time}
	if s.order == query.Greatest {
		slices.Reverse(kinds[:])
	}
	for _, kind := range kinds {
		first, end := b.groupsOf(kind)
		for i := range end - first {
			group := first + i
			if s.order == query.Greatest {
				group = end - 1 - i
			}
			if !s.rankGroup(b, group, kind) {
				return
			}
		}
	}
	if s.top.floor <= query.Lacking {
		b.eachOpen(func(doc uint32) { s.offer(query.Lacking, 0, doc) })
	}
}

// rankGroup ranks the docs of a group's entries of one kind, and reports whether worse ones may make the page.
func (s *searcher) rankGroup(b *valueBlock, group int, kind property.Kind) bool {
	type entry struct {
		rank     int64
		rest     int32
		from, to columnSpot
	}
	entries, end := make([]entry, 0, restartEvery), b.restart(group+1).entry
	b.each(group, func(v property.Value, from, to columnSpot) bool {
		if v.Kind() == kind {
			rank, rest := s.request.page.RankValue(v)
			entries = append(entries, entry{rank, rest, from, to})
		}
		return to.entry < end
	})
	if s.order == query.Greatest {
		slices.Reverse(entries)
	}
	for _, e := range entries {
		if e.rank < s.top.floor || s.poll.spend(1+int(e.to.doc-e.from.doc)/16) {
			return false
		}
		b.holders(e.from, e.to, func(doc uint32) {
			b.close(doc)
			s.offer(e.rank, e.rest, doc)
		})
	}
	return true
}
