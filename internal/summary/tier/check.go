package tier

import (
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/cells"
)

// maxListDepth is the most forks that lie above a block.
const maxListDepth = 24

// Checker checks proofs. It keeps its memory from one to the next.
type Checker struct {
	hasher   hasher
	in       wire.Reader
	findings []Finding
	open     []wanted
	digests  []byte
}

// Check reads one proof about a stack of at least one tier, and reports whether it leads to the cap. If so it returns
// what it shows of each tier, which is valid until the next Check.
func (c *Checker) Check(r *wire.Reader, stack []Listed, signed *Cap, w *Want) (_ []Finding, ok bool) {
	c.in, c.findings = *r, resetFindings(c.findings, len(stack))
	var d, sibling Digest
	var below []byte
	for i := range stack {
		shape, page, lists := &stack[i].Shape, c.in.Take(c.in.Int(maxPageBytes)), 0
		depth := shape.depth
		c.open, lists = shape.look(page, w, &c.findings[i], c.open[:0])
		c.digests = c.digests[:0]
		for list, open := 0, c.open; list < lists; list++ {
			if len(open) == 0 || open[0].index != list {
				c.digests = append(c.digests, c.in.Take(DigestSize)...)
				continue
			}
			from, to := open[0].kind.squares()
			l := listReader{&c.in, listPlace{&c.hasher, shape, w.Key.First(depth), list}, open[0], w, &c.findings[i]}
			digest := l.readPart(open[0].latest, 0, from, to, 0)
			c.digests, open = append(c.digests, digest[:]...), open[1:]
		}
		d, below = c.hasher.page(shape, w.Key.First(depth), page, c.digests, below), d[:]
		above := uint8(capDepth)
		if i+1 < len(stack) {
			above = stack[i+1].depth
		}
		for ; depth > above; depth-- {
			copy(sibling[:], c.in.Take(DigestSize))
			d = c.hasher.parent(shape, depth, w.Key.First(depth), &d, &sibling)
		}
	}
	*r, c.in = c.in, wire.Reader{}
	return c.findings[:len(stack)], r.Err() == nil && d == *signed.node(w.Key.First(capDepth))
}

// listReader adds one wanted list of a proof to a finding.
type listReader struct {
	in *wire.Reader
	listPlace
	list    wanted
	want    *Want
	finding *Finding
}

// readPart returns the digest of the part that has the squares from one up to another, and follows a pivot, or 0.
// No visit or use of it is after latest.
func (l *listReader) readPart(latest int64, pivot, from, to cells.Square, depth int) (d Digest) {
	f, uses := l.finding, l.list.kind == usesList
	switch form := l.in.Int(maxBlockBytes + blockPart); {
	case form == closedPart:
		if copy(d[:], l.in.Take(DigestSize)); uses {
			l.shape.allowUses(from, to, latest, f)
		} else if latest > f.Latest && l.want.Area.TouchesAny(from, to) {
			f.Latest = latest
		}
		return d
	case form >= blockPart:
		block := l.in.Take(form - blockPart)
		if uses {
			l.shape.readUses(block, pivot, f)
		} else {
			l.shape.readVisits(block, l.want, f)
		}
		return l.blockDigest(pivot, block)
	case depth == maxListDepth:
		l.in.Fail()
		return d
	}
	fork := listFork{from + cells.Square(min(l.in.Uvarint(), math.MaxUint32)), [2]int64{l.in.Varint(), l.in.Varint()}}
	if fork.pivot <= from || fork.pivot >= to { // the owner's fault, if the proof passes
		f.anything()
	}
	var sides [2]Digest
	sides[0] = l.readPart(l.shape.timeOf(fork.marks[0], l.list.kind), pivot, from, fork.pivot, depth+1)
	sides[1] = l.readPart(l.shape.timeOf(fork.marks[1], l.list.kind), fork.pivot, fork.pivot, to, depth+1)
	return l.forkDigest(&fork, &sides)
}
