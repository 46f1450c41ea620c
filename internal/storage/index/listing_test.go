package index

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

func TestFootprintsOfALargeSegmentCoverEveryLiveDoc(t *testing.T) {
	type cover struct {
		box  geo.Box
		span record.Span
	}
	m, a := newMaker(1), new(archive)
	records := make([]*record.Record, huddleDocs)
	for i := range records {
		when := record.Time(m.Int64N(1 << 40))
		records[i] = &record.Record{ID: fmt.Sprint(i), Sort: when, Span: record.Span{Start: when, End: when + record.Time(m.IntN(2)<<41)}}
		switch m.IntN(100) {
		case 0:
		case 1:
			records[i].Shape = m.area()
		default:
			records[i].Shape = geo.Point(179.5+m.Float64()/2, m.Float64()/2)
		}
	}
	a.write(records, nil)
	lone := uint32(huddleDocs / 2)
	var covers []cover
	err := a.parts[0].Source.Footprints(Bitmap{}.With(lone), func(s geo.Shape, span record.Span) {
		covers = append(covers, cover{s.Bounds(), span})
	})
	if err != nil || len(covers) > len(records)/8 {
		t.Fatalf("%d footprints for %d docs; error %v", len(covers), len(records), err)
	}
	for doc, r := range a.records[0] {
		holds := func(c cover) bool {
			return c.span.Start <= r.Span.Start && r.Span.End <= c.span.End && c.box.Contains(r.Shape.Bounds()) && c.box.Empty() == (len(r.Shape) == 0)
		}
		// They come in order of doc.
		if at := slices.IndexFunc(covers, holds); at >= 0 && uint32(doc) != lone {
			covers = covers[at:]
		} else if uint32(doc) != lone {
			t.Fatalf("doc %d is not covered", doc)
		}
	}
}

// Terms yields each word and tag of the dictionary that a live doc holds.
func (s *Segment) Terms(deleted Bitmap, yield func(term []byte)) (err error) {
	defer guard(&err, trapFaults())
	var c cursor
	r := s.scanner()
	for terms := r.termsFrom(0, nil); terms.next(); {
		live := int(terms.list.docs) > deleted.Len()
		if !live {
			c.reset(r, terms.list)
			doc := c.seek(0)
			for deleted.Has(doc) {
				doc = c.seek(doc + 1)
			}
			live = doc != exhausted
		}
		if live {
			yield(terms.term)
		}
	}
	return nil
}

func (v *View) Terms(deleted Bitmap, yield func(term []byte)) error {
	var term []byte
	return v.liveRecords(deleted, func(r *record.Record) {
		for _, tag := range r.Tags {
			term = append(term[:0], tag...)
			yield(term)
		}
		for word := range r.Words() {
			term = append(term[:0], word...)
			yield(term)
		}
	})
}

type termLister interface {
	Terms(Bitmap, func([]byte)) error
}
