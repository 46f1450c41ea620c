package index

import (
	"math"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// To a search with a query.Window, a doc outside it is a deleted one.

// changedIn returns parts, in the same places, with only the docs of a window. It must run under guard.
func changedIn(parts []Part, w *query.Window, stop func() bool) ([]Part, error) {
	changed := make([]Part, len(parts))
	for i, p := range parts {
		var docs docSet
		if w.Reaches(p.Written) {
			if stop != nil && stop() {
				return nil, ErrStopped
			}
			docs = p.Source.writtenIn(w, p.Written, stop)
		}
		err := p.Source.eachRestricted(func(a property.Access, restricted ...uint32) {
			if a.Visibility < property.Own && w.HasLapse(a.Embargo) {
				for _, doc := range restricted {
					docs.add(doc)
				}
			}
		})
		switch {
		case err != nil:
			return nil, err
		case docs == nil:
			changed[i].Source = new(View)
		default:
			docs = append(docs, make(docSet, max(int(leaves(uint32(p.Source.Len())))-len(docs), 0))...)
			changed[i] = p.only(func(leaf uint32) uint64 { return docs[leaf] })
		}
	}
	return changed, nil
}

func (v *View) writtenIn(w *query.Window, otherwise uint64, _ func() bool) (docs docSet) {
	of := v.sequences(otherwise)
	for doc := range v.size() {
		if w.HasWrite(of(doc)) {
			docs.add(doc)
		}
	}
	return docs
}

// writtenIn decodes only the blocks that their least and greatest sequences leave in doubt.
func (s *Segment) writtenIn(w *query.Window, otherwise uint64, stop func() bool) (docs docSet) {
	const blockLeaves = writtenDocs / leafDocs
	read := beginReading().until(stop)
	defer read.end()
	r, blocks := read.of(s).written(otherwise), (s.Len()+writtenDocs-1)/writtenDocs
	hasFloor := w.HasWrite(r.floor)
	for block := range blocks {
		start, least, greatest := r.head(uint64(block))
		hasAny := greatest > w.After && least <= w.Through
		if !hasAny && !hasFloor {
			continue
		}
		if docs == nil {
			docs = make(docSet, blocks*blockLeaves)
		}
		masks, hasAll := docs[block*blockLeaves:][:blockLeaves], w.HasWrite(least) && w.HasWrite(greatest)
		switch {
		case hasFloor && (hasAll || greatest == 0):
			for i := range masks {
				masks[i] = math.MaxUint64
			}
		case hasAll:
			sequenced := r.section.read(start, start+writtenDocs/8)
			for i := range masks {
				masks[i] = le.Uint64(sequenced[8*i:])
			}
		default:
			r.load(uint64(block))
			for doc, seq := range r.ofBlock {
				masks[doc/leafDocs] |= uint64(bit(w.HasWrite(seq))) << (doc % leafDocs)
			}
		}
	}
	return docs
}

func (v *View) eachRestricted(yield func(property.Access, ...uint32)) error {
	for _, r := range v.restricted {
		yield(r.Access, r.doc)
	}
	return nil
}

func (s *Segment) eachRestricted(yield func(property.Access, ...uint32)) error {
	runs, err := s.restricted()
	for _, run := range runs {
		yield(run.Access, run.Docs...)
	}
	return err
}

// LastLapse returns the latest embargo that has ended by a time, among the docs that it has shown to a reader, or zero. Deleted docs count too.
func (p Part) LastLapse(reader property.Audience, clock record.Time) (last record.Time, err error) {
	err = p.Source.eachRestricted(func(a property.Access, _ ...uint32) {
		if a.At(clock) <= min(reader, property.Members) {
			last = max(last, a.Embargo)
		}
	})
	return last, err
}
