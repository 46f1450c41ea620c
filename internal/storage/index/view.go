package index

import (
	"math/bits"

	"tidewater/internal/base/cpu"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// View is a snapshot of a Buffer: the docs that it had when View was called. Later additions do not show in it.
type View struct {
	root       envelope
	buffer     *Buffer
	terms, ids *postings // which may have later docs too
	records    []*record.Record
	docs       []bufferDoc
	boxes      []roughBox // of each doc
	full       []envelope // of each full leaf
	last       envelope   // of the docs after those
	restricted []restrictedDoc
	words      int64
	bytes      int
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

// usualSort returns the latest sort time, so that a search for the newest records tries a buffer early.
func (v *View) usualSort() record.Time { return v.root.sorts.End }

// DocFreq implements Source.
func (v *View) DocFreq(word string) (docs int64, _ error) {
	v.terms.lookup(NewKey(word), v.size(), func(_ uint32, mask uint64) { docs += int64(bits.OnesCount64(mask)) })
	return docs, nil
}

// findID finds the last doc with an id, deleted or not.
func (v *View) findID(id Key) (doc uint32, ok bool) {
	v.ids.lookup(id, v.size(), func(leaf uint32, mask uint64) {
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
	root := s.plan.root
	for leaf := root.seek(0); leaf < leaves(v.size()) && !s.poll.spend(s.plan.used); leaf = root.seek(leaf + 1) {
		s.sets.add(leaf, root.mask(leaf, docsOfLeaf(v.size(), leaf)&^s.deleted.mask(leaf), s))
	}
	// The best leaves should go first. The last to arrive tend to be the newest, and of those
	// that tie, the first tend to have the least ids.
	for rest := s.sets.finish(); len(rest) > 0; {
		from := len(rest) - 1
		for from > 0 && v.envelope(rest[from-1].leaf).sorts.End >= v.envelope(rest[len(rest)-1].leaf).sorts.End {
			from--
		}
		for _, m := range rest[from:] {
			v.searchLeaf(s, m, d)
		}
		rest = rest[:from]
	}
}

func (v *View) envelope(leaf uint32) *envelope {
	if int(leaf) < len(v.full) {
		return &v.full[leaf]
	}
	return &v.last
}

// searchLeaf applies the remaining tests to some live docs that meet the plan's conditions, and counts and ranks the
// matches.
func (v *View) searchLeaf(s *searcher, m leafMask, above doubts) {
	sum := v.envelope(m.leaf)
	d, ok := s.screen(sum, above)
	if ok && d&doubtArea != 0 {
		m.mask = reaching(v.boxes[m.leaf<<leafBits:], m.mask, s.reach)
	}
	if ok && d&doubtPage != 0 && bits.OnesCount64(m.mask) >= tickDocs && s.outdone(sum) {
		d, ok = d&^doubtPage, s.counting
	}
	switch {
	case !ok:
	case d == 0:
		s.matched(m.leaf, m.mask)
	default:
		for ; m.mask != 0; m.mask &= m.mask - 1 {
			v.searchDoc(s, firstDoc(m.leaf, m.mask), d)
		}
	}
}

// reaching returns the docs of a leaf's mask whose boxes may have that reach.
func reaching(boxes []roughBox, mask uint64, reach roughBox) (near uint64) {
	for ; mask != 0; mask &= mask - 1 {
		near |= mask & -mask & -uint64(bit(boxes[bits.TrailingZeros64(mask)].has(reach)))
	}
	return near
}

// searchDoc is searchLeaf for one doc.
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
	if s.matched(doc>>leafBits, bitOf(doc)); d&doubtPage != 0 {
		s.top.offer(candidate{rank, 0, s.part, doc})
	}
}

// footprint returns a doc's footprint. It rebuilds a point from its box, which saves reading the record.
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
	switch c.op {
	case opIDs:
		for _, id := range c.anyOf {
			v.ids.lookup(NewKey(id), v.size(), s.sets.add)
		}
	case opTags:
		for _, tag := range c.anyOf {
			v.terms.lookup(NewKey(tag), v.size(), s.sets.add)
		}
	case opPrefix:
		v.terms.lookupPrefix(c.key.text, v.size(), s.sets.add)
	default:
		v.terms.lookup(c.key, v.size(), s.sets.add)
	}
	c.bindSet(s.sets.finish())
}

func (v *View) withPhrase(c *condition, leaf uint32, mask uint64, s *searcher) uint64 {
	return keep(leaf, mask, func(doc uint32) bool { return c.text.MatchMetered(v.records[doc], s.meter) })
}
