package index

import "tidewater/internal/model/record"

// Until yields, in ascending order, the live docs whose sort times are no later than a limit.
func (p Part) Until(limit record.Time, yield func(doc uint32)) (err error) {
	defer guard(&err, trapFaults())
	seg, ok := p.Source.(*Segment)
	if !ok {
		for doc := range uint32(p.Source.Len()) {
			if !p.Deleted.Has(doc) && p.Source.(*View).Record(doc).Sort <= limit {
				yield(doc)
			}
		}
		return nil
	}
	r, sum := seg.scanner(), new(envelope)
	for leaf := range leaves(seg.layout.Docs) {
		mask := docsOfLeaf(seg.layout.Docs, leaf) &^ p.Deleted.mask(leaf)
		if r.envelope(0, leaf, sum); sum.sorts.Start > limit {
			continue
		}
		if sum.sorts.End > limit {
			rows := r.rowsOf(leaf)
			for left := mask; left != 0; left &= left - 1 {
				if doc := firstDoc(leaf, left); rows.sort(doc) > limit {
					mask &^= bitOf(doc)
				}
			}
		}
		for ; mask != 0; mask &= mask - 1 {
			yield(firstDoc(leaf, mask))
		}
	}
	return nil
}

// SampleSorts returns the sort times of the live docs among one in every so many of some segments.
func SampleSorts(parts []Part, every int) (sorts []record.Time, err error) {
	defer guard(&err, trapFaults())
	samplePlaces(parts, every, func(p Place) { sorts = append(sorts, p.Sort) })
	return sorts, nil
}
