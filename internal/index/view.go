package index

import (
	"math/bits"
	"slices"

	"tidewater/internal/cpu"
	"tidewater/internal/geo"
	"tidewater/internal/query"
	"tidewater/internal/record"
)

// View is the first docs of a Buffer. Later additions do not show in it.
type View struct {
	root    envelope
	buffer  *Buffer
	records []*record.Record
	docs    []bufferDoc
	words   int64
	sortSum float64
	bytes   int
}

// Record returns a doc's record, which must not be changed.
func (v *View) Record(doc uint32) *record.Record { return v.records[doc] }

// Bytes is about how much heap the docs take.
func (v *View) Bytes() int { return v.bytes }

// Len implements Source.
func (v *View) Len() int { return len(v.records) }

func (v *View) size() uint32 { return uint32(len(v.records)) }

// Words implements Source.
func (v *View) Words() int64 { return v.words }

func (v *View) meanSort() record.Time { return record.Time(v.sortSum / float64(v.Len())) }

// DocFreq implements Source.
func (v *View) DocFreq(word string) (docs int64, _ error) {
	v.buffer.mu.RLock()
	defer v.buffer.mu.RUnlock()
	v.buffer.terms.lookup(NewKey(word), v.size(), func(_ uint32, mask uint64) { docs += int64(bits.OnesCount64(mask)) })
	return docs, nil
}

// findID finds the last doc with an id, deleted or not.
func (v *View) findID(id Key) (doc uint32, ok bool) {
	v.buffer.mu.RLock()
	defer v.buffer.mu.RUnlock()
	v.buffer.ids.lookup(id, v.size(), func(leaf uint32, mask uint64) {
		if !ok && mask != 0 {
			doc, ok = leaf<<leafBits|uint32(bits.Len64(mask)-1), true
		}
	})
	return doc, ok
}

// AppendBody implements Source.
func (v *View) AppendBody(dst []byte, doc uint32) ([]byte, error) {
	return v.appendBody(dst, doc), nil
}

func (v *View) appendBody(dst []byte, doc uint32) []byte { return append(dst, v.records[doc].JSON...) }

func (v *View) open(*reading) contents { return v }

// Footprints implements Source.
func (v *View) Footprints(deleted Bitmap, yield func(geo.Shape, record.Span)) error {
	return v.liveRecords(deleted, func(r *record.Record) { yield(r.Shape, r.Span) })
}

// IDs implements Source.
func (v *View) IDs(deleted Bitmap, yield func(id []byte)) error {
	return v.liveRecords(deleted, func(r *record.Record) { yield([]byte(r.ID)) })
}

func (v *View) liveRecords(deleted Bitmap, yield func(*record.Record)) error {
	for doc, r := range v.records {
		if !deleted.Has(uint32(doc)) {
			yield(r)
		}
	}
	return nil
}

func (v *View) id(doc uint32) string { return v.records[doc].ID }

func (v *View) warmRow(doc uint32) {
	body := v.records[doc].JSON
	cpu.Prefetch(body[:min(len(body), warmBytes)])
}

func (v *View) search(s *searcher) {
	d, ok := s.screen(&v.root, s.allDoubts())
	if !ok || !s.bind(v, v.size()) {
		return
	}
	if d, ok = s.relate(&v.root, d); !ok {
		return
	}
	// Docs are taken last first, since the latest to arrive tend to be the newest.
	root := s.plan.root
	for leaf := root.seek(0); leaf < leaves(v.size()) && !s.poll.spend(s.plan.used); leaf = root.seek(leaf + 1) {
		mask := root.mask(leaf, docsOfLeaf(v.size(), leaf)&^s.deleted.mask(leaf), s)
		for s.sets.add(leaf, mask); mask != 0; mask &= mask - 1 {
			cpu.PrefetchAt(&v.docs[firstDoc(leaf, mask)])
		}
	}
	for _, m := range slices.Backward(s.sets.finish()) {
		for ; m.mask != 0; m.mask &= m.mask - 1 {
			v.searchDoc(s, firstDoc(m.leaf, m.mask), d)
		}
	}
}

// searchDoc takes a doc that has the right terms.
func (v *View) searchDoc(s *searcher, doc uint32, d doubts) {
	b := &v.docs[doc]
	rank := s.order.Rank(b.sort)
	switch {
	case !s.counting && s.order != query.Relevance && !s.top.wants(rank, rank),
		d&doubtTime != 0 && !s.query.Span.Overlaps(b.span),
		d&doubtArea != 0 && (!s.bounds.Intersects(b.box) || !s.inArea(v.footprint(s, doc), d)):
		return
	case s.order == query.Relevance:
		rank = s.scoreRecord(v.records[doc])
	}
	s.count++
	s.top.offer(candidate{rank, s.part, doc})
}

// footprint spares a point the reading of its record.
func (v *View) footprint(s *searcher, doc uint32) geo.Shape {
	if b := &v.docs[doc].box; b.West == b.East && b.South == b.North {
		s.shape = geo.AppendPoint(s.shape[:0], b.West, b.South)
		return s.shape
	}
	return v.records[doc].Shape
}

func (s *searcher) scoreRecord(r *record.Record) int64 {
	return s.weights.RankRecord(r, s.scored, s.tf)
}

func (v *View) bind(c *condition, s *searcher) {
	v.buffer.mu.RLock()
	defer v.buffer.mu.RUnlock()
	switch c.op {
	case opIDs:
		for _, id := range c.anyOf {
			v.buffer.ids.lookup(NewKey(id), v.size(), s.sets.add)
		}
	case opTags:
		for _, tag := range c.anyOf {
			v.buffer.terms.lookup(NewKey(tag), v.size(), s.sets.add)
		}
	case opPrefix:
		v.buffer.terms.lookupPrefix(c.key.text, v.size(), s.sets.add)
	default:
		v.buffer.terms.lookup(c.key, v.size(), s.sets.add)
	}
	c.bindSet(s.sets.finish())
}

func (v *View) withPhrase(c *condition, leaf uint32, mask uint64, _ *searcher) uint64 {
	return keep(leaf, mask, func(doc uint32) bool { return c.text.Match(v.records[doc]) })
}
