package index

import (
	"bytes"
	"math/bits"
	"slices"

	"tidewater/internal/query"
)

// search walks the tree in doc order, in step with the postings: each skips
// ahead over what the other has ruled out. Tests go from cheap to dear.
func (seg *Segment) search(s *searcher) {
	d, ok := s.screen(&seg.root, s.allDoubts())
	if !ok || !s.bind(seg, seg.layout.Docs) {
		return
	}
	s.segment = seg
	if s.order == query.Relevance {
		s.scorers = slices.Grow(s.scorers[:0], len(s.scored))[:len(s.scored)]
		for i, word := range s.scored {
			s.scorers[i].reset(seg, seg.findTerm(NewKey(word)))
		}
	}
	s.walk(seg.levels.top, 0, leaves(seg.layout.Docs), d)
}

// walk searches the leaves in [leaf, end) by way of their summaries on one
// level. It returns a leaf, at or after end, before which nothing more matches.
func (s *searcher) walk(level int, leaf, end uint32, above doubts) uint32 {
	if level == 0 || above == 0 {
		return s.walkLeaves(leaf, end, above)
	}
	var sum summary
	for shift := level * fanBits; leaf < end && !s.poll.stopped; {
		next := min((leaf>>shift+1)<<shift, end)
		s.segment.summary(level, leaf>>shift, &sum)
		d, ok := s.screen(&sum, above)
		if ok {
			if leaf = s.plan.root.seek(leaf); leaf >= next {
				continue
			}
			d, ok = s.relate(&sum, d)
		}
		if ok {
			next = s.walk(level-1, leaf, next, d)
		}
		leaf = next
	}
	return leaf
}

func (s *searcher) walkLeaves(leaf, end uint32, d doubts) uint32 {
	for ; leaf < end; leaf++ {
		if leaf = s.plan.root.seek(leaf); leaf >= end || s.poll.step() {
			break
		}
		if mask := s.plan.root.mask(leaf, docsOfLeaf(s.segment.layout.Docs, leaf), nil); mask != 0 {
			s.searchLeaf(leaf, mask, d)
		}
	}
	return leaf
}

// searchLeaf takes the docs of a leaf that have the right terms.
func (s *searcher) searchLeaf(leaf uint32, mask uint64, d doubts) {
	var sum summary
	var g group
	var sorts sortColumn
	if d != 0 {
		var ok bool
		s.segment.summary(0, leaf, &sum)
		if d, ok = s.screen(&sum, d); !ok {
			return
		}
		g = s.segment.groupOf(leaf << leafBits)
		sorts = g.sorts(leaf)
	}
	if !s.counting && s.order != query.Relevance {
		mask = keep(leaf, mask, func(doc uint32) bool {
			rank := s.order.Rank(sorts.at(doc))
			return s.top.wants(rank, rank)
		})
	}
	if d&doubtTime != 0 {
		span := s.query.Span
		mask = keep(leaf, mask, func(doc uint32) bool {
			sort := sorts.at(doc)
			if sum.traits&hasSpan == 0 {
				return span.Start <= sort && sort <= span.End
			}
			return g.overlaps(doc, sort, span)
		})
	}
	if mask == 0 {
		return
	}
	mask &^= s.deleted.mask(leaf)
	if s.plan.root.hasPhrase {
		mask = s.plan.root.mask(leaf, mask, s)
	}
	if d&doubtArea != 0 && mask != 0 {
		mask = s.keepInArea(g, &sum, leaf, mask, d)
	}
	s.count += int64(bits.OnesCount64(mask))
	for ; mask != 0 && d&doubtPage != 0; mask &= mask - 1 {
		doc := firstDoc(leaf, mask)
		rank := s.order.Rank(sorts.at(doc))
		if s.order == query.Relevance {
			rank = s.score(g, doc)
		}
		s.top.offer(candidate{rank, s.part, doc})
	}
}

func (s *searcher) keepInArea(g group, sum *summary, leaf uint32, mask uint64, d doubts) uint64 {
	d, ok := s.relate(sum, d)
	if !ok {
		return 0
	}
	if d&doubtArea == 0 {
		return mask
	}
	return keep(leaf, mask, func(doc uint32) bool {
		_, shape, _ := g.head(doc)
		return s.inArea(shape, d)
	})
}

func (s *searcher) score(g group, doc uint32) int64 {
	for i := range s.scorers {
		s.positions[0] = s.scorers[i].appendPositions(s.positions[0][:0], doc)
		s.tf[i] = uint32(len(s.positions[0]))
	}
	return s.weights.Rank(s.tf, g.words(doc))
}

func (seg *Segment) bind(c *condition, s *searcher) {
	switch c.op {
	case opIDs:
		for _, id := range c.ids {
			if doc, ok := seg.findID(NewKey(id)); ok {
				s.sets.add(doc>>leafBits, bitOf(doc))
			}
		}
		c.bindSet(s.sets.finish())
	case opPrefix:
		c.bindSet(seg.prefixSet(c.key.text, s))
	default:
		l := seg.findTerm(c.key)
		c.listed, c.none = true, l.docs == 0
		c.cursor.reset(seg, l)
	}
}

func (seg *Segment) prefixSet(prefix string, s *searcher) set {
	terms := seg.termsFrom(seg.blockOf(prefix), s.term)
	for terms.next() && !s.poll.step() {
		if !bytes.HasPrefix(terms.term, []byte(prefix)) {
			if string(terms.term) > prefix {
				break
			}
			continue
		}
		c := &s.scratch
		for c.reset(seg, terms.list); c.load(0); {
			for _, doc := range c.docs[:c.n] {
				s.sets.add(doc>>leafBits, bitOf(doc))
			}
		}
	}
	s.term = terms.term
	return s.sets.finish()
}

func (seg *Segment) holdsPhrase(c *condition, doc uint32, s *searcher) bool {
	starts := c.kids[0].cursor.appendPositions(s.positions[0][:0], doc)
	s.positions[0] = starts
	for i := 1; i < len(c.kids) && len(starts) > 0; i++ {
		s.positions[1] = c.kids[i].cursor.appendPositions(s.positions[1][:0], doc)
		starts = slices.DeleteFunc(starts, func(start uint32) bool {
			_, found := slices.BinarySearch(s.positions[1], start+uint32(i))
			return !found
		})
	}
	return len(starts) > 0
}
