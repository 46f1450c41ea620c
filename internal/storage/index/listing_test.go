package index

import "tidewater/internal/model/record"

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
