package index

import (
	"slices"

	"tidewater/internal/model/query"
)

// wholeAfter is how many counts in one region of a segment pay for testing all its docs against that region. Later
// searches then take the region as a set of docs, and read no envelope, pin or entry for it.
const wholeAfter = 3

// recallInside binds the search to the docs in its region, if those are known or now worth finding. It returns the
// doubts that are left.
func (s *searcher) recallInside(d doubts) doubts {
	if s.inside = (Bitmap{}); d&doubtArea == 0 || s.boxed || !s.counting || s.collected != nil {
		return d
	}
	m := s.segment.memoOf(s.query, false)
	if m == nil {
		return d
	}
	if m.inside.Load() == nil && m.counts.Add(1) == wholeAfter {
		if inside, ok := s.findInside(); ok {
			m.inside.Store(&inside)
		}
	}
	if inside := m.inside.Load(); inside != nil {
		s.inside, d = *inside, d&^doubtArea
	}
	return d
}

// findInside returns the docs of the bound segment that are in the search's region, deleted or not.
func (s *searcher) findInside() (_ Bitmap, ok bool) {
	t, read := searchers.Get().(*searcher), beginReading()
	defer read.end()
	defer t.release()
	area := query.All(query.Intersecting(s.query.Intersects), query.Inside(s.query.Within))
	t.begin(request{[]Part{{Source: s.segment.Segment}}, "", area, query.Page{Count: true}, s.request.stop}, read)
	t.part, t.deleted, t.collected = 0, Bitmap{}, make([]uint64, leaves(s.docs))
	t.enter(t.parts[0].(*reader))
	t.walkAll(t.allDoubts() & doubtArea)
	inside := &bitmap{pages: make([]*bitmapPage, len(t.collected)/bitmapPageLeaves+1)}
	for leaf, mask := range t.collected {
		if page := &inside.pages[leaf/bitmapPageLeaves]; mask != 0 {
			if *page == nil {
				*page = new(bitmapPage)
				s.segment.memoOf(s.query, true).bytes.Add(8 * bitmapPageLeaves)
			}
			(*page)[leaf%bitmapPageLeaves] = mask
		}
	}
	return Bitmap{inside}, t.poll.err == nil
}

// nextLeaf returns the first leaf in [leaf, end) in which the set has a doc, or at least end.
func (b Bitmap) nextLeaf(leaf, end uint32) uint32 {
	for leaf < end && b.mask(leaf) == 0 {
		if leaf++; b.pages[leaf/bitmapPageLeaves] == nil {
			leaf = (leaf/bitmapPageLeaves + 1) * bitmapPageLeaves
		}
	}
	return leaf
}

// countInside counts the live docs of a list in [leaf, end) that are in the search's region.
func (s *searcher) countInside(c *cursor, leaf, end uint32) {
	for leaf = s.inside.nextLeaf(leaf, end); leaf < end && c.seek(leaf<<leafBits) < end<<leafBits && !s.poll.step(); {
		docs := c.docs[c.i:c.n]
		if docs[len(docs)-1] >= end<<leafBits {
			n, _ := slices.BinarySearch(docs, end<<leafBits)
			docs = docs[:n]
		}
		found, last := s.inside.countOf(docs), docs[len(docs)-1]
		if s.deleted.anyNear(docs[0], last) {
			for _, doc := range docs {
				found -= int(bit(s.inside.Has(doc) && s.deleted.Has(doc)))
			}
		}
		s.count += int64(found)
		leaf = s.inside.nextLeaf(last>>leafBits+1, end)
	}
}
