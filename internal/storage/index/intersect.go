package index

import (
	"cmp"
	"math/bits"
	"slices"
)

// Where a count's only conditions are some terms that must all be there, it goes a block of postings at a time, and not
// a leaf at a time. Most leaves have one candidate or none, so no branch on them can be predicted.

// listTerms sets s.onlyTerms if the bound plan is an AND of any number of terms, and s.terms to their cursors.
func (s *searcher) listTerms() {
	s.terms = s.terms[:0]
	s.onlyTerms = s.appendTerms(s.plan.root)
	slices.SortFunc(s.terms, rarerFirst)
}

func rarerFirst(a, b *cursor) int { return cmp.Compare(a.list.docs, b.list.docs) }

func (s *searcher) appendTerms(c *condition) (all bool) {
	if c.op == opTerm && !c.none {
		s.terms = append(s.terms, &c.cursor)
		return true
	}
	all = !c.none && (c.op == opAnd || c.op == opOr && len(c.kids) == 1)
	for _, kid := range c.kids {
		all = all && s.appendTerms(kid)
	}
	return all
}

// walkLists is walkLeaves for a search that has onlyTerms. It reports false, and does nothing, if there is no list to go by.
func (s *searcher) walkLists(leaf, end uint32, d doubts) bool {
	var room [8]*cursor
	lists, settled := s.terms, d == 0 && !s.groups.active() && s.collected == nil
	if only := s.lasting.only; only != nil {
		lists = append(append(room[:0], lists...), only)
		slices.SortFunc(lists, rarerFirst)
	}
	switch {
	case settled && len(lists) == 0:
		s.countLeaves(leaf, end)
	case settled && len(lists) == 1 && s.inside == nil:
		s.count += lists[0].count(leaf<<leafBits, end<<leafBits, s.deleted)
		s.poll.spend(int(end - leaf))
	case len(lists) > 0:
		s.intersect(lists, leaf, end, d, settled)
	default:
		return false
	}
	return true
}

// countLeaves counts the live docs of the leaves in [leaf, end) that are in the search's region, if its docs are known.
func (s *searcher) countLeaves(leaf, end uint32) {
	const leavesPerStep = 8
	s.poll.spend(1 + int(end-leaf)/leavesPerStep)
	n, deleted := 0, s.deleted
	for leaf = s.inside.nextLeaf(leaf, end); leaf < end; leaf = s.inside.nextLeaf(leaf, end) {
		page, stop := int(leaf/bitmapPageLeaves), min(leaf|(bitmapPageLeaves-1)+1, end)
		from, to, docs, gone := leaf%bitmapPageLeaves, (stop-1)%bitmapPageLeaves+1, &fullPage, (*bitmapPage)(nil)
		if deleted.bitmap != nil && page < len(deleted.pages) {
			gone = deleted.pages[page]
		}
		if s.inside == nil {
			n += int(min(stop<<leafBits, s.docs) - leaf<<leafBits)
		} else {
			docs = &s.inside.pages[s.inside.places[page]]
			n += countBoth(docs[from:to], fullPage[from:])
		}
		if leaf = stop; gone != nil {
			n -= countBoth(docs[from:to], gone[from:])
		}
	}
	s.count += int64(n)
}

var fullPage = bitmapPage(slices.Repeat([]uint64{allDocs}, bitmapPageLeaves))

func countBoth(a, b []uint64) (n int) {
	for i, mask := range a {
		n += bits.OnesCount64(mask & b[i])
	}
	return n
}

// intersect takes the docs of the leaves in [leaf, end) that are in all lists, and in the search's region if its docs
// are known. It counts them if they are settled, and otherwise has them tested.
func (s *searcher) intersect(lists []*cursor, leaf, end uint32, d doubts, settled bool) {
	rarest, last := lists[0], end<<leafBits-1
	for leaf = s.inside.nextLeaf(leaf, end); leaf < end && rarest.seek(leaf<<leafBits) <= last; leaf = s.inside.nextLeaf(leaf, end) {
		s.readAhead(leaf)
		docs := rarest.docs[rarest.i:rarest.n]
		if docs[len(docs)-1] > last {
			docs = rarest.docs[rarest.i:rarest.before(last+1)]
		}
		if leaf = docs[len(docs)-1]>>leafBits + 1; s.poll.spend(1 + len(docs)*(len(lists)-1)/4) {
			return
		}
		docs = s.inside.keep(s.kept[:copy(s.kept[:], docs)])
		for _, other := range lists[1:] {
			docs = other.keep(docs)
		}
		if settled {
			s.count += int64(len(docs) - s.deleted.countOf(docs))
			continue
		}
		for len(docs) > 0 {
			own, mask := docs[0]>>leafBits, uint64(0)
			for ; len(docs) > 0 && docs[0]>>leafBits == own; docs = docs[1:] {
				mask |= bitOf(docs[0])
			}
			s.takeLeaf(own, mask, d)
		}
	}
}

// keep returns those of some ascending docs that the list has, in their memory.
func (c *cursor) keep(docs []uint32) []uint32 {
	kept := 0
	for i := 0; i < len(docs) && c.reach(docs[i]); {
		for last := c.docs[c.n-1]; i < len(docs) && docs[i] <= last; i++ {
			doc := docs[i]
			docs[kept] = doc
			kept += int(bit(c.docs[c.before(doc)%maxBlockDocs] == doc))
		}
	}
	return docs[:kept]
}
