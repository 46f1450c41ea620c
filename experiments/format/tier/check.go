package tier

import (
	"errors"
	"math"

	"tidewater/internal/transport/wire"
)

// ErrForged reports a proof that does not lead to the signed cap.
var ErrForged = errors.New("not made by its owner")

// maxListDepth is more forks than lie above any block.
const maxListDepth = 24

// Checker checks proofs. It keeps its memory from one to the next.
type Checker struct {
	r        *wire.Reader
	want     *Want
	findings [maxTiers]Finding
	finding  *Finding // of the tier being read
	open     []wanted
	digests  []byte
}

// Check reads one proof, and returns what it shows of each tier. That is valid until the next Check.
// One tier has all the words of a record, so a search for several need only compare them within each.
func (c *Checker) Check(r *wire.Reader, s *Stack, w *Want) ([]Finding, error) {
	c.r, c.want = r, w
	var d Digest
	var below []byte
	for i, shape := range s.Shapes {
		depth, page, lists := shape.Depth, r.Bytes(), 0
		c.finding = &c.findings[i]
		c.finding.reset()
		c.open, lists = shape.look(page, w, c.finding, c.open[:0])
		c.digests = c.digests[:0]
		for list, open := 0, c.open; list < lists; list++ {
			if len(open) == 0 || open[0].index != list {
				c.digests = append(c.digests, r.Take(DigestSize)...)
				continue
			}
			from, to := open[0].kind.squares()
			digest := c.readPart(listPlace{shape, w.Key.first(depth), list}, open[0], 0, from, to, 0)
			c.digests, open = append(c.digests, digest[:]...), open[1:]
		}
		d, below = pageDigest(shape, w.Key.first(depth), page, c.digests, below), d[:]
		above := s.capDepth()
		if i+1 < len(s.Shapes) {
			above = s.Shapes[i+1].Depth
		}
		for ; depth > above; depth-- {
			var pair [2]Digest
			side := w.Key.first(depth) % 2
			pair[side] = d
			copy(pair[1-side][:], r.Take(DigestSize))
			d = forkDigest(shape, depth-1, w.Key.first(depth-1), &pair[0], &pair[1])
		}
	}
	if r.Err() != nil || d != s.Cap[w.Key.first(s.capDepth())] {
		return nil, ErrForged
	}
	return c.findings[:len(s.Shapes)], nil
}

// readPart returns the digest of the part of a list that has the squares from one up to another, and follows a pivot.
func (c *Checker) readPart(place listPlace, list wanted, pivot, from, to Square, depth int) (d Digest) {
	f, shape := c.finding, place.shape
	switch form := c.r.Int(c.r.Len() + blockPart); {
	case form == closedPart:
		if copy(d[:], c.r.Take(DigestSize)); list.kind == usesList {
			f.anything()
		} else if list.latest > f.Latest && c.want.Area.touchesAny(from, to) {
			f.Latest = list.latest
		}
		return d
	case form >= blockPart:
		block := bitReader{bytes: c.r.Take(form - blockPart)}
		if spans := len(f.Spans); list.kind != usesList {
			f.Latest = max(f.Latest, shape.latestIn(&block, c.want))
		} else if shape.getUses(&block, f); list.anywhere && len(f.Spans) > spans {
			f.Latest = max(f.Latest, f.Spans[spans].End)
		}
		if block.failed() {
			f.anything()
		}
		return place.blockDigest(pivot, block.bytes)
	case depth == maxListDepth || list.kind == usesList:
		c.r.Fail()
		return d
	}
	fork := listFork{from + Square(c.r.Int(math.MaxUint32)), [2]int64{c.r.Varint(), c.r.Varint()}}
	if fork.pivot <= from || fork.pivot >= to { // the owner's fault, if the proof passes
		f.anything()
	}
	var sides [2]Digest
	list.latest = shape.latestOf(fork.marks[0], shape.VisitPrecision)
	sides[0] = c.readPart(place, list, pivot, from, fork.pivot, depth+1)
	list.latest = shape.latestOf(fork.marks[1], shape.VisitPrecision)
	sides[1] = c.readPart(place, list, fork.pivot, fork.pivot, to, depth+1)
	return place.forkDigest(&fork, &sides)
}
