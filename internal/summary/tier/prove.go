package tier

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

// A proof. Numbers are varints.
//
//	for each tier, from the bottom:  length | page | each list of the page | siblings, up to the depth of the next tier or of the cap
//	a list that is not wanted:       digest
//	a wanted list, or a part of it:  0 | digest,  or  1 | pivot, less the part's start | two marks | two parts,  or  2 + length | block
//
// The keeper chooses which parts to open. A closed part counts as having its latest visit in the area, or uses at all of its times, so any choice is safe.
const (
	closedPart = iota
	forkPart
	blockPart
)

const (
	// mostBlocks is the most blocks of visits that one proof opens, and mostOpened the most blocks and forks.
	mostBlocks, mostOpened = 6, 64
	// maxPageBytes is the largest page that is used, a thousand times the mean.
	maxPageBytes = 32 << 10
)

// Prover reads the slices at hand, and makes proofs from them. It keeps its memory from one call to the next.
type Prover struct {
	// Hint is about the last claim that was NotUnderFloor.
	Hint Hint

	reader
	hashing  hasher
	findings []Finding
	pages    []foundPage
	open     []wanted
	queue    []part // the closed parts that may touch the area
	uses     []part // the wanted lists of uses
	opened   []partID
	proofs   uint32
}

// foundPage is the page of a key in one tier.
type foundPage struct {
	bytes            []byte
	firstList, lists uint32
	open             []wanted
}

// partID names some blocks of a list by the number of the first, or a list's only block by where it is.
type partID struct {
	tier, first, blocks uint32 // blocks is 0 for an only one
}

// part is the visits of a list to the squares from one up to another, or its uses between two pivots.
type part struct {
	partID
	kind     listKind
	from, to cells.Square
	latest   int64
}

func (p *Prover) partOf(s *Slice, tier int, w wanted) (next part, digest []byte) {
	item := p.list(s.Layers[tier], p.pages[tier].firstList+uint32(w.index))
	next = part{partID: partID{tier: uint32(tier), first: number(item, 0)}, kind: w.kind, latest: w.latest}
	if next.from, next.to = w.kind.squares(); number(item, 1) > 1 {
		next.blocks = number(item, 1)
	}
	return next, item[8:]
}

// split returns the fork of a part of several blocks, and the sides of that with their digests.
func (p *Prover) split(l *Layer, whole part) (fork listFork, sides [2]part, digests []byte) {
	half := whole.blocks / 2
	item := p.bytes(l, l.blocksAt+(whole.first+half)*blockSize, blockSize)
	fork = listFork{cells.Square(number(item, 1)), [2]int64{int64(int32(number(item, 2))), int64(int32(number(item, 3)))}}
	return fork, [2]part{
		{partID{whole.tier, whole.first, half}, whole.kind, whole.from, fork.pivot, l.Shape.timeOf(fork.marks[0], whole.kind)},
		{partID{whole.tier, whole.first + half, whole.blocks - half}, whole.kind, fork.pivot, whole.to, l.Shape.timeOf(fork.marks[1], whole.kind)},
	}, item[16:]
}

// bitsOf returns those of a part of one block.
func (p *Prover) bitsOf(l *Layer, id partID) []byte {
	if id.blocks == 0 {
		return p.block(l, id.first)
	}
	return p.block(l, number(p.bytes(l, l.blocksAt+id.first*blockSize, 4), 0))
}

// Look returns what a proof would show of each tier, without making one. That is valid until the next call.
// It reports false if a layer is damaged or unfit for use, or if it has Missed. It never waits for the disk, but sends for
// what it lacks.
func (p *Prover) Look(s *Slice, w *Want) (_ []Finding, ok bool) {
	defer p.End()
	p.careful = true
	for round, sound := 0, false; ; round++ {
		if sound = p.read(s.Layers, func() { ok = p.choose(s, w, entry.Never, true) }); !p.Missed() || round == MostRounds || !p.awaitIfIdle(AtOnce) {
			return p.findings[:min(len(s.Layers), len(p.findings))], ok && sound
		}
	}
}

// MostRounds is how often a look-up is worth trying again. Each try gets at least one step further, down to the blocks of a list.
const MostRounds = 32

// Outcome is what became of a request for a proof.
type Outcome uint8

// The outcomes.
const (
	NotHeld       Outcome = iota // or damaged
	Proved                       // the only one with a proof
	NotUnderFloor                // a record with the key may reach the floor
)

// Floor is a time in which a search has an interest.
type Floor struct {
	// Time is that before which nothing need be told apart, or entry.Never.
	Time int64
	// Strict says that a proof is of use only if it shows that every record with the key is earlier.
	Strict bool
	// Unproved, with Strict, says that no proof is of use.
	Unproved bool
}

// Prove appends a proof of what a slice has of a key. It never waits for the disk: see Missed. The caller calls End.
func (p *Prover) Prove(dst []byte, s *Slice, w *Want, floor Floor) (_ []byte, outcome Outcome) {
	const carefulEvery = 16 // the planner checks every proof, so a keeper need only find damage in time
	p.careful, p.proofs = p.proofs%carefulEvery == 0, p.proofs+1
	p.hasher = &p.hashing
	size := len(dst)
	sound := p.read(s.Layers, func() {
		if !p.choose(s, w, floor.Time, floor.Strict) || floor.Strict && p.missed { // its path may not be worth reading
			return
		}
		if floor.Strict {
			if p.Hint = hintOf(p.findings[:len(s.Layers)], w, floor.Time); floor.Unproved || p.Hint.Latest != entry.Never {
				outcome = NotUnderFloor
				return
			}
		}
		dst, outcome = p.appendProof(dst, s, w.Key), Proved
	})
	if !sound {
		return dst[:size], NotHeld
	}
	return dst, outcome
}

// choose finds a key's pages and wanted lists, and which of their parts to open. If whole is set, it leaves all that
// those say in findings. It reports whether the pages are fit for use.
func (p *Prover) choose(s *Slice, w *Want, floor int64, whole bool) bool {
	p.findings = resetFindings(p.findings, len(s.Layers))
	p.pages, p.open, p.queue, p.uses, p.opened = p.pages[:0], p.open[:0], p.queue[:0], p.uses[:0], p.opened[:0]
	bound := entry.Never
	for i, l := range s.Layers {
		page, first := p.page(l, w.Key.First(l.Shape.depth))
		if len(page) > maxPageBytes {
			return false
		}
		f, lists, from := &p.findings[i], listsOf(page), len(p.open)
		if whole || len(p.queue) > 0 || lists > 0 && (w.Uses != NoUses || w.Area != nil) {
			p.open, _ = l.Shape.look(page, w, f, p.open)
		}
		p.pages = append(p.pages, foundPage{page, first, uint32(lists), p.open[from:]})
		for _, list := range p.open[from:] {
			if list.index >= lists {
				break
			}
			if next, _ := p.partOf(s, i, list); list.kind == usesList {
				p.uses = append(p.uses, next)
			} else {
				p.enqueue(w, next)
			}
		}
		bound = max(bound, f.Latest)
	}
	p.openParts(s, w, bound, floor)
	for _, closed := range p.queue {
		p.findings[closed.tier].Latest = max(p.findings[closed.tier].Latest, closed.latest)
	}
	for _, list := range p.uses {
		o := usesOpener{p, s.Layers[list.tier], &p.findings[list.tier], floor, w.Until, blocksOf[w.Uses], whole}
		if w.Area != nil && (o.finding.Latest < floor || o.finding.Latest == entry.Never) { // the visits have settled it
			o.blocks = 0
		}
		o.open(list)
	}
	return true
}

// usesOpener chooses which parts of a list of uses to open.
type usesOpener struct {
	*Prover
	layer       *Layer
	finding     *Finding
	from, until int64 // the times that matter
	blocks      int   // that it may still open
	reads       bool  // it adds what the parts say to the finding
}

func (o *usesOpener) open(next part) {
	shape := &o.layer.Shape
	if o.blocks == 0 || next.latest < o.from || shape.earliestBefore(next.to) > o.until || len(o.opened) >= 2*mostOpened {
		if o.reads {
			shape.allowUses(next.from, next.to, next.latest, o.finding)
		}
		return
	}
	if o.opened = append(o.opened, next.partID); next.blocks > 1 {
		_, sides, _ := o.split(o.layer, next)
		o.open(sides[0])
		o.open(sides[1])
	} else if o.blocks--; o.reads {
		shape.readUses(o.bitsOf(o.layer, next.partID), next.from, o.finding)
	}
}

func resetFindings(findings []Finding, n int) []Finding {
	findings = append(findings, make([]Finding, max(n-len(findings), 0))...)
	for i := range n {
		findings[i].reset()
	}
	return findings
}

func (p *Prover) enqueue(w *Want, next part) {
	if w.Area.TouchesAny(next.from, next.to) {
		p.queue = append(p.queue, next)
	}
}

// openParts opens those of the queue, the latest first, until no closed one could raise the bound or reach the floor.
func (p *Prover) openParts(s *Slice, w *Want, bound, floor int64) {
	for blocks := 0; len(p.queue) > 0 && blocks < mostBlocks && len(p.opened) < mostOpened; {
		best := 0
		for i := range p.queue {
			if p.queue[i].latest >= p.queue[best].latest {
				best = i
			}
		}
		next := p.queue[best]
		if next.latest <= bound || next.latest < floor {
			return
		}
		p.queue, p.opened = slices.Delete(p.queue, best, best+1), append(p.opened, next.partID)
		if l, f := s.Layers[next.tier], &p.findings[next.tier]; next.blocks > 1 {
			_, sides, _ := p.split(l, next)
			p.enqueue(w, sides[0])
			p.enqueue(w, sides[1])
		} else {
			l.Shape.readVisits(p.bitsOf(l, next.partID), w, f)
			blocks, bound = blocks+1, max(bound, f.Latest)
		}
	}
}

func (p *Prover) appendProof(dst []byte, s *Slice, k entry.Key) []byte {
	for i, l := range s.Layers {
		page := &p.pages[i]
		dst = wire.AppendBytes(dst, page.bytes)
		for list, open := uint32(0), page.open; list < page.lists; list++ {
			if len(open) == 0 || open[0].index != int(list) {
				dst = append(dst, p.list(l, page.firstList+list)[8:]...)
				continue
			}
			next, digest := p.partOf(s, i, open[0])
			dst, open = p.appendPart(dst, l, next, digest), open[1:]
		}
		above := uint8(entry.SliceBits)
		if i+1 < len(s.Layers) {
			above = s.Layers[i+1].Shape.depth
		}
		for depth := l.Shape.depth; depth > above; depth-- {
			sibling := p.node(s.Layers[:i+1], depth, k.First(depth)^1)
			dst = append(dst, sibling[:]...)
		}
	}
	for i := range entry.SliceBits - capDepth {
		dst = append(dst, s.Top().path[i][:]...)
	}
	return dst
}

func (p *Prover) appendPart(dst []byte, l *Layer, next part, digest []byte) []byte {
	switch {
	case !slices.Contains(p.opened, next.partID):
		return append(append(dst, closedPart), digest[:DigestSize]...)
	case next.blocks <= 1:
		block := p.bitsOf(l, next.partID)
		return append(binary.AppendUvarint(dst, uint64(blockPart+len(block))), block...)
	}
	fork, sides, digests := p.split(l, next)
	dst = binary.AppendUvarint(append(dst, forkPart), uint64(fork.pivot-next.from))
	dst = binary.AppendVarint(binary.AppendVarint(dst, fork.marks[0]), fork.marks[1])
	return p.appendPart(p.appendPart(dst, l, sides[0], digests), l, sides[1], digests[DigestSize:])
}
