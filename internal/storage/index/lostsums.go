package index

import (
	"bytes"
	"errors"
	"io"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

// A file whose checksums are lost, and that has no Essentials, may still prove which of its pages are sound. These ways
// take too long for a search, so only a repair tries them.

// workOutSums returns checksums that only sound pages pass, or nil.
func (s *Segment) workOutSums() []byte {
	if sums := s.body.rebuiltSums(); sums != nil {
		return sums
	}
	if s.body.spareSums != nil {
		return s.spareSumsFromParity()
	}
	// Without the spare section, the checksums begin in the page on which the body ends, so the two are lost together.
	// That page has no record, but the parity vouches for the others only once it is known.
	last := uint32(pageCount(s.layout.Body) - 1)
	page := s.body.fromParity(last)
	if page == nil || !hasSum(s.body.sums, last, page) {
		page = s.deriveLastPage(page)
	}
	if page == nil {
		return nil
	}
	return s.body.rebuildSums(s.layout.ParitySum, page)
}

// spareSumsFromParity returns the spare checksums, unchecked: a wrong one only fails a sound page.
func (s *Segment) spareSumsFromParity() (sums []byte) {
	e := s.layout.section(spareSection)
	for n := e.At / pageBytes; n < pageCount(e.At+e.Len); n++ {
		page := make([]byte, pageBytes)
		copy(page, s.body.fromParity(uint32(n)))
		sums = append(sums, page...)
	}
	return sums[:e.Len]
}

// deriveLastPage returns what the last page of the body holds if the others are sound, or nil. It takes nothing from
// the parity's version of the page unchecked, since that absorbs any damage to the others.
func (s *Segment) deriveLastPage(fromParity []byte) []byte {
	start := (s.layout.Body - 1) &^ (pageBytes - 1)
	asItLies, content := make([]byte, start), []byte(nil)
	if start > blockBytes || !copyMapped(asItLies, s.body.bytes) { // a larger body has checksums beyond that page
		return nil
	}
	out := pageWriter{w: io.Discard}
	out.write(asItLies)
	out.flush(len(out.buf))
	unchecked := &Segment{layout: s.layout, body: mappedBody(s.body.mapping, asItLies, out.sums)}
	asItLies = append(asItLies, fromParity...)
	derived := []Section{summarySection, columnsSection} // of the segments that have no spare section
	for i := len(derived) - 1; i >= 0 && uint64(len(content)) < s.layout.Body-start; i-- {
		e := s.layout.section(derived[i].Name)
		var section []byte
		if e.name == summary.SectionName && fromParity != nil && summary.Intact(asItLies[e.At:][:e.Len]) {
			section = asItLies[e.At:][:e.Len]
		} else if e.Len > 0 {
			section, _ = unchecked.derive(derived[i]) // a failure leaves the page short
		}
		if uint64(len(section)) != e.Len {
			return nil
		}
		content = append(bytes.Clone(section), content...)
	}
	if extra := len(content) - int(s.layout.Body-start); extra >= 0 {
		return content[extra:]
	}
	return nil
}

// summarySection is what earlier releases have in place of the section "outline". It can be derived, but not merged.
var summarySection = Section{Name: summary.SectionName, Version: summary.SectionVersion, Start: func(int) SectionWriter { return new(summaryWriter) }}

type summaryWriter struct{ records []*record.Record }

func (w *summaryWriter) Add(_ uint32, r *record.Record) { w.records = append(w.records, r) }

func (*summaryWriter) Merge(*io.SectionReader, []uint32) error { return errors.ErrUnsupported }

func (w *summaryWriter) Finish(out io.Writer) error {
	_, err := out.Write(summary.AsReleased(w.records))
	return err
}

// derive returns a section as it follows from all the records, whatever those hold.
func (s *Segment) derive(d Section) (_ []byte, err error) {
	defer guard(&err, trapFaults())
	r, w := s.wary(), d.Start(s.Len())
	for doc := range s.layout.Docs {
		parsed, err := r.record(doc)
		if err != nil {
			return nil, err
		}
		w.Add(doc, parsed)
	}
	var section bytes.Buffer
	err = w.Finish(&section)
	return section.Bytes(), err
}
