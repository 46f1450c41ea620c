package tier

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/transport/wire"
)

// A proof. Numbers are varints.
//
//	for each tier, from the bottom:  length | page | each list of the page | siblings, up to the depth of the next tier or of the cap
//	a list that is not wanted:       digest
//	a wanted list, or a part of it:  0 | digest,  or  1 | pivot, less the part's start | two marks | two parts,  or  2 + length | block
//
// The keeper chooses which parts to open. A closed part counts as having its latest visit in the area, so any choice is safe.
const (
	closedPart = iota
	forkPart
	blockPart
)

// Prover makes proofs. It keeps its memory from one to the next.
type Prover struct {
	// Floor is a time before which nothing need be told apart, or Never.
	Floor int64
	// MostBlocks is the most blocks of visits that one proof opens.
	MostBlocks int

	finding Finding
	open    []wanted
	ends    [maxTiers + 1]int // of each tier's in open
	queue   []part
	opened  []*block // those of the forks that are opened
	blocks  []uint32 // where each opened block is
	owners  []*Layer // of those
}

// part is some blocks of a list, or the one block at a place.
type part struct {
	layer    *Layer
	blocks   []block
	at       uint32
	from, to Square
	latest   int64
}

func (l *Layer) partOf(list uint32, w wanted) part {
	p := part{layer: l, at: l.lists[list].from, latest: w.latest}
	if p.from, p.to = w.kind.squares(); l.lists[list].blocks > 1 {
		p.blocks = l.blocks[p.at:][:l.lists[list].blocks]
	}
	return p
}

// sides splits a part of several blocks at its fork.
func (p part) sides() (fork *block, sides [2]part) {
	half := len(p.blocks) / 2
	fork = &p.blocks[half]
	sides = [2]part{{layer: p.layer, blocks: p.blocks[:half], from: p.from, to: fork.pivot}, {layer: p.layer, blocks: p.blocks[half:], from: fork.pivot, to: p.to}}
	for i := range sides {
		sides[i].at, sides[i].latest = sides[i].blocks[0].at, p.layer.shape.latestOf(int64(fork.marks[i]), p.layer.shape.VisitPrecision)
	}
	return fork, sides
}

// Prove appends a proof of what a slice has of a key.
func (p *Prover) Prove(dst []byte, s *Slice, w *Want) []byte {
	p.choose(s, w)
	for i, l := range s.Layers {
		depth := l.shape.Depth
		page, from, to := l.page(w.Key.first(depth))
		dst = wire.AppendBytes(dst, page)
		for list, open := from, p.open[p.ends[i]:p.ends[i+1]]; list < to; list++ {
			digest := l.digests[list*DigestSize:][:DigestSize]
			if len(open) == 0 || open[0].index != int(list-from) {
				dst = append(dst, digest...)
			} else {
				dst, open = p.appendPart(dst, l.partOf(list, open[0]), digest, open[0].kind == usesList), open[1:]
			}
		}
		above := l.sliceBits
		if i+1 < len(s.Layers) {
			above = s.Layers[i+1].shape.Depth
		}
		for ; depth > above; depth-- {
			sibling := l.node(depth, w.Key.first(depth)^1)
			dst = append(dst, sibling[:]...)
		}
	}
	for i := range s.Path {
		dst = append(dst, s.Path[i][:]...)
	}
	return dst
}

// choose finds the wanted lists, and opens their parts, the latest first, until no closed one could raise the bound.
func (p *Prover) choose(s *Slice, w *Want) {
	p.finding.reset()
	p.open, p.queue, p.opened, p.blocks, p.owners = p.open[:0], p.queue[:0], p.opened[:0], p.blocks[:0], p.owners[:0]
	for i, l := range s.Layers {
		page, from, to := l.page(w.Key.first(l.shape.Depth))
		p.open, _ = l.shape.look(page, w, &p.finding, p.open)
		for _, list := range p.open[p.ends[i]:] {
			if list.kind != usesList && list.index < int(to-from) {
				p.queue = append(p.queue, l.partOf(from+uint32(list.index), list))
			}
		}
		p.ends[i+1] = len(p.open)
	}
	for bound := max(p.finding.Latest, p.Floor); len(p.queue) > 0 && len(p.blocks) < p.MostBlocks; {
		best := 0
		for i := range p.queue {
			if p.queue[i].latest >= p.queue[best].latest {
				best = i
			}
		}
		next := p.queue[best]
		switch p.queue = slices.Delete(p.queue, best, best+1); {
		case next.latest <= bound:
			return
		case !w.Area.touchesAny(next.from, next.to):
		case len(next.blocks) > 1:
			fork, sides := next.sides()
			p.opened, p.queue = append(p.opened, fork), append(p.queue, sides[:]...)
		default:
			p.blocks, p.owners = append(p.blocks, next.at), append(p.owners, next.layer)
			bound = max(bound, next.layer.shape.latestIn(&bitReader{bytes: next.layer.bytesAt(next.at)}, w))
		}
	}
}

func (p *Prover) opens(next part) bool {
	if len(next.blocks) > 1 {
		return slices.Contains(p.opened, &next.blocks[len(next.blocks)/2])
	}
	for i, at := range p.blocks {
		if at == next.at && p.owners[i] == next.layer {
			return true
		}
	}
	return false
}

func (p *Prover) appendPart(dst []byte, next part, digest []byte, uses bool) []byte {
	switch {
	case uses && len(next.blocks) > 1, !uses && !p.opens(next):
		return append(append(dst, closedPart), digest...)
	case len(next.blocks) <= 1:
		block := next.layer.bytesAt(next.at)
		return append(binary.AppendUvarint(dst, uint64(blockPart+len(block))), block...)
	}
	fork, sides := next.sides()
	dst = binary.AppendUvarint(append(dst, forkPart), uint64(fork.pivot-next.from))
	dst = binary.AppendVarint(binary.AppendVarint(dst, int64(fork.marks[0])), int64(fork.marks[1]))
	return p.appendPart(p.appendPart(dst, sides[0], fork.sides[0][:], false), sides[1], fork.sides[1][:], false)
}
