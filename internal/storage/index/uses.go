package index

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/radix"
	"tidewater/internal/base/wire"
	keys "tidewater/internal/summary/entry"
)

// An inverter sorts uses by term in two ways. Those of common terms, which are nine in ten, are sorted and encoded a chunk
// of docs at a time, while those docs are in the CPU's cache, and then take 3 bytes each. The others take 12, and are sorted
// at the end. A term is common if the first chunk has it twice. So a small segment, which closes no chunk, has none.

// termUse is one place of a term.
//
//	| doc: 22 bits | position: 26 | mark of the word before: 8 | of the word after: 8 |
//
// A mark is 0 for no word, one more than its bit among neighbours, or anyMark.
type termUse uint64

const (
	nextPosition termUse = 1 << 16
	useDocShift          = 64 - docBits
	anyMark              = math.MaxUint8
	// chunkDocs is the most docs in a chunk, and mostCommon the most common terms.
	chunkDocs, mostCommon = 1 << 16, 1<<15 - 1
)

// chunkUses is about how many uses a chunk has. Tests lower it.
var chunkUses = 1 << 19

func firstUse(doc uint32) termUse  { return termUse(doc) << useDocShift }
func (u termUse) doc() uint32      { return uint32(u >> useDocShift) }
func (u termUse) position() uint32 { return uint32(u/nextPosition) % (1 << (useDocShift - 16)) }

// numberedUses is some uses, and the number of each one's term.
type numberedUses struct {
	terms []uint32
	uses  []termUse
}

func (n *numberedUses) grow(more int) {
	if len(n.uses)+more > min(cap(n.uses), cap(n.terms)) {
		more = max(more, len(n.uses)/2)
		n.terms, n.uses = slices.Grow(n.terms, more), slices.Grow(n.uses, more)
	}
}

// useChunk is the uses in some docs in a row. It has the postings of each common term in turn.
type useChunk struct {
	first     uint32
	docs      []uint16 // counted from first
	positions []byte
	starts    []struct{ docs, positions uint32 } // by rank, and then the ends
	rare      numberedUses
}

// commonTerms ranks the common terms from 1, in the order of their texts.
type commonTerms struct {
	rankOf []uint16 // by number, or 0. The last stands for all later numbers too
	ranked []commonTerm
	sorted []termUse // a buffer
}

type commonTerm struct {
	neighbours keys.Neighbours
	tally      *keys.Tally
	number     uint32
	isTag      bool
}

func (c *commonTerms) rank(number uint32) uint16 { return c.rankOf[min(int(number), len(c.rankOf)-1)] }

func (v *inverter) chooseCommon() {
	counts := make([]uint32, v.terms.len())
	for _, number := range v.open.terms {
		counts[number]++
	}
	chosen := commonest(counts, mostCommon)
	v.sortTerms(chosen)
	c := &v.common
	c.rankOf, c.ranked = make([]uint16, len(counts)+1), make([]commonTerm, 1, 1+len(chosen))
	for _, number := range chosen {
		t := commonTerm{number: number, isTag: isTag(v.terms.text(number))}
		if v.entries != nil {
			t.tally = new(keys.Tally)
		}
		c.rankOf[number], c.ranked = uint16(len(c.ranked)), append(c.ranked, t)
	}
}

func (v *inverter) sortTerms(numbers []uint32) {
	radix.Sort(numbers,
		func(t uint32) uint64 { return sortKey(v.terms.text(t)) },
		func(a, b uint32) int { return bytes.Compare(v.terms.text(a), v.terms.text(b)) })
}

// closeChunk moves the open uses to a new chunk.
func (v *inverter) closeChunk() {
	if v.lookUpWaiting(); v.chunks == nil {
		v.chooseCommon()
	}
	chunk := useChunk{first: v.first, starts: make([]struct{ docs, positions uint32 }, len(v.common.ranked)+1)}
	sorted, ends := v.common.deal(v.open, &chunk.rare)
	chunk.docs, chunk.positions = make([]uint16, 0, len(sorted)), make([]byte, 0, len(sorted)+len(sorted)/16)
	var p termPostings
	for rank := 1; rank < len(ends); rank++ {
		if uses, t := sorted[ends[rank-1]:ends[rank]], &v.common.ranked[rank]; len(uses) > 0 {
			p.docs, p.positions = p.docs[:0], chunk.positions
			p.addUses(uses, t.isTag)
			for _, doc := range p.docs {
				chunk.docs = append(chunk.docs, uint16(doc-chunk.first))
			}
			if chunk.positions = p.positions; v.entries != nil {
				v.common.ranked[min(rank+8, len(ends)-1)].tally.Warm()
				v.common.ranked[min(rank+4, len(ends)-1)].tally.WarmLists()
				addMarks(&t.neighbours, uses)
				v.entries.Count(t.tally, p.docs)
			}
		}
		chunk.starts[rank+1].docs, chunk.starts[rank+1].positions = uint32(len(chunk.docs)), uint32(len(chunk.positions))
	}
	v.chunks, v.open = append(v.chunks, chunk), numberedUses{v.open.terms[:0], v.open.uses[:0]}
}

// deal is a counting sort by rank, which keeps each term's uses in order. It returns those of the common terms, and where
// each rank's end.
func (c *commonTerms) deal(all numberedUses, rare *numberedUses) (sorted []termUse, ends []uint32) {
	next := new([mostCommon + 1]uint32)
	for _, number := range all.terms {
		next[c.rank(number)&mostCommon]++
	}
	rare.grow(int(next[0]))
	size := uint32(0)
	for rank := 1; rank < len(c.ranked); rank++ {
		next[rank], size = size, size+next[rank]
	}
	// A rare use leaves its index after the common ones, so that the loop has no branch.
	sorted, next[0] = slices.Grow(c.sorted[:0], len(all.uses))[:len(all.uses)], size
	for i, u := range all.uses[:len(all.terms)] {
		rank := c.rank(all.terms[i]) & mostCommon
		if rank == 0 {
			u = termUse(i)
		}
		sorted[next[rank]] = u
		next[rank]++
	}
	for _, i := range sorted[size:] {
		rare.terms, rare.uses = append(rare.terms, all.terms[i]), append(rare.uses, all.uses[i])
	}
	c.sorted, next[0] = sorted, 0
	return sorted[:size], next[:len(c.ranked)]
}

// addUses appends some ascending uses of a term, in docs that p does not have yet.
func (p *termPostings) addUses(uses []termUse, isTag bool) {
	n, size, last := len(p.docs), len(p.positions), uint32(0)
	docs, positions := slices.Grow(p.docs, len(uses))[:n+len(uses)], slices.Grow(p.positions, len(uses))[:size+len(uses)]
	for i, u := range uses {
		next := ^u
		if i+1 < len(uses) {
			next = uses[i+1]
		}
		more := uint32(bit((next ^ u).doc() == 0))
		if gap := (u.position()-last)<<1 | more; gap < 0x80 {
			positions[size], size = byte(gap), size+1
		} else {
			positions = binary.AppendUvarint(positions[:size], uint64(gap))
			size, positions = len(positions), slices.Grow(positions, len(uses)-i)[:len(positions)+len(uses)-i]
		}
		docs[n] = u.doc()
		n, last = n+int(1-more), u.position()&-more
	}
	if p.docs = docs[:n]; !isTag {
		p.positions = positions[:size]
	}
}

// markBits has the bits that a mark sets in one half of Neighbours.
var markBits = func() (all [anyMark + 1][2]uint64) {
	for bit := range keys.SideBits {
		all[bit+1][bit/64] = 1 << (bit % 64)
	}
	all[anyMark] = [2]uint64{math.MaxUint64, math.MaxUint64}
	return all
}()

func addMarks(n *keys.Neighbours, uses []termUse) {
	a, b, c, d := n[0], n[1], n[2], n[3]
	if a&b&c&d == math.MaxUint64 {
		return
	}
	for _, u := range uses {
		before, after := &markBits[byte(u>>8)], &markBits[byte(u)]
		a, b, c, d = a|before[0], b|before[1], c|after[0], d|after[1]
	}
	*n = keys.Neighbours{a, b, c, d}
}

// write gives a dictionary every term, and leaves the inverter empty.
func (v *inverter) write(d *dictionary) {
	if v.lookUpWaiting(); v.chunks != nil && len(v.open.uses) > 0 {
		v.closeChunk()
	}
	order := make([]uint32, v.terms.len())
	for number := range order {
		order[number] = uint32(number)
	}
	v.sortTerms(order)
	rare, ends := v.sortRare(order)
	var p termPostings
	start, rank := uint32(0), 1
	for i, number := range order {
		const ahead = 8
		v.terms.warmText(order[min(i+ahead, len(order)-1)])
		term, uses := v.terms.text(number), rare[start:ends[i]]
		p.docs, p.positions, start = p.docs[:0], p.positions[:0], ends[i]
		if rank < len(v.common.ranked) && v.common.ranked[rank].number == number {
			if t := &v.common.ranked[rank]; v.entries != nil {
				v.entries.AddTally(wire.Lent(term), !t.isTag, t.tally, t.neighbours)
				t.tally = nil
			}
			v.gather(&p, rank)
			rank++
		} else if p.addUses(uses, isTag(term)); v.entries != nil {
			for _, later := range rare[min(int(start)-len(uses)+2*ahead, len(rare)):min(int(start)+2*ahead, len(rare))] {
				v.entries.WarmRecord(later.doc())
			}
			var neighbours keys.Neighbours
			addMarks(&neighbours, uses)
			v.entries.AddTerm(wire.Lent(term), !isTag(term), p.docs, neighbours)
		}
		d.addTerm(term, &p)
	}
	v.terms.reset()
	v.terms.push("")
	v.early.reset()
	v.open, v.chunks, v.common.ranked, v.count = numberedUses{v.open.terms[:0], v.open.uses[:0]}, nil, nil, 0
}

// sortRare is a counting sort of the uses that are not encoded yet. It returns where those of each term end, in an order of the terms.
func (v *inverter) sortRare(order []uint32) (sorted []termUse, ends []uint32) {
	parts, next := []numberedUses{v.open}, make([]uint32, len(order))
	for i := range v.chunks {
		parts, v.chunks[i].rare = append(parts, v.chunks[i].rare), numberedUses{}
	}
	for _, part := range parts {
		for _, number := range part.terms {
			next[number]++
		}
	}
	size, ends := uint32(0), make([]uint32, len(order))
	for i, number := range order {
		next[number], size = size, size+next[number]
		ends[i] = size
	}
	sorted = slices.Grow(v.common.sorted[:0], int(size))[:size]
	for _, part := range parts {
		// All places are found before any is filled, so that no store waits for its address.
		for i, number := range part.terms {
			part.terms[i] = next[number]
			next[number]++
		}
		for i, at := range part.terms {
			sorted[at] = part.uses[i]
		}
	}
	v.common.sorted = sorted
	return sorted, ends
}

// gather appends the postings of a common term.
func (v *inverter) gather(p *termPostings, rank int) {
	const ahead = 4
	docs := p.docs
	for i := range v.chunks {
		c := &v.chunks[i]
		if i+ahead < len(v.chunks) {
			later := &v.chunks[i+ahead]
			if from := later.starts[rank]; int(from.docs) < len(later.docs) && int(from.positions) < len(later.positions) {
				cpu.PrefetchLine(&later.docs[from.docs])
				cpu.PrefetchLine(&later.positions[from.positions])
			}
		}
		from, to := c.starts[rank], c.starts[rank+1]
		own, n := c.docs[from.docs:to.docs], len(docs)
		docs = slices.Grow(docs, len(own))[:n+len(own)]
		added, first := docs[n:][:len(own)], c.first
		for i, doc := range own {
			added[i] = first + uint32(doc)
		}
		p.positions = append(p.positions, c.positions[from.positions:to.positions]...)
	}
	p.docs = docs
}
