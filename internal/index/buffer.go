package index

import (
	"slices"
	"sync"

	"tidewater/internal/geo"
	"tidewater/internal/query"
	"tidewater/internal/record"
)

// Buffer indexes the newest records in memory, until there are enough for a
// segment. It takes one writer at a time; readers use a View.
type Buffer struct {
	docs View // everything added; only the writer touches it

	// mu guards the postings. Readers hold it only to copy masks out.
	mu    sync.RWMutex
	terms postings
	ids   postings

	columns bufferColumns
}

// bufferDoc is what a search reads of a candidate before its record.
type bufferDoc struct {
	sort record.Time
	span record.Span
	box  geo.Box
}

// NewBuffer returns an empty buffer.
func NewBuffer() *Buffer {
	b := new(Buffer)
	b.docs.buffer = b
	return b
}

// Add appends a record, which must not change from then on, and returns its doc.
func (b *Buffer) Add(r *record.Record) (doc uint32) {
	v := &b.docs
	doc = uint32(len(v.records))
	b.mu.Lock()
	b.ids.add(r.ID, doc)
	for _, tag := range r.Tags {
		b.terms.add(tag, doc)
	}
	for word := range r.Words() {
		b.terms.add(word, doc)
		v.words++
	}
	b.mu.Unlock()

	sum := envelopeOf(&row{shape: r.Shape, sort: r.Sort, span: r.Span})
	v.root.add(&sum)
	box := r.Shape.Bounds()
	v.records = append(roomy(v.records), r)
	v.docs = append(roomy(v.docs), bufferDoc{r.Sort, r.Span, box})
	v.boxes = append(roomy(v.boxes), roughen(box.West, box.South, box.East, box.North))
	v.last.add(&sum)
	for i, order := range leaderOrders {
		if leader := &v.last.leaders.docs[i]; *leader == 0 || comesFirst(order, r, v.records[*leader-1]) {
			*leader = doc + 1
		}
	}
	if doc%leafDocs == leafDocs-1 {
		v.full, v.last = append(v.full, v.last), envelope{}
	}
	const overhead, postingsPerTextByte = 300, 3
	v.bytes += overhead + len(r.JSON) + len(r.Shape) + (1+postingsPerTextByte)*len(r.Text)
	return doc
}

func comesFirst(order query.Order, a, b *record.Record) bool {
	return order.Rank(a.Sort) > order.Rank(b.Sort) || a.Sort == b.Sort && a.ID < b.ID
}

// roomy doubles the room in a full slice. Append's own steps of a quarter would copy each element four times.
func roomy[T any](s []T) []T {
	if len(s) < cap(s) {
		return s
	}
	return slices.Grow(s, len(s)+1)
}

// View returns what has been added so far. Only the writer may call it.
func (b *Buffer) View() *View { return new(b.docs) }

// postings maps terms to docs, without a pointer for the collector to follow.
type postings struct {
	lexicon
	latest []run // for each term
	older  []run
	// Terms with the same first two bytes are chained, newest first, for prefixes.
	firstKin [kinChains]uint32 // term+1, or 0 for none
	nextKin  []uint32
}

// run is a term's docs in one leaf.
type run struct {
	mask   uint64
	leaf   uint32
	before uint32 // index+1 in older of its run before, or 0
}

const kinChains = 1024

func kinChain(term string) uint64 {
	key := sortKey(term)
	return (key>>56*32 + key>>48&0xff) % kinChains
}

func (p *postings) add(term string, doc uint32) {
	t, leaf := p.intern(NewKey(term)), doc>>leafBits
	if int(t) == len(p.latest) {
		chain := &p.firstKin[kinChain(term)]
		p.latest, p.nextKin, *chain = append(roomy(p.latest), run{leaf: leaf}), append(roomy(p.nextKin), *chain), t+1
	}
	r := &p.latest[t]
	if r.leaf != leaf {
		p.older = append(roomy(p.older), *r)
		*r = run{leaf: leaf, before: uint32(len(p.older))}
	}
	r.mask |= bitOf(doc)
}

// runs yields those of a term's docs that are among the first docs, newest leaf first.
func (p *postings) runs(term, docs uint32, yield func(leaf uint32, mask uint64)) {
	for r := p.latest[term]; ; r = p.older[r.before-1] {
		if r.leaf < leaves(docs) {
			yield(r.leaf, r.mask&docsOfLeaf(docs, r.leaf))
		}
		if r.before == 0 {
			return
		}
	}
}

// lookup is runs for the term, if any, that equals key.
func (p *postings) lookup(key Key, docs uint32, yield func(leaf uint32, mask uint64)) {
	if t, ok := p.find(key); ok {
		p.runs(t, docs, yield)
	}
}

// lookupPrefix is runs for each term that starts with prefix.
func (p *postings) lookupPrefix(prefix string, docs uint32, yield func(leaf uint32, mask uint64)) {
	try := func(t uint32) {
		if text := p.text(t); len(text) >= len(prefix) && string(text[:len(prefix)]) == prefix {
			p.runs(t, docs, yield)
		}
	}
	if len(prefix) < 2 {
		for t := range uint32(p.len()) {
			try(t)
		}
		return
	}
	for t := p.firstKin[kinChain(prefix)]; t != 0; t = p.nextKin[t-1] {
		try(t - 1)
	}
}
