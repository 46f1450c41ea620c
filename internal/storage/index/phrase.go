package index

import (
	"math/bits"
	"slices"
)

// spotDocs is the fewest docs of a leaf for which it pays to read the positions of all.
const spotDocs = 4

// spots says where a word is in each doc of a leaf.
type spots struct {
	at   [leafDocs]uint64 // a bit for each position, modulo 64
	long uint64           // the docs in which that wrapped around
}

func (seg *reader) withPhrase(c *condition, leaf uint32, mask uint64, s *searcher) uint64 {
	unsure := mask
	if bits.OnesCount64(mask) >= spotDocs && c.kids[0].op == opTerm {
		var ends spots // of the phrase so far
		c.kids[0].cursor.spot(leaf, &ends)
		unsure = 0
		for _, kid := range c.kids[1:] {
			var next spots
			kid.cursor.spot(leaf, &next)
			ends.long |= next.long
			for m := mask; m != 0; m &= m - 1 {
				doc := firstDoc(0, m) % leafDocs
				shared := ends.at[doc] & next.at[doc]
				// A phrase that has reached position 63 may go on by wrapping around.
				unsure |= m & -m & -uint64(bit(shared != 0)|bit(ends.at[doc]>>63 != 0))
				ends.at[doc] = bits.RotateLeft64(ends.at[doc], 1)&next.at[doc] | shared
				mask &^= m & -m & -uint64(bit(ends.at[doc] == 0))
			}
		}
		unsure = mask & (unsure | ends.long)
	}
	return mask&^unsure | keep(leaf, unsure, func(doc uint32) bool { return seg.holdsPhrase(c, doc, s) })
}

// goesByRarest reports whether a bound phrase is tried on its rarest words before the others are read. That pays where
// each of those would be a read of the disk.
func (c *condition) goesByRarest() bool {
	rarest := c.byRarity[0]
	return len(c.kids) > 2 && rarest.op == opTerm && rarest.listed && rarest.cursor.pages.cold()
}

// maskByRarest is mask for such a phrase. Each of the next few words must lie as near to the rarest as it does in the
// phrase, or nearer, since words may share a position.
func (c *condition) maskByRarest(leaf uint32, want uint64, exact *searcher) uint64 {
	const mostSpotted = 4
	rarest := c.byRarity[0]
	if want = c.byRarity[1].mask(leaf, rarest.mask(leaf, want, exact), exact); exact == nil || want == 0 {
		return want
	}
	var anchors spots
	rarest.cursor.spot(leaf, &anchors)
	for i, kid := range c.byRarity[1:] {
		if want = kid.mask(leaf, want, exact); want == 0 || kid.op != opTerm || i >= mostSpotted {
			continue
		}
		var own spots
		kid.cursor.spot(leaf, &own)
		distance := slices.Index(c.kids, kid) - slices.Index(c.kids, rarest)
		want = keep(0, want, func(doc uint32) bool { return mayBeApart(anchors.at[doc], own.at[doc], distance) })
	}
	if want == 0 {
		return 0
	}
	return exact.binder.withPhrase(c, leaf, want, exact)
}

// mayBeApart reports whether two words with those spots can be in a phrase that has the second so many words after the first.
func mayBeApart(first, second uint64, distance int) bool {
	if distance < 0 {
		first, second, distance = second, first, -distance
	}
	reach := first
	for range min(distance, 64) {
		reach |= bits.RotateLeft64(reach, 1)
	}
	return reach&second != 0
}

// spot records where the word is in each doc of a leaf. The cursor must be at its first doc in that leaf. Unlike
// rawPositions, it leaves the positions to be read again.
func (c *cursor) spot(leaf uint32, into *spots) {
	b := c.skipPositions()
	c.positions, c.passed = b, c.i
	var position uint64
	// The loop is over positions, not docs, so that no branch depends on how many positions a doc has.
	for docs := c.docs[c.i:c.n]; len(docs) > 0 && docs[0]>>leafBits == leaf; {
		v := uint64(b[0])
		if v < 0x80 {
			b = b[1:]
		} else {
			v, b = uvarint(b)
		}
		position += v >> 1
		into.at[docs[0]%leafDocs] |= 1 << (position % 64)
		into.long |= uint64(bit(position >= 64)) << (docs[0] % leafDocs)
		docs, position = docs[^v&1:], position&-(v&1)
	}
}

// holdsPhrase reports whether a doc has a phrase, by the positions of its words. The parts of a word with apostrophes
// share one position, which does not give their order. So where the phrase needs two of them, the record is parsed and
// matched.
func (seg *reader) holdsPhrase(c *condition, doc uint32, s *searcher) bool {
	ends := phraseEnds(c, doc, s)
	if sure := slices.ContainsFunc(ends, func(end uint32) bool { return end&sharing == 0 }); sure || len(ends) == 0 {
		return sure
	}
	r := seg.recordFor(s, doc)
	return r != nil && c.text.MatchMetered(r, s.meter)
}

// sharing marks the end of a phrase that has two words at one position.
const sharing = 1 << 31

// phraseEnds returns the positions at which a phrase may end in a doc.
func phraseEnds(c *condition, doc uint32, s *searcher) []uint32 {
	ends := c.kids[0].appendPositions(s.positions[0][:0], doc)
	for i := 1; i < len(c.kids) && len(ends) > 0 && !s.poll.spend(len(ends)/8); i++ {
		positions := c.kids[i].appendPositions(s.positions[1][:0], doc)
		s.poll.spend(len(positions) / 8)
		kept, rest, last := positions[:0], ends, uint32(sharing)
		repeats := c.kids[i].op == opTerm && c.kids[i].key == c.kids[i-1].key
		for _, at := range positions {
			for len(rest) > 0 && rest[0]&^sharing+1 < at {
				rest = rest[1:]
			}
			switch {
			case len(rest) == 0:
			case rest[0]&^sharing+1 == at:
				kept = append(kept, rest[0]+1)
			case rest[0]&^sharing == at && (!repeats || last == at): // a word that follows itself must be there twice
				kept = append(kept, at|sharing)
			}
			last = at
		}
		ends, s.positions[1] = kept, ends
	}
	s.positions[0] = ends
	return ends
}

// appendPositions appends the positions of c in a doc, in ascending order. c is a term or an OR of terms, and dst must
// be empty.
func (c *condition) appendPositions(dst []uint32, doc uint32) []uint32 {
	if c.op == opTerm {
		return c.cursor.appendPositions(dst, doc)
	}
	for _, term := range c.kids {
		if !term.none {
			dst = term.cursor.appendPositions(dst, doc)
		}
	}
	slices.Sort(dst)
	return dst
}
