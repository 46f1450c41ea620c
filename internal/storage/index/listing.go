package index

import (
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

// In a segment of huddleDocs or more, a leaf that is at most huddleDegrees across is listed as one footprint.
const huddleDocs, huddleDegrees = 1 << 16, 0.1

// Footprints implements Source. For a doc that is an exact point at one instant, it reads only the entry.
func (s *Segment) Footprints(deleted Bitmap, yield func(geo.Shape, record.Span)) (err error) {
	defer guard(&err, trapFaults())
	var shape geo.Shape
	r := s.scanner()
	for leaf := range leaves(s.layout.Docs) {
		if box, span, ok := r.huddle(leaf); ok && deleted.mask(leaf) == 0 {
			yield(box, span)
			continue
		}
		r.liveDocs(leaf, deleted, func(rows *leafRows, doc uint32) {
			span := record.Span{Start: rows.sort(doc), End: rows.sort(doc)}
			if rows.reach(doc) != instant {
				span = rows.row(doc).span
			}
			shape = rows.footprint(shape, doc)
			yield(shape, span)
		})
	}
	return nil
}

// huddle returns a box and a span around the docs of a leaf, if Footprints may yield those in their place.
func (s *reader) huddle(leaf uint32) (_ geo.Shape, _ record.Span, ok bool) {
	if s.layout.Docs < huddleDocs {
		return nil, record.Span{}, false
	}
	var sum envelope
	s.envelope(0, leaf, &sum)
	b := sum.box
	if sum.traits&hasNull != 0 || max(b.East-b.West, b.North-b.South) > huddleDegrees {
		return nil, record.Span{}, false
	}
	shape, err := geo.BoxShape(b.West, b.South, b.East, b.North)
	return shape, sum.spans, err == nil
}

// IDs implements Source.
func (s *Segment) IDs(deleted Bitmap, yield func(id []byte)) (err error) {
	defer guard(&err, trapFaults())
	r := s.scanner()
	for leaf := range leaves(s.layout.Docs) {
		r.liveDocs(leaf, deleted, func(rows *leafRows, doc uint32) {
			id, _, _ := rows.head(doc)
			yield(id)
		})
	}
	return nil
}

func (s *reader) liveDocs(leaf uint32, deleted Bitmap, yield func(rows *leafRows, doc uint32)) {
	rows := s.rowsOf(leaf)
	for m := docsOfLeaf(s.layout.Docs, leaf) &^ deleted.mask(leaf); m != 0; m &= m - 1 {
		yield(&rows, firstDoc(leaf, m))
	}
}
