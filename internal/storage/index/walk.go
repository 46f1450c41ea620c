package index

import (
	"bytes"
	"math/bits"

	"tidewater/internal/base/cpu"
	"tidewater/internal/model/query"
)

// The walk seeks in the postings before it descends into a node only if the node is expected to have at most seekDocs
// docs with the right terms. With more, the seek would seldom rule it out.
const seekDocs = 4

// With no area to test, the walk reads the envelope of a node only if that is expected to have over sparseDocs such docs.
// Ruling out fewer would not spare it a block of postings.
const sparseDocs = 16

// search walks the tree in doc order, in step with the postings: each skips ahead over what the other has ruled out.
// The cheapest tests come first.
func (seg *reader) search(s *searcher) {
	d, ok := s.screen(&seg.root, s.allDoubts())
	if ok && seg.staleFor(s.request.query) && s.plan.needsTerms() {
		seg.searchStale(s, d)
		return
	}
	if !ok || !s.enter(seg) {
		return
	}
	if s.counting && s.plan.root.most >= tallyDocs && !s.groups.active() {
		s.searchTallied(d)
	} else {
		s.walkAll(d)
	}
}

// enter starts on a segment, and reports whether its terms and ids allow any match.
func (s *searcher) enter(seg *reader) bool {
	s.segment, s.batch.n, s.batch.docs, s.batch.screened = seg, 0, 0, 0
	s.memo, s.sought, s.near, s.inside, s.scouts.bound = nil, false, 0, nil, nil
	return s.bind(seg, seg.layout.Docs)
}

// walkAll searches the bound segment.
func (s *searcher) walkAll(d doubts) {
	seg := s.segment
	s.onlyTerms, s.lasting = false, lastingCursors{cursors: s.lasting.cursors}
	if d = s.recallInside(d); s.counting {
		s.listTerms()
	}
	s.spacing = seg.layout.Docs / max(s.plan.root.most, 1)
	if s.order == query.Relevance {
		s.bindScorers(seg)
	}
	s.bindScout(d)
	s.walk(seg.levels.top, 0, leaves(seg.layout.Docs), d)
	s.flush()
}

// walk searches the leaves in [leaf, end), where end is the end of one node of the tree. It goes through that node's
// children, whose envelopes are on the given level. above is the doubts that the node has left. It returns a leaf, at
// or after end, before which nothing more matches.
func (s *searcher) walk(level int, leaf, end uint32, above doubts) uint32 {
	// On the lowest level, postings go before envelopes, unless most leaves have the terms and only a page by time is
	// wanted.
	byPostings := level == 0 && (s.counting || s.spacing*seekDocs >= leafDocs || s.order == query.Relevance)
	shift := max(level, 0) * fanBits
	sparse := level > 0 && s.inside == nil && uint64(s.spacing)*sparseDocs >= leafDocs<<shift
	if level < 0 || above == 0 || (byPostings || sparse || s.lasting.only != nil && level <= 1) && above&doubtArea == 0 {
		return s.walkLeaves(leaf, end, above)
	}
	first := leaf >> shift >> fanBits << fanBits
	n := (end-1)>>shift + 1 - first
	near := uint(1)<<n - 1
	if above&doubtArea != 0 || s.inside != nil {
		near = s.segment.sift(level, first, n, s.reach)
	}
	near &= ^uint(0) << (leaf>>shift - first)
	for m := near; m != 0; m &= m - 1 {
		s.warmNode(level, first+uint32(bits.TrailingZeros(m)), byPostings, above)
	}
	for ; near != 0 && s.poll.err == nil; near &= near - 1 {
		i := first + uint32(bits.TrailingZeros(near))
		switch next := min((i+1)<<shift, end); {
		case leaf >= next:
		case byPostings:
			leaf = s.walkLeaves(i, next, above)
		default:
			leaf = s.walkNode(level, max(leaf, i<<shift), next, above)
		}
	}
	return max(leaf, end)
}

// warmNode prefetches what is first read of a child.
func (s *searcher) warmNode(level int, i uint32, byPostings bool, d doubts) {
	if !byPostings {
		s.segment.pages.warm(s.segment.envelopeAt(level, i), envelopeBytes)
	}
	switch {
	case d&doubtArea == 0:
	case level > 0:
		cpu.PrefetchAt(s.segment.sieveOf(level-1, i<<fanBits))
	case s.memo != nil:
		s.memo.warm(i)
	}
}

// walkNode is walk for one of the children.
func (s *searcher) walkNode(level int, leaf, end uint32, above doubts) uint32 {
	if leaf = s.inside.nextLeaf(leaf, end); leaf >= end {
		return end
	}
	var sum envelope
	shift := level * fanBits
	s.segment.envelope(level, leaf>>shift, &sum)
	d, ok := s.screen(&sum, above)
	if ok && level > 0 {
		// A seek may decode a block, which is wasted where the terms are sure to occur.
		if s.spacing*seekDocs >= leafDocs<<shift {
			if leaf = s.seek(leaf, end, d); leaf >= end {
				return leaf
			}
		}
		if d, ok = s.relate(&sum, d); ok && d&doubtPage != 0 && s.outdone(&sum) {
			d, ok = d&^doubtPage, s.counting
		}
	}
	if !ok {
		return end
	}
	outer := s.lasting.only
	if d&doubtTime != 0 && s.counting && level > 0 {
		s.lasting.only = s.lasting.reaching(s.segment, sum.sorts, s.query.Span)
	}
	leaf = s.walk(level-1, leaf, end, d)
	s.lasting.only = outer
	return leaf
}

func (s *searcher) walkLeaves(leaf, end uint32, d doubts) uint32 {
	root := s.plan.root
	if s.onlyTerms && (d == 0 || end-leaf > 1) && s.walkLists(leaf, end, d) {
		return end
	}
	for ; leaf < end; leaf++ {
		if leaf = s.inside.nextLeaf(leaf, end); leaf >= end {
			return end
		}
		if leaf = s.seek(leaf, end, d); leaf >= end || s.poll.spend(s.plan.used) {
			break
		}
		mask := docsOfLeaf(s.segment.layout.Docs, leaf)
		if s.inside != nil {
			mask = s.inside.mask(leaf)
		}
		mask = root.mask(leaf, mask, nil)
		if only := s.lasting.only; only != nil && mask != 0 {
			mask &= only.mask(leaf)
		}
		if mask != 0 {
			s.takeLeaf(leaf, mask, d)
		}
	}
	return leaf
}

// takeLeaf counts some docs that have the right terms, or queues them for the tests that remain.
func (s *searcher) takeLeaf(leaf uint32, mask uint64, d doubts) {
	root := s.plan.root
	if d&doubtArea != 0 {
		mask, d = s.recall(leaf, mask, d)
	}
	if mask != 0 && s.order == query.Relevance && !s.counting && s.top.floor != noRank {
		mask = s.hopeful(leaf, mask, s.top.floor)
	}
	switch {
	case mask == 0:
	case d != 0:
		s.enqueue(leaf, mask, d)
	case root.hasPhrase:
		s.countLive(leaf, root.mask(leaf, mask, s))
	default:
		s.countLive(leaf, mask)
	}
}

// recall applies what earlier searches of the same area found out about a leaf.
func (s *searcher) recall(leaf uint32, mask uint64, d doubts) (uint64, doubts) {
	if s.memo == nil {
		before, docs := s.near, bits.OnesCount64(mask)
		s.near, s.nearInAll = before+docs, s.nearInAll+docs
		if create := before < noteDocs && s.near >= noteDocs; create || !s.sought && s.nearInAll >= recallDocs {
			s.memo, s.sought = s.segment.memoOf(s.query, create), true
		}
	}
	if s.memo == nil {
		return mask, d
	}
	known, inside := s.memo.recall(leaf)
	if mask&^known == 0 {
		d &^= doubtArea
	}
	return mask & (inside | ^known), d
}

// remember records in the memo which docs of a leaf were tested against the area, and which passed. It records nothing
// once the search is stopped, since a test may have been cut short.
func (s *searcher) remember(leaf uint32, tested, inside uint64) {
	if s.memo != nil && tested != 0 && s.poll.err == nil {
		s.memo.note(leaf, tested, inside)
	}
}

func (seg *reader) bind(c *condition, s *searcher) {
	switch c.op {
	case opIDs:
		for _, id := range c.anyOf {
			if doc, ok := seg.findID(NewKey(id)); ok {
				s.sets.add(doc>>leafBits, bitOf(doc))
			}
		}
		c.bindSet(s.sets.finish())
	case opTags:
		for _, tag := range c.anyOf {
			s.gather(seg, seg.findTerm(NewKey(tag)))
		}
		c.bindSet(s.sets.finish())
	case opPrefix:
		c.bindSet(seg.prefixSet(c.key.text, s))
		if len(s.sets.built) > maxSetLeaves {
			s.poll.err = ErrTooBroad
		}
	default:
		l := seg.findTerm(c.key)
		c.listed, c.none = true, l.docs == 0
		if c.cursor.reset(seg, l); l.docs > 0 {
			c.cursor.warm()
		}
	}
}

func (seg *reader) prefixSet(prefix string, s *searcher) set {
	terms := seg.termsFrom(seg.blockOf(prefix), s.term)
	for terms.next() && !s.poll.step() {
		if !bytes.HasPrefix(terms.term, []byte(prefix)) {
			if string(terms.term) > prefix {
				break
			}
			continue
		}
		s.gather(seg, terms.list)
	}
	s.term = terms.term
	return s.sets.finish()
}

// gather adds a list's docs to the set being built.
func (s *searcher) gather(seg *reader, l list) {
	c := &s.scratch
	for c.reset(seg, l); c.load(0) && !s.poll.step(); {
		for _, doc := range c.docs[:c.n] {
			s.sets.add(doc>>leafBits, bitOf(doc))
		}
	}
}
