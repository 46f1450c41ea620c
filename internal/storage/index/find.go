package index

import "tidewater/internal/base/wire"

// FindIDs yields each live doc of parts that has one of ids. What it yields counts only if it returns no error.
func FindIDs(parts []Part, ids []Key, yield func(id, part int, doc uint32)) (err error) {
	f := finder{parts: parts, ids: ids, yield: yield, reading: beginReading()}
	defer f.reading.end()
	defer guard(&err, trapFaults())
	for p, part := range parts {
		switch source := part.Source.(type) {
		case *View:
			for i, id := range ids {
				doc, ok := source.findID(id)
				f.found(i, p, doc, ok)
			}
		case *Segment:
			if f.mayBeIn(source) {
				f.findIn(f.reading.of(source), p)
			}
		}
	}
	for range f.waiting {
		f.start(idSearch{})
	}
	f.lookUpPassed()
	return nil
}

// finder looks for ids in segments. It prefetches the filter block of each idSearch, and reads that only after
// len(waiting) later ones have started, so that their cache misses overlap.
type finder struct {
	parts   []Part
	ids     []Key
	yield   func(id, part int, doc uint32)
	reading *reading
	waiting [32]idSearch
	started uint
	passed  []idSearch // by their filters, and put off so that their reads of the disk overlap
	sought  Bounds     // of the ids, once that is needed
}

// idSearch is the search for one id in one segment.
type idSearch struct {
	segment  *reader
	part, id int
	block    uint64 // of the segment's id filter
}

// mayBeIn is false if there are many ids, and all lie beyond those of a segment, as new serial ones do.
func (f *finder) mayBeIn(seg *Segment) bool {
	if len(f.ids) < len(f.waiting) {
		return true
	}
	if f.sought.leastID == nil {
		for _, id := range f.ids {
			f.sought.addID(wire.Borrowed(id.text))
		}
	}
	b := seg.storedBounds()
	return b == nil || compareIDs(f.sought.leastID, b.greatestID) <= 0 && compareIDs(b.leastID, f.sought.greatestID) <= 0
}

// storedBounds returns nil if the segment has none, or they cannot be read.
func (s *Segment) storedBounds() (b *Bounds) {
	if s.has(boundsSection, boundsVersion) {
		b, _ = s.Bounds()
	}
	return b
}

// findIn seeks all the ids in one segment. With many ids it prefetches ahead within the segment. A few go through
// waiting, so that their cache misses overlap with those in the next segments.
func (f *finder) findIn(seg *reader, part int) {
	ids, filter, ahead := f.ids, seg.idFilter, len(f.waiting)
	if len(ids) < ahead || len(filter) == 0 {
		for i := range ids {
			f.start(idSearch{segment: seg, part: part, id: i})
		}
		return
	}
	for _, id := range ids[:ahead] {
		seg.warmIDs(filter.blockOf(id))
	}
	for i, id := range ids {
		if i+ahead < len(ids) {
			seg.warmIDs(filter.blockOf(ids[i+ahead]))
		}
		if seg.mayHaveID(id, filter.blockOf(id)) {
			f.lookUp(idSearch{segment: seg, part: part, id: i})
		}
	}
}

// start begins an idSearch, unless it is the zero one, and ends the one that has waited longest.
func (f *finder) start(next idSearch) {
	if seg := next.segment; seg != nil && len(seg.idFilter) > 0 {
		next.block = seg.idFilter.blockOf(f.ids[next.id])
		seg.warmIDs(next.block)
	}
	slot := &f.waiting[f.started%uint(len(f.waiting))]
	p := *slot
	*slot, f.started = next, f.started+1
	if p.segment != nil && (len(p.segment.idFilter) == 0 || p.segment.mayHaveID(f.ids[p.id], p.block)) {
		f.lookUp(p)
	}
}

// lookUp seeks an id that the filter has not ruled out in the segment's id table.
func (f *finder) lookUp(p idSearch) {
	if !p.segment.pages.cold() {
		f.confirm(p)
	} else if b := p.segment.storedBounds(); b != nil && !b.MayHaveID(f.ids[p.id].text) {
		return
	} else if f.passed = append(f.passed, p); len(f.passed) == aheadDocs {
		f.lookUpPassed()
	}
}

func (f *finder) lookUpPassed() {
	for _, p := range f.passed {
		p.segment.pages.warmSlot(p.segment.layout.IDs, f.ids[p.id].hash)
	}
	for _, p := range f.passed {
		for doc := range p.segment.pages.leads(p.segment.layout.IDs, f.ids[p.id].hash) {
			p.segment.wantDoc(doc, true)
			break
		}
	}
	for _, p := range f.passed {
		f.confirm(p)
	}
	f.passed = f.passed[:0]
}

func (f *finder) confirm(p idSearch) {
	doc, ok := p.segment.findID(f.ids[p.id])
	f.found(p.id, p.part, doc, ok)
}

func (f *finder) found(id, part int, doc uint32, ok bool) {
	if ok && !f.parts[part].Deleted.Has(doc) {
		f.yield(id, part, doc)
	}
}
