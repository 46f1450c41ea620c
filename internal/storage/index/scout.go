package index

import "slices"

// An AND or a phrase goes by its rarest word, whose docs send seeks all over the list of the next rarest. Out of memory each
// seek would wait for its skip, its block and its positions in turn. A scout runs ahead with cursors of its own, and takes
// many docs through each of those steps together. Only speed depends on it.

const (
	// A scout takes leastScouted docs at first, since the page may soon be full, and then twice as many each time.
	leastScouted, mostScouted = 16, 256
	// Where the rarest word has a doc for each denseBytes of the other's list, both are read through and not scouted.
	denseBytes = 2 << 10
	scoutSteps = 3
)

type scout struct {
	seg          *reader
	rare, common cursor
	docs         []scouted
	until        uint32 // the docs before it have been taken
	out          bool   // in the bound segment
	reads        int    // of the search, when they were
}

// scouted is a doc of the rarest word, with the place of its positions.
type scouted struct {
	doc       uint32
	positions extent
}

func (k *scout) start(seg *reader, rare, common list) {
	k.rare.reset(seg, rare)
	k.common.reset(seg, common)
	k.seg, k.docs, k.until = seg, k.docs[:0], 0
}

// step takes the first n docs that are inTime, from some doc on, through one step.
func (k *scout) step(s *searcher, step int, from uint32, n int) {
	rare, common := &k.rare, &k.common
	switch p := rare.pages; step {
	case 0:
		k.docs, k.until = k.docs[:0], from
		for d := s.allDoubts(); len(k.docs) < n; k.until++ {
			if k.until = rare.seek(k.until); k.until == exhausted || s.poll.step() {
				break
			}
			if s.inTime(k.seg, k.until>>leafBits, bitOf(k.until), d) != 0 {
				k.docs = append(k.docs, scouted{k.until, extent{rare.list.At + rare.unread.At, rare.unread.Len}})
			}
		}
		if len(k.docs) > 0 && common.list.docs > shortList && common.blocks == 0 {
			common.readEnd()
			p.want(extent{common.skips, uint64(common.blocks) * skipBytes})
		}
	case 1:
		next := common.next
		for _, at := range k.docs {
			if common.blocks > 0 && common.next >= 0 {
				if common.next = common.findBlock(at.doc); common.next < common.blocks {
					_, _, start, end := common.about(common.next)
					p.want(extent{common.first + uint64(start), uint64(end - start)})
				}
			}
		}
		common.next = next
	case 2:
		for _, at := range k.docs {
			if s.plan.root.op == opPhrase && common.seek(at.doc) == at.doc {
				p.want(at.positions)
				p.want(extent{common.list.At + common.unread.At, common.unread.Len})
			}
		}
	}
}

// readsThrough reports whether the search is likely to test all docs that have its words, so that nothing is read in vain.
func (s *searcher) readsThrough(d doubts) bool {
	return d&doubtArea == 0 && (s.counting || s.plan.root.op == opPhrase && s.top.floor == noRank)
}

// rarestTwo returns the cursors of the bound plan's two rarest conditions, if it needs both and they are terms.
func (s *searcher) rarestTwo() (rare, common *cursor, ok bool) {
	c := s.plan.root
	if c.op != opAnd && c.op != opPhrase || c.none || len(c.byRarity) < 2 || c.byRarity[0].op != opTerm || c.byRarity[1].op != opTerm {
		return nil, nil, false
	}
	return &c.byRarity[0].cursor, &c.byRarity[1].cursor, true
}

func dense(rare, common list) bool { return common.Len < uint64(rare.docs)*denseBytes }

// startScout readies the first scout for the bound segment, unless it would be of no use.
func (s *searcher) startScout(d doubts) {
	k := &s.scouts[0]
	rare, common, ok := s.rarestTwo()
	switch k.out = false; {
	case !ok || !s.segment.pages.cold():
	case !dense(rare.list, common.list):
		k.start(s.segment, rare.list, common.list)
		if k.out, k.reads = true, s.segment.pages.cache.Reads(); s.readsThrough(d) {
			k.reads-- // so that it goes at once
		}
	case s.readsThrough(d) && d&doubtTime == 0, s.plan.root.op == opPhrase && d&doubtArea == 0:
		rare.hurry()
		common.hurry()
	}
}

// scoutFrom sends the scout ahead of a leaf, if the search has caught up with it and has needed the disk since it last went.
func (s *searcher) scoutFrom(leaf uint32, d doubts) {
	k := &s.scouts[0]
	if !k.out || leaf<<leafBits < k.until || d&doubtArea != 0 || k.reads == s.segment.pages.cache.Reads() {
		return
	}
	k.reads = s.segment.pages.cache.Reads()
	n := min(max(2*len(k.docs), leastScouted), mostScouted)
	if s.readsThrough(d) {
		n = max(n, mostScouted/4)
	}
	for step := range scoutSteps {
		k.step(s, step, leaf<<leafBits, n)
	}
}

// inTime returns those of a leaf's docs whose ticks allow them to be in the search's span, and on its page unless it counts.
func (s *searcher) inTime(seg *reader, leaf uint32, mask uint64, d doubts) uint64 {
	paged := d&doubtPage != 0 && !s.counting && s.order.ByTime() && s.top.floor != noRank
	if !paged && d&doubtTime == 0 {
		return mask
	}
	var sum envelope
	seg.envelope(0, leaf, &sum)
	d, ok := s.screen(&sum, d)
	if !ok {
		return 0
	}
	if d&doubtTime != 0 {
		maybe, _ := seg.ticks(leaf, &sum).overlap(s.query.Span)
		mask &= maybe
	}
	if paged && mask != 0 && sum.traits&hasStray == 0 {
		maybe, _ := seg.ticks(leaf, &sum).overlap(s.wantedSorts())
		mask &= maybe
	}
	return mask
}

// seek is that of the plan's root, for a leaf before end. Where a scout is out, each seek in the commoner list may be a read.
// So it first passes over the rarest word's docs that are not inTime.
func (s *searcher) seek(leaf, end uint32, d doubts) uint32 {
	root := s.plan.root
	if !s.scouts[0].out {
		return root.seek(leaf)
	}
	for rare := root.byRarity[0]; ; leaf++ {
		if leaf = rare.seek(leaf); leaf >= end || s.poll.step() {
			return leaf
		}
		if s.inTime(s.segment, leaf, rare.cursor.mask(leaf), d) != 0 {
			s.scoutFrom(leaf, d)
			return root.seek(leaf)
		}
	}
}

// scoutAll takes the first docs of a rare word through each step in all of some segments before the next, if all will be tested.
func (s *searcher) scoutAll(segments []*reader) {
	root, scouts := s.plan.root, s.scouts[:0]
	if root.op != opPhrase && root.op != opAnd || !s.readsThrough(s.allDoubts()) || slices.ContainsFunc(root.kids, func(c *condition) bool { return c.op != opTerm }) {
		return
	}
	for _, seg := range segments {
		rare, common := list{docs: exhausted}, list{docs: exhausted}
		for _, kid := range root.kids[:min(len(root.kids), mostColdTerms)] {
			if l := seg.findTerm(kid.key); l.docs < rare.docs {
				rare, common = l, rare
			} else if l.docs < common.docs {
				common = l
			}
		}
		if rare.docs > 0 && common.docs != exhausted && (rare.docs <= mostScouted || s.counting && rare.docs < tallyDocs) {
			scouts = scouts[:len(scouts)+1]
			scouts[len(scouts)-1].start(seg, rare, common)
		}
	}
	for step := range scoutSteps {
		for i := range scouts {
			scouts[i].step(s, step, 0, mostScouted/len(scouts))
		}
	}
}
