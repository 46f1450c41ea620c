package index

import (
	"math/bits"

	"tidewater/internal/model/query"
)

// wholeAfter is how many counts in one region of a segment pay for testing all its docs against that region. Later
// searches then take the region as a set of docs, and read no envelope, pin or entry for it.
const wholeAfter = 3

// recallInside binds the search to the docs in its region, if those are known or now worth finding. It returns the
// doubts that are left.
func (s *searcher) recallInside(d doubts) doubts {
	if s.inside = nil; d&doubtArea == 0 || s.boxed || !s.counting || s.collected != nil {
		return d
	}
	m := s.segment.memoOf(s.query, false)
	if m == nil {
		return d
	}
	if m.inside.Load() == nil && m.counts.Add(1) == wholeAfter {
		if inside, ok := s.findInside(); ok {
			m.inside.Store(inside)
			m.bytes.Add(inside.bytes())
		}
	}
	if inside := m.inside.Load(); inside != nil {
		s.inside, d = inside, d&^doubtArea
	}
	return d
}

// findInside returns the docs of the bound segment that are in the search's region, deleted or not.
func (s *searcher) findInside() (_ *regionDocs, ok bool) {
	t, read := searchers.Get().(*searcher), beginReading()
	defer read.end()
	defer t.release()
	area := query.All(query.Intersecting(s.query.Intersects), query.Inside(s.query.Within))
	t.begin(request{[]Part{{Source: s.segment.Segment}}, "", area, query.Page{Count: true}, s.request.stop}, read)
	t.part, t.deleted, t.collected = 0, Bitmap{}, make([]uint64, leaves(s.docs))
	t.enter(t.parts[0].(*reader))
	t.walkAll(t.allDoubts() & doubtArea)
	inside := &regionDocs{places: make([]uint16, len(t.collected)/bitmapPageLeaves+1), pages: make([]bitmapPage, 1), held: make([]uint64, 1)}
	for leaf, mask := range t.collected {
		if place := &inside.places[leaf/bitmapPageLeaves]; mask != 0 {
			if *place == 0 {
				*place, inside.pages, inside.held = uint16(len(inside.pages)), append(inside.pages, bitmapPage{}), append(inside.held, 0)
			}
			inside.pages[*place][leaf%bitmapPageLeaves] = mask
			inside.held[*place] |= 1 << (leaf % bitmapPageLeaves)
		}
	}
	return inside, t.poll.err == nil
}

// regionDocs is the docs of a segment that are in one region. A nil one stands for all docs.
type regionDocs struct {
	places []uint16     // for each 64 leaves, their index in pages and held
	pages  []bitmapPage // the first is empty
	held   []uint64     // a bit for each leaf that has a doc
}

func (r *regionDocs) bytes() int64 {
	return int64(2*cap(r.places) + 8*(1+bitmapPageLeaves)*cap(r.pages))
}

func (r *regionDocs) mask(leaf uint32) uint64 {
	return r.pages[r.places[leaf/bitmapPageLeaves]][leaf%bitmapPageLeaves]
}

// nextLeaf returns the first leaf in [leaf, end) that has a doc, or at least end.
func (r *regionDocs) nextLeaf(leaf, end uint32) uint32 {
	for ; r != nil && leaf < end; leaf = leaf | (bitmapPageLeaves - 1) + 1 {
		if held := r.held[r.places[leaf/bitmapPageLeaves]] >> (leaf % bitmapPageLeaves); held != 0 {
			return leaf + uint32(bits.TrailingZeros64(held))
		}
	}
	return leaf
}

// keep returns those of docs that are in the region, in their memory.
func (r *regionDocs) keep(docs []uint32) []uint32 {
	if r == nil {
		return docs
	}
	kept := 0
	for _, doc := range docs {
		docs[kept] = doc
		kept += int(r.mask(doc>>leafBits) >> (doc % leafDocs) & 1)
	}
	return docs[:kept]
}
