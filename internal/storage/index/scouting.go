package index

import (
	"slices"

	"tidewater/internal/model/record"
)

// scouting is the scouts of one searcher (scout.go).
type scouting struct {
	// The first of all have been sent into segments that the search has yet to reach. The last is for any other.
	all [warmParts + 1]scout
	// bound, if not nil, is that of the walk. Where there is an area it only stands by, since the tree rules out most docs.
	bound    *scout
	standsBy bool
	reads    int // of the search, when it last went
}

// recall frees all scouts.
func (ks *scouting) recall() {
	for i := range ks.all {
		ks.all[i].seg = nil
	}
	ks.bound = nil
}

// useful reports whether sifting spares the walk much. Otherwise the lists are best read through, a leaf at a time.
func (k *scout) useful() bool {
	most := leaves(k.seg.layout.Docs)
	if len(k.words) > 2 {
		most *= 8
	}
	return k.words[0].docs <= max(most, shortList)
}

// needsAll reports whether every match has all of two or more kids.
func (c *condition) needsAll() bool { return (c.op == opAnd || c.op == opPhrase) && len(c.kids) > 1 }

// sizeFirstOuting has a scout take docs for about so many matches, unless the search counts.
func (s *searcher) sizeFirstOuting(k *scout, matches float64) {
	size := min(outingPages/k.pagesEach(), mostScouted)
	if k.counting = s.counting; !s.counting {
		size = min(size, matches/k.odds())
	}
	if !k.seg.pages.cold() { // further outings cost no wait
		size = min(size, 4*leastScouted)
	}
	k.size = max(int(size), leastScouted)
}

// pageMatches is how many matches a search is expected to find before its floor rules out most docs.
func (s *searcher) pageMatches() float64 { return 2 * float64(s.top.size+1) }

// scoutAll sends scouts into the first of some segments together: into as many as the page is likely to need, and as one
// batch of reads can serve. It reports whether the search's lists are left to scouts.
func (s *searcher) scoutAll(segments []*reader) bool {
	root := s.plan.root
	if s.scouts.recall(); !root.needsAll() || s.allDoubts()&doubtArea != 0 || s.groups.active() || len(root.kids) > mostColdTerms ||
		slices.ContainsFunc(root.kids, func(c *condition) bool { return c.op != opTerm }) {
		return false
	}
	scouts := s.scouts.all[:0]
	for _, seg := range segments {
		if !seg.layout.nearLists || seg.staleFor(s.request.query) {
			continue
		}
		k := &s.scouts.all[len(scouts)]
		k.start(seg, root, func(c *condition) list { return seg.findTerm(c.key) })
		if rarest := k.words[0].list; rarest.docs > 0 && k.useful() && (!s.counting || rarest.docs < tallyDocs) {
			k.wantRarest()
			scouts = scouts[:len(scouts)+1]
		} else {
			k.seg = nil
		}
	}
	sent := 0
	for matches, pages := s.pageMatches(), 0.0; sent < len(scouts) && (s.counting || matches > 0); sent++ {
		k := &scouts[sent]
		s.sizeFirstOuting(k, matches)
		if s.take(k, 0); sent > 0 && pages+float64(len(k.docs))*k.pagesEach() > outingPages {
			break
		}
		matches, pages = matches-float64(len(k.docs))*k.odds(), pages+float64(len(k.docs))*k.pagesEach()
	}
	for i := sent; i < len(scouts); i++ {
		scouts[i].seg = nil
	}
	s.outing(scouts[:sent])
	return sent > 0
}

// bindScout chooses the scout for a walk of the bound segment, unless none would be of use.
func (s *searcher) bindScout(d doubts) {
	ks, seg, root := &s.scouts, s.segment, s.plan.root
	if ks.bound = nil; root.none || !root.needsAll() || root.byRarity[0].op != opTerm || root.byRarity[1].op != opTerm {
		return
	}
	ks.standsBy, ks.reads = d&doubtArea != 0 || s.inside != nil, -1
	for i := range warmParts {
		if k := &ks.all[i]; k.seg == seg && k.counting == s.counting {
			ks.all[i], ks.all[warmParts], ks.bound = ks.all[warmParts], ks.all[i], &ks.all[warmParts]
			ks.all[i].seg = nil
			return
		}
	}
	// In memory it pays only for a long phrase, of whose candidates nearly none match.
	if long := root.op == opPhrase && len(root.kids) > 2 && !ks.standsBy; !long && !seg.pages.cold() || !seg.layout.nearLists {
		return
	}
	k := &ks.all[warmParts]
	switch k.start(seg, root, func(c *condition) list { return c.cursor.list }); {
	case k.useful():
		if ks.bound = k; !ks.standsBy {
			s.sizeFirstOuting(k, s.pageMatches())
			k.wantRarest()
		}
	case seg.pages.cold() && !ks.standsBy && (s.counting && d&doubtTime == 0 || root.op == opPhrase):
		root.byRarity[0].cursor.hurry()
		root.byRarity[1].cursor.hurry()
	}
}

// take has a scout take the next docs of its rarest word, from some doc on.
func (s *searcher) take(k *scout, from uint32) {
	const nodeLevel = 2 // whose envelopes it looks at, to pass over many leaves
	const nodeBits = leafBits + nodeLevel*fanBits
	rarest, d, node := k.open(&k.words[0]), s.allDoubts(), uint32(exhausted)
	// Ticks cost more than a seek in a list that is at hand, or that is about to be read through.
	screens, next := s.screensByTime(d), k.words[1].list
	k.timed = !screens || (rarest.list.docs <= shortList || next.Len >= uint64(rarest.list.docs)*pageBytes/2) && !k.seg.pages.holds(next.extent)
	k.docs, k.passed, k.until = k.docs[:0], 0, from
	rarest.hurry()
	for seen := 0; len(k.docs) < k.size && seen < mostScouted; {
		if k.until = rarest.seek(k.until); k.until == exhausted {
			break
		}
		docs := rarest.docs[rarest.i:rarest.n]
		if screens && k.seg.levels.top >= nodeLevel {
			end := (k.until>>nodeBits + 1) << nodeBits
			if node != end && !s.nodeInTime(k.seg, nodeLevel, k.until>>nodeBits, d) {
				k.until, seen = end, seen+1
				continue
			}
			node, docs = end, rarest.docs[rarest.i:rarest.before(end)]
		}
		// Docs are taken by whole leaves.
		k.until = (docs[min(len(docs), k.size-len(k.docs))-1]>>leafBits + 1) << leafBits
		for _, doc := range rarest.docs[rarest.i:rarest.before(k.until)] {
			if seen++; !screens || !k.timed || s.inTime(k.seg, doc>>leafBits, bitOf(doc), d) != 0 {
				k.docs = append(k.docs, doc)
			}
		}
	}
	k.from, k.taken = from, len(k.docs)
	s.poll.spend(len(k.docs) / 16)
	k.size = max(min(2*k.size, int(min(outingPages/k.pagesEach(), mostScouted))), leastScouted)
}

// scoutFrom sends the bound scout ahead of a leaf, if the walk has caught up with it.
func (s *searcher) scoutFrom(leaf uint32) {
	if ks := &s.scouts; leaf<<leafBits >= ks.bound.until {
		s.take(ks.bound, leaf<<leafBits)
		s.outing(ks.all[warmParts:])
	}
}

// readAhead is scoutFrom for a walk that goes by its own cursors. The scout goes only if the disk was needed since it last went.
func (s *searcher) readAhead(leaf uint32) {
	if ks, reads := &s.scouts, s.segment.pages.cache.Reads(); ks.bound != nil && !ks.standsBy && ks.reads != reads && leaf<<leafBits >= ks.bound.until {
		ks.reads = reads
		s.scoutFrom(leaf)
	}
}

// seek is that of the plan's root, for a leaf before end. Where each seek in a commoner list may be a read, it first passes
// over the leaves that a scout has ruled out, or else those in which the rarest word is not inTime.
func (s *searcher) seek(leaf, end uint32, d doubts) uint32 {
	root, k := s.plan.root, s.scouts.bound
	if k == nil {
		return root.seek(leaf)
	}
	for rarest := root.byRarity[0]; s.scouts.standsBy; leaf++ {
		if leaf = rarest.seek(leaf); leaf >= end || s.poll.step() {
			return leaf
		}
		if s.inTime(s.segment, leaf, rarest.cursor.mask(leaf), d) != 0 {
			return root.seek(leaf)
		}
	}
	for ; leaf < end && s.poll.err == nil; leaf = k.until >> leafBits {
		for s.scoutFrom(leaf); k.passed < len(k.docs); k.passed++ {
			if own := k.docs[k.passed] >> leafBits; own >= end {
				return own
			} else if own >= leaf {
				return root.seek(own)
			}
		}
	}
	return max(leaf, end)
}

// screensByTime reports whether inTime can rule out any doc.
func (s *searcher) screensByTime(d doubts) bool {
	return d&doubtTime != 0 && s.query.Span != record.AllTime || s.screensByRank(d)
}

func (s *searcher) screensByRank(d doubts) bool {
	return d&doubtPage != 0 && !s.counting && s.order.ByTime() && s.top.floor != noRank
}

// nodeInTime is false only if no doc under an envelope is inTime.
func (s *searcher) nodeInTime(seg *reader, level int, i uint32, d doubts) bool {
	var sum envelope
	seg.envelope(level, i, &sum)
	_, ok := s.screen(&sum, d)
	return ok
}

// inTime returns those of a leaf's docs whose ticks allow them to be in the search's span, and on its page unless it counts.
func (s *searcher) inTime(seg *reader, leaf uint32, mask uint64, d doubts) uint64 {
	if !s.screensByTime(d) {
		return mask
	}
	var sum envelope
	seg.envelope(0, leaf, &sum)
	d, ok := s.screen(&sum, d)
	if !ok {
		return 0
	}
	if d&doubtTime != 0 {
		maybe, _ := seg.overlap(leaf, seg.ticks(leaf, &sum), mask, s.query.Span)
		mask &= maybe
	}
	if s.screensByRank(d) && mask != 0 && sum.traits&hasStray == 0 {
		maybe, _ := seg.ticks(leaf, &sum).overlap(s.wantedSorts())
		mask &= maybe
	}
	return mask
}
