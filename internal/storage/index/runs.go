package index

import (
	"strings"
	"sync/atomic"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/wire"
)

// postings maps the terms of a buffer to docs. Its arrays hold no pointers, so the garbage collector does not scan
// them.
//
// One goroutine adds while any number read, with no lock: with one, each commit would wait for readers to be scheduled.
// This is safe because the arrays are never reallocated, and whatever is new is filled in before an atomic store links
// to it. When an array is full, add makes a larger copy of the whole postings, and readers of the old one keep that.
type postings struct {
	slots []atomic.Uint64 // an open hash table, at most half full: hash<<32 | term+1, or 0 if free
	terms []bufferTerm
	runs  []run // the first is not used
	text  []byte
	// Terms with the same first two bytes are chained, newest first, for prefixes.
	firstKin [kinChains]atomic.Uint32 // term+1, or 0 for none

	usedTerms, usedRuns, usedText uint32 // only the writer touches these
}

type bufferTerm struct {
	start, end uint32        // of its text
	nextKin    uint32        // term+1, or 0 for none
	latest     atomic.Uint32 // its newest run
	// A term's runs are taken from the array in blocks, so that a search finds them in few cache lines.
	// block is the length of the last, and spare how many of it are unused. Only the writer touches these.
	block, spare uint16
}

// longestBlock is the most runs in a block. Each is twice as long as the one before.
const longestBlock = 16

// run is a term's docs in one leaf.
type run struct {
	mask   atomic.Uint64
	leaf   uint32
	before uint32 // the term's run before, or 0
}

const kinChains = 1024

func kinChain(term string) uint64 {
	key := sortKey(term)
	return (key>>56*32 + key>>48&0xff) % kinChains
}

func newPostings() *postings {
	const terms = 16
	return &postings{slots: make([]atomic.Uint64, 2*terms), terms: make([]bufferTerm, terms), runs: make([]run, terms), usedRuns: 1}
}

func (p *postings) textOf(t *bufferTerm) string { return wire.Lent(p.text[t.start:t.end]) }

// find returns a term, or nil, and its slot or the free one where it belongs.
func (p *postings) find(key Key) (*bufferTerm, *atomic.Uint64) {
	for i := int(key.hash); ; i++ {
		slot := &p.slots[i&(len(p.slots)-1)]
		switch v := slot.Load(); {
		case v == 0:
			return nil, slot
		case uint32(v>>32) == key.hash && p.textOf(&p.terms[uint32(v)-1]) == key.text:
			return &p.terms[uint32(v)-1], slot
		}
	}
}

func (p *postings) home(key Key) *atomic.Uint64 { return &p.slots[int(key.hash)&(len(p.slots)-1)] }

func (p *postings) warmSlots(keys []Key) {
	for _, key := range keys {
		cpu.PrefetchAt(p.home(key))
	}
}

// warm prefetches what adding keys will read, a step at a time for all of them. Each add would
// otherwise wait for three cache misses in turn, and its atomic stores keep the next add from starting.
func (p *postings) warm(keys []Key) {
	p.warmSlots(keys)
	for _, key := range keys {
		cpu.PrefetchAt(&p.terms[max(uint32(p.home(key).Load()), 1)-1])
	}
	for _, key := range keys {
		t := &p.terms[max(uint32(p.home(key).Load()), 1)-1]
		cpu.Prefetch(p.text[t.start:t.end])
		cpu.PrefetchAt(&p.runs[t.latest.Load()])
	}
}

// add notes that doc, the last so far, has a term. It returns the postings to use from now on.
func (p *postings) add(key Key, doc uint32) *postings {
	term, leaf := key.text, doc>>leafBits
	if int(p.usedTerms) == len(p.terms) || int(p.usedRuns)+longestBlock > len(p.runs) || int(p.usedText)+len(term) > len(p.text) {
		p = p.grown(len(term))
	}
	t, slot := p.find(key)
	if t == nil {
		chain := &p.firstKin[kinChain(term)]
		t = &p.terms[p.usedTerms]
		t.start, t.nextKin = p.usedText, chain.Load()
		p.usedTerms, p.usedText = p.usedTerms+1, p.usedText+uint32(copy(p.text[p.usedText:], term))
		t.end = p.usedText
		slot.Store(uint64(key.hash)<<32 | uint64(p.usedTerms))
		chain.Store(p.usedTerms)
	}
	latest := t.latest.Load()
	if latest == 0 || p.runs[latest].leaf != leaf {
		next := latest + 1
		if t.spare == 0 {
			t.block = min(max(2*t.block, 1), longestBlock)
			next, t.spare, p.usedRuns = p.usedRuns, t.block, p.usedRuns+uint32(t.block)
		}
		r := &p.runs[next]
		r.leaf, r.before, latest = leaf, latest, next
		t.spare--
		t.latest.Store(latest)
	}
	p.runs[latest].mask.Or(bitOf(doc))
	return p
}

// grown returns a copy in which each array is at most two thirds full, with that much more text.
func (p *postings) grown(text int) *postings {
	next := &postings{
		terms: enlarged(p.terms, int(p.usedTerms)), runs: enlarged(p.runs, int(p.usedRuns)+longestBlock), text: enlarged(p.text, int(p.usedText)+text),
		usedTerms: p.usedTerms, usedRuns: p.usedRuns, usedText: p.usedText,
	}
	copy(next.firstKin[:], p.firstKin[:])
	next.slots = make([]atomic.Uint64, 2*len(next.terms))
	for i := range p.slots {
		if v := p.slots[i].Load(); v != 0 {
			at := int(v >> 32)
			for next.slots[at&(len(next.slots)-1)].Load() != 0 {
				at++
			}
			next.slots[at&(len(next.slots)-1)].Store(v)
		}
	}
	return next
}

// enlarged returns a copy of s whose length is a power of two, and at least half as much again as need.
func enlarged[T any](s []T, need int) []T {
	size := max(len(s), 64)
	for 2*size < 3*need {
		size *= 2
	}
	next := make([]T, size)
	copy(next, s)
	return next
}

// runsOf yields those of a term's docs that are among the first docs, newest leaf first.
func (p *postings) runsOf(t *bufferTerm, docs uint32, yield func(leaf uint32, mask uint64)) {
	for at := t.latest.Load(); at != 0; at = p.runs[at].before {
		if r := &p.runs[at]; r.leaf < leaves(docs) {
			yield(r.leaf, r.mask.Load()&docsOfLeaf(docs, r.leaf))
		}
	}
}

// lookup is runsOf for the term, if any, that equals key.
func (p *postings) lookup(key Key, docs uint32, yield func(leaf uint32, mask uint64)) {
	if t, _ := p.find(key); t != nil {
		p.runsOf(t, docs, yield)
	}
}

// lookupPrefix is runsOf for each term that starts with prefix.
func (p *postings) lookupPrefix(prefix string, docs uint32, yield func(leaf uint32, mask uint64)) {
	chains := p.firstKin[:]
	if len(prefix) >= 2 {
		chains = chains[kinChain(prefix):][:1]
	}
	for i := range chains {
		for at := chains[i].Load(); at != 0; at = p.terms[at-1].nextKin {
			if t := &p.terms[at-1]; strings.HasPrefix(p.textOf(t), prefix) {
				p.runsOf(t, docs, yield)
			}
		}
	}
}
