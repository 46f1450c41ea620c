package index

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

// To a reader who may not see it, a doc is a deleted one. Part.For adds such docs to a part's deletions, and so every page,
// count, group and weight leaves them out.

// division is the audiences of a source's docs at one time.
type division struct {
	lapsed int                  // how many of a segment's restrictions have no embargo after that time
	hidden [property.Own]Bitmap // from each reader
	next   property.Embargoes

	mu     sync.Mutex
	unions [property.Own][]union // the last few, the latest last
}

// union is one version of a part's deletions, joined with the docs that are hidden from a reader.
type union struct {
	deleted version
	docs    Bitmap
}

// divider makes a division.
type divider struct {
	clock  record.Time
	hidden [property.Own]docSet
	next   property.Embargoes
}

func (d *divider) add(a property.Access, docs ...uint32) {
	d.next.Add(a, d.clock)
	for reader := range a.At(d.clock) {
		for _, doc := range docs {
			d.hidden[reader].add(doc)
		}
	}
}

func (d *divider) finish() *division {
	return &division{next: d.next, hidden: [...]Bitmap{BitmapOf(d.hidden[property.Public]), BitmapOf(d.hidden[property.Members])}}
}

// join returns the docs that are deleted or hidden from a reader. It builds on the result for an earlier version of the
// deletions where it can, so that cached counts need only be corrected.
func (d *division) join(reader property.Audience, deleted Bitmap, docs int) Bitmap {
	const kept = 4
	d.mu.Lock()
	defer d.mu.Unlock()
	known, next := d.unions[reader], union{deleted: deleted.version()}
	for _, u := range slices.Backward(known) {
		if u.deleted == next.deleted {
			return u.docs
		}
		if gone, related := deleted.since(u.deleted); related && next.docs.Len() == 0 {
			next.docs = u.docs.With(gone...)
		}
	}
	if next.docs.Len() == 0 {
		next.docs = bitmapBy(docs, func(leaf uint32) uint64 { return deleted.mask(leaf) | d.hidden[reader].mask(leaf) })
		next.docs.hides = property.Own - reader
	}
	d.unions[reader] = append(known[max(len(known)+1-kept, 0):], next)
	return next.docs
}

// bitmapBy returns the set of those among so many docs that the mask of their leaf has.
func bitmapBy(docs int, mask func(leaf uint32) uint64) Bitmap {
	masks := make([]uint64, leaves(uint32(docs)))
	for leaf := range uint32(len(masks)) {
		masks[leaf] = mask(leaf) & docsOfLeaf(uint32(docs), leaf)
	}
	return BitmapOf(masks)
}

// audiences is a segment's restrictions, once they have been read, and their last two divisions.
type audiences struct {
	read sync.Once
	runs []Restriction
	err  error

	mu   sync.Mutex
	last [2]*division
}

// restricted keeps its first error, until the segment is written anew. A snapshot that has missed its embargoes must answer no search.
func (s *Segment) restricted() ([]Restriction, error) {
	a := &s.audiences
	a.read.Do(func() { a.runs, a.err = s.Restrictions() })
	return a.runs, a.err
}

// Restricts implements Source.
func (s *Segment) Restricts() bool {
	runs, err := s.restricted()
	return len(runs) > 0 || err != nil
}

// lapsedBy returns how many of some restrictions have no embargo after a time.
func lapsedBy(runs []Restriction, clock record.Time) int {
	return sort.Search(len(runs), func(i int) bool { return runs[i].Embargo > clock })
}

func (s *Segment) divide(clock record.Time) (*division, error) {
	runs, err := s.restricted()
	if err != nil {
		return nil, err
	}
	a, lapsed := &s.audiences, lapsedBy(runs, clock)
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, d := range a.last {
		if d != nil && d.lapsed == lapsed {
			return d, nil
		}
	}
	by := divider{clock: clock}
	for _, run := range runs {
		by.add(run.Access, run.Docs...)
	}
	d := by.finish()
	d.lapsed, a.last = lapsed, [...]*division{d, a.last[0]}
	return d, nil
}

// restrictedDoc is a doc of a buffer whose Access is not the zero one.
type restrictedDoc struct {
	property.Access
	doc uint32
}

// Restricts implements Source.
func (v *View) Restricts() bool { return len(v.restricted) > 0 }

func (v *View) divide(clock record.Time) (*division, error) {
	by := divider{clock: clock}
	for _, r := range v.restricted {
		by.add(r.Access, r.doc)
	}
	return by.finish(), nil
}

// For returns the part as a reader sees it at a time.
func (p Part) For(reader property.Audience, clock record.Time) (Part, error) {
	if reader == property.Own || !p.Source.Restricts() {
		return p, nil
	}
	d, err := p.Source.divide(clock)
	if err == nil && d.hidden[reader].Len() > 0 {
		p.Deleted = d.join(reader, p.Deleted, p.Source.Len())
	}
	return p, err
}

// AudienceOf returns that of a doc at a time. No guess is safe after an error: followers are not told when a hidden record goes.
func (p Part) AudienceOf(doc uint32, clock record.Time) (property.Audience, error) {
	if !p.Source.Restricts() {
		return property.Public, nil
	}
	if v, ok := p.Source.(*View); ok {
		return property.AccessOf(v.records[doc]).At(clock), nil
	}
	switch d, err := p.Source.divide(clock); {
	case err != nil || d.hidden[property.Members].Has(doc):
		return property.Own, err
	case d.hidden[property.Public].Has(doc):
		return property.Members, nil
	}
	return property.Public, nil
}

// Embargoes returns the first after a time. Those of deleted docs count too.
func (p Part) Embargoes(clock record.Time) (next property.Embargoes) {
	if p.Source.Restricts() {
		if d, err := p.Source.divide(clock); err == nil { // or else every search of the part fails
			next = d.next
		}
	}
	return next
}

// Lapsed returns the part with only those live docs that have a wider audience at one time than at an earlier one.
func (p Part) Lapsed(earlier, clock record.Time) (Part, error) {
	then, err := p.Source.divide(earlier)
	if err != nil {
		return p, err
	}
	now, err := p.Source.divide(clock)
	return p.only(func(leaf uint32) uint64 {
		return then.hidden[property.Members].mask(leaf) &^ now.hidden[property.Members].mask(leaf)
	}), err
}

// only returns the part with all docs deleted that the mask of their leaf lacks.
func (p Part) only(mask func(leaf uint32) uint64) Part {
	deleted := p.Deleted
	p.Deleted = bitmapBy(p.Source.Len(), func(leaf uint32) uint64 { return deleted.mask(leaf) | ^mask(leaf) })
	return p
}

// docsOf returns the masks of the docs that have exactly one audience.
func (d *division) docsOf(a property.Audience) func(leaf uint32) uint64 {
	return func(leaf uint32) uint64 {
		notPublic, own := d.hidden[property.Public].mask(leaf), d.hidden[property.Members].mask(leaf)
		return [...]uint64{^notPublic, notPublic &^ own, own}[a]
	}
}

// OutlineOf returns a summary that covers the live docs which have one audience at a time. It may cover deleted docs of
// that audience too, and that of Own any that were once Own. It covers no others.
func (p Part) OutlineOf(a property.Audience, clock record.Time) (_ *summary.Summary, err error) {
	if !p.Source.Restricts() {
		if a != property.Public {
			return new(summary.Summary), nil
		}
		return p.Summary().LoadOutline()
	}
	var stored *Outlines
	if seg, ok := p.Source.(*Segment); ok && seg.has(outlineSection, outlineVersion) && !seg.staleTags {
		if stored, err = seg.readOutlines(); err != nil {
			return nil, err
		}
	}
	return p.OutlineFrom(stored, a, clock)
}

// OutlineFrom is OutlineOf by some earlier outlines of the part. If those are nil it parses all live docs.
func (p Part) OutlineFrom(earlier *Outlines, a property.Audience, clock record.Time) (*summary.Summary, error) {
	d, err := p.Source.divide(clock)
	if err != nil {
		return nil, err
	}
	known := new(summary.Summary)
	if seg, ok := p.Source.(*Segment); ok && earlier != nil && lapsedBy(seg.audiences.runs, earlier.Clock) <= d.lapsed { // or else the clock has gone back
		known = cmp.Or(earlier.Of[a], known)
		if p, err = p.Lapsed(earlier.Clock, clock); err != nil {
			return nil, err
		}
	}
	rest := p.only(d.docsOf(a)).Summary()
	parsed, err := rest.OutlineByParsing()
	return summary.Union(known, parsed), err
}

// LapsedSinceOutlined returns how many docs have an embargo that has lapsed by a time, and had not when the segment was
// written. OutlineOf has to parse those.
func (s *Segment) LapsedSinceOutlined(clock record.Time) (docs int) {
	runs, _ := s.restricted()
	stored := s.Section(outlineSection, outlineVersion)
	if len(runs) == 0 || stored == nil {
		return 0
	}
	var start [binary.MaxVarintLen64]byte
	_, _ = stored.ReadAt(start[:], 0) // damage has the segment rewritten in any case
	outlined, _ := binary.Uvarint(start[:])
	runs = runs[:lapsedBy(runs, clock)]
	for _, run := range runs[lapsedBy(runs, record.Time(outlined)):] {
		docs += len(run.Docs)
	}
	return docs
}
