package index

import (
	"cmp"
	"slices"
)

// An AND or a phrase goes by its rarest word, whose docs send seeks all over the lists of the others. Out of memory each
// seek would wait for its skip, its block and its positions in turn. A scout runs ahead with cursors of its own. In one
// outing it takes many docs of the rarest word, and sifts them by the other words, in steps that each wait for the disk
// once. It keeps every doc that may match, and few others, and the walk visits only those. scouting.go says when it goes.

const (
	// mostScoutedWords is how many of a search's words a scout has. It tries the first soloWords one at a time, since each
	// leaves far fewer docs for the next, and then the others together.
	mostScoutedWords, soloWords = 8, 3
	// An outing looks at up to mostScouted docs, and is meant to read no more than outingPages.
	leastScouted, mostScouted, outingPages = 16, 1 << 14, 384
	// A part of a list is read whole if it has a doc to be tested for each denseBytes.
	denseBytes = 16 << 10
)

// scout has the words of one search in one segment.
type scout struct {
	seg      *reader // nil if it is free
	phrase   bool
	counting bool        // the search did, when it started
	words    []scoutWord // the rarest first
	credit   float64     // the likely matches that its next outing may have, if one was shortened
	size     int         // of the next outing

	docs   []uint32 // that are left of the last outing
	from   uint32   // where that began
	taken  int      // how many it began with
	timed  bool     // they have been sifted by time
	passed int      // how many of them the walk has passed
	until  uint32   // the docs before it have been taken

	cursor  cursor
	windows [2]spotWindow // for the positions of the rarest word, and of another
}

// scoutWord is a term that every match has.
type scoutWord struct {
	list
	place int // in the phrase
	found []spotPair
}

// spotPair says where a doc has the positions of the rarest word, and of another.
type spotPair struct {
	doc   uint32
	spots [2]docSpots
}

// docSpots says where the positions of a doc are: among those of the docs of its block, after those of the earlier ones.
type docSpots struct {
	at            uint64
	len           uint32
	docs, earlier uint8
	packing       packing
}

// spotWindow has the positions of the block at some offset, but for those of the docs that it has passed.
type spotWindow struct {
	window
	at                  uint64
	passed              uint8
	positions, unpacked []byte
}

// docSpots returns those of the current doc. No positions of its block may have been read.
func (c *cursor) docSpots() docSpots {
	if c.list.docs <= shortList {
		return docSpots{c.list.At + c.list.Len - uint64(len(c.positions)), uint32(len(c.positions)), uint8(c.n), uint8(c.i), 0}
	}
	return docSpots{c.list.positions.At + c.unread.At, uint32(c.unread.Len), uint8(c.n), uint8(c.i), c.packing}
}

// start readies the scout for the terms among the kids of an AND or a phrase, whose lists listOf gives.
func (k *scout) start(seg *reader, c *condition, listOf func(*condition) list) {
	k.words = k.words[:0]
	for place, kid := range c.kids {
		if n := len(k.words); kid.op == opTerm {
			k.words = slices.Grow(k.words, 1)[:n+1]
			k.words[n].list, k.words[n].place = listOf(kid), place
		}
	}
	slices.SortStableFunc(k.words, func(a, b scoutWord) int { return cmp.Compare(a.docs, b.docs) })
	k.words = k.words[:min(len(k.words), mostScoutedWords)]
	k.seg, k.phrase, k.docs, k.passed, k.until, k.credit = seg, c.op == opPhrase, k.docs[:0], 0, 0, 0
	for i := range k.windows {
		k.windows[i].bytes, k.windows[i].positions = k.windows[i].bytes[:0], nil
	}
}

// open returns the scout's cursor, at the start of a word's list.
func (k *scout) open(w *scoutWord) *cursor {
	k.cursor.reset(k.seg, w.list)
	return &k.cursor
}

// odds is the chance that a doc of the rarest word matches, if words have nothing to do with each other.
func (k *scout) odds() float64 {
	odds, among := 1.0, float64(k.seg.layout.Docs)
	if k.phrase {
		among = max(among, float64(k.seg.layout.Words))
	}
	for i := 1; i < len(k.words); i++ {
		odds *= float64(k.words[i].docs) / among
	}
	return odds
}

// pagesEach is about how many pages the next rarest word takes to test one doc, if many in a row are tested.
func (k *scout) pagesEach() float64 {
	next := k.words[1].list
	return min(float64(next.Len+uint64(bit(k.phrase))*next.positions.Len)/pageBytes/float64(k.words[0].docs), 2)
}

// outing takes the docs that some scouts have just taken through each step, in all before the next.
func (s *searcher) outing(scouts []scout) {
	for from, to := 1, 2; from < mostScoutedWords; from, to = to, to+1 {
		if to > soloWords {
			to = mostScoutedWords
		}
		each := func(step func(*scout, *scoutWord)) {
			for i := range scouts {
				k := &scouts[i]
				for w := from; w < min(to, len(k.words)) && len(k.docs) > 0 && !s.poll.spend(1+len(k.docs)/16); w++ {
					step(k, &k.words[w])
				}
			}
		}
		each((*scout).wantSkips)
		each((*scout).wantBlocks)
		each((*scout).siftByDocs)
		each(s.siftByTime)
		if from == 1 && !s.counting {
			s.shorten(scouts)
		}
		each((*scout).wantPositions)
		each((*scout).siftByPositions)
	}
}

// shorten ends an outing for a page early if its first two words have proved to go together, as those of real phrases do.
// The docs that have both beyond chance are then likely to match.
func (s *searcher) shorten(scouts []scout) {
	room := s.pageMatches()
	for i := range scouts {
		k := &scouts[i]
		if k.credit > 0 {
			room = k.credit
		}
		likely := float64(len(k.docs)) - 2*float64(k.taken)*float64(k.words[1].docs)/float64(k.seg.layout.Docs)
		if 4*likely < float64(k.taken) { // as for any two words of one subject
			likely = 0
		}
		switch {
		case room <= 0:
			k.docs, k.until, k.size = k.docs[:0], k.from, leastScouted
		case likely > 2*room:
			k.until = (k.docs[int(float64(len(k.docs))*room/likely)]>>leafBits + 1) << leafBits
			n, _ := slices.BinarySearch(k.docs, k.until)
			k.docs, k.size, k.credit = k.docs[:n], max(2*k.taken*n/len(k.docs), leastScouted), 2*room
		}
		room -= likely
	}
}

// siftByTime rules out the docs that are not inTime, if that is still to do and may spare reads.
func (s *searcher) siftByTime(k *scout, _ *scoutWord) {
	if k.timed || !k.phrase && len(k.words) == 2 {
		return
	}
	d := s.allDoubts()
	k.docs, k.timed = slices.DeleteFunc(k.docs, func(doc uint32) bool { return s.inTime(k.seg, doc>>leafBits, bitOf(doc), d) == 0 }), true
}

func (k *scout) wantRarest()            { k.wantList(&k.words[0], mostScouted) }
func (k *scout) wantSkips(w *scoutWord) { k.wantList(w, len(k.docs)) }

// wantList wants a word's skips, or its whole list if that is about as cheap for so many seeks.
func (k *scout) wantList(w *scoutWord, seeks int) {
	if w.Len <= min(max(uint64(seeks)*denseBytes, wholeBytes), 4*wholeBytes) {
		k.seg.pages.want(w.extent)
	} else {
		skips := min((uint64(w.docs)/shortList+2)*skipBytes, w.Len)
		k.seg.pages.want(extent{w.At + w.Len - skips, skips})
	}
}

func (k *scout) wantBlocks(w *scoutWord) {
	if w.docs <= shortList || k.seg.pages.holds(w.extent) {
		return
	}
	c, reached := k.open(w), uint32(0)
	c.readEnd()
	for _, doc := range k.docs {
		if reached <= doc && doc <= c.last {
			c.next = c.findBlock(doc)
			_, last, start, end := c.about(c.next)
			c.pages.want(extent{c.first + uint64(start), uint64(end - start)})
			reached = last + 1
		}
	}
}

func (k *scout) siftByDocs(w *scoutWord) { k.docs = k.open(w).keep(k.docs) }

// wantPositions wants those of the rarest word and of another, each in the order of the file.
func (k *scout) wantPositions(w *scoutWord) {
	if !k.phrase {
		return
	}
	w.found = slices.Grow(w.found[:0], len(k.docs))[:len(k.docs)]
	for side, word := range [...]*scoutWord{&k.words[0], w} {
		c := k.open(word)
		for i, doc := range k.docs {
			c.seek(doc)
			s := c.docSpots()
			if w.found[i].doc, w.found[i].spots[side] = doc, s; s.len < longBlock {
				c.pages.want(extent{s.at, uint64(s.len) + unpackSlack})
			}
		}
	}
}

// siftByPositions rules out the docs in which a word is further from the rarest than in the phrase, or on its other
// side. It may be nearer, since words may share a position.
func (k *scout) siftByPositions(w *scoutWord) {
	if !k.phrase {
		return
	}
	found, distance := w.found, w.place-k.words[0].place
	k.docs = slices.DeleteFunc(k.docs, func(doc uint32) bool {
		for found[0].doc != doc { // another word has ruled it out
			found = found[1:]
		}
		return !mayBeApart(k.spotsOf(&k.windows[0], found[0].spots[0]), k.spotsOf(&k.windows[1], found[0].spots[1]), distance)
	})
}

// spotsOf returns a bit for each of a doc's positions, modulo 64, or all ones if its block has very many.
func (k *scout) spotsOf(w *spotWindow, s docSpots) (spots uint64) {
	if s.len >= longBlock {
		return allDocs
	}
	if w.at != s.at || w.positions == nil || w.passed > s.earlier {
		w.at, w.passed, w.positions = s.at, 0, k.seg.pages.read(&w.window, s.at, uint64(s.len)+unpackSlack)
		if s.packing != 0 {
			w.positions = s.packing.unpack(&w.unpacked, w.positions, int(s.docs))
		}
	}
	b := skipPositions(w.positions, int(s.earlier-w.passed))
	w.positions, w.passed = b, s.earlier
	for v, position := uint64(1), uint64(0); v&1 != 0; spots |= 1 << (position % 64) {
		v, b = uvarint(b)
		position += v >> 1
	}
	return spots
}
