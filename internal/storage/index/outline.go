package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

// The section "outline" has the half of a segment's summary that a start needs, for each audience that has docs. The
// other half is derived from the postings (keys.go).
//
//	| clock uvarint | (audience u8, length uvarint, stored summary with no keys) ... |
const outlineSection, outlineVersion = "outline", summary.SectionVersion

// Outlines is the outline of each audience's docs, or nil where it has none.
type Outlines struct {
	// Clock is the time by which embargoes were judged.
	Clock record.Time
	Of    [property.Audiences]*summary.Summary
}

// All returns a summary with no keys that covers every audience.
func (o *Outlines) All() *summary.Summary {
	return summary.Union(slices.DeleteFunc(slices.Clone(o.Of[:]), func(s *summary.Summary) bool { return s == nil })...).Keyless()
}

// ReadOutlines reads the result of Segment.Outlines.
func ReadOutlines(section []byte) (*Outlines, error) {
	r := wire.NewReader(section)
	o := &Outlines{Clock: record.Time(r.Uvarint())}
	for r.Len() > 0 {
		audience, stored := r.Int(int(property.Own)), r.Bytes()
		err := r.Err()
		if err == nil {
			o.Of[audience], err = summary.ReadOutline(io.NewSectionReader(bytes.NewReader(stored), 0, int64(len(stored))))
		}
		if err != nil {
			return nil, err
		}
	}
	return o, r.Err()
}

// Outlines returns a copy of the section. Only an Outdated segment lacks it, which is an error.
func (s *Segment) Outlines() ([]byte, error) {
	stored := s.Section(outlineSection, outlineVersion)
	if stored == nil {
		return nil, errors.New("the segment has no outlines until it is rebuilt")
	}
	return readAll(stored)
}

// CensusOutdated reports whether an earlier release took the segment's census, which may then leave out a long name without saying so.
func (s *Segment) CensusOutdated() bool {
	return !s.has(columnsName, columnsVersion) && !s.lacksExtras()
}

func (s *Segment) readOutlines() (*Outlines, error) {
	section, err := s.Outlines()
	if err != nil {
		return nil, err
	}
	o, err := ReadOutlines(section)
	return o, ours(err)
}

// OutlineLive returns outlines that cover only the docs which are not deleted. It parses them, and polls stop as a merge does.
func (s *Segment) OutlineLive(deleted Bitmap, clock record.Time, stop func() bool) (_ *Outlines, err error) {
	defer guard(&err, trapFaults())
	w, records := outlineWriter{Outlines: Outlines{Clock: clock}}, s.scanner()
	for doc := range s.layout.Docs {
		if stop() {
			return nil, ErrStopped
		}
		if deleted.Has(doc) {
			continue
		}
		r, err := records.record(doc)
		if err != nil {
			return nil, err
		}
		a := property.AccessOf(r).At(clock)
		w.waiting[a] = append(w.waiting[a], r)
		w.countWaiting(r)
	}
	w.takeWaiting()
	return &Outlines{clock, w.Of}, nil
}

// outlineWriter makes the sections "outline" and "audience". It needs the record of each restricted doc. The others are
// outlined by their rows and tags, and by a census of their properties, which a merge may take from its inputs.
type outlineWriter struct {
	Outlines
	open       summary.Outliner // of the docs that are not restricted
	restricted docSet
	runs       restrictions

	census property.Counter // of the docs that are not restricted

	// The records that wait to be outlined, and their bytes.
	waiting [property.Audiences][]*record.Record
	bytes   int
}

// addRecord comes before the addRow of that doc. It returns the census that needs the record's further properties, or nil.
func (w *outlineWriter) addRecord(doc uint32, r *record.Record) *property.Counter {
	if !r.HasExtras {
		return nil
	}
	access := property.AccessOf(r)
	if access == (property.Access{}) {
		return &w.census
	}
	w.restricted.add(doc)
	w.runs[access] = append(w.runs[access], doc)
	w.waiting[access.At(w.Clock)] = append(w.waiting[access.At(w.Clock)], r.Clone())
	w.countWaiting(r)
	return nil
}

func (w *outlineWriter) countWaiting(r *record.Record) {
	if w.bytes += len(r.JSON); w.bytes > writeBytes {
		w.takeWaiting()
	}
}

func (w *outlineWriter) addRow(doc uint32, r *row) {
	if !w.restricted.has(doc) {
		w.open.AddRow(&record.Record{Shape: r.shape, Sort: r.sort, Span: r.span})
	}
}

func (w *outlineWriter) takeWaiting() {
	for audience, records := range w.waiting {
		if len(records) > 0 {
			w.cover(property.Audience(audience), summary.OutlineOf(records))
		}
		w.waiting[audience] = nil
	}
	w.bytes = 0
}

func (w *outlineWriter) cover(audience property.Audience, more *summary.Summary) {
	if before := w.Of[audience]; before != nil {
		more = summary.Union(before, more)
	}
	w.Of[audience] = more
}

// finish returns the section "outline".
func (w *outlineWriter) finish() ([]byte, error) {
	w.takeWaiting()
	w.open.AddCensus(w.census.Census())
	w.cover(property.Public, w.open.Outline())
	section := binary.AppendUvarint(nil, uint64(w.Clock))
	for audience, outline := range w.Of {
		if outline == nil {
			continue
		}
		var stored bytes.Buffer
		if err := outline.Keyless().Write(&stored); err != nil {
			return nil, ours(err)
		}
		section = wire.AppendBytes(append(section, byte(audience)), stored.Bytes())
	}
	return section, nil
}

// censusServes reports whether a merge may take on the census of an input that has lost some docs. A census never
// narrows, so it would tell of those docs for good, though their ids may be hidden later. Tests replace it.
var censusServes = func(_, dropped int) bool { return dropped == 0 }

// isSplit reports whether an input's docs go to several pieces. Its census would tell each of the others' docs.
func (in *input) isSplit() bool {
	all := share{0, Dropped}
	piece := in.moved.within(all, in.first) / MaxDocs
	for doc := range uint32(len(in.moved)) {
		if to := in.moved.within(all, doc); to != Dropped && to/MaxDocs != piece {
			return true
		}
	}
	return false
}

// reuseOutline reads what spares a merge the records of an input: which docs are restricted, and the census of the
// public ones.
func (in *input) reuseOutline(deleted int) error {
	switch {
	case in.lacksExtras():
		in.outlined = true
		return nil
	case !in.has(columnsName, columnsVersion): // its census is of the same reading of values
		return nil
	case !in.has(outlineSection, outlineVersion) || !in.has(audienceSection, audienceVersion) || !censusServes(in.Len(), deleted) || in.isSplit():
		return nil
	}
	outlines, err := in.readOutlines()
	if err != nil {
		return err
	}
	restricted, err := in.Restrictions()
	for _, r := range restricted {
		for _, doc := range r.Docs {
			in.restricted.add(doc)
		}
	}
	in.outlined, in.census = true, outlines.Of[property.Public].Properties
	return err
}
