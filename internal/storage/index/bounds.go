package index

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// Digest names a segment by its content: it is the SHA-256 of the whole file.
type Digest [sha256.Size]byte

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// Digest reads the whole file as it lies, so damage changes the result.
func (s *Segment) Digest() (_ Digest, err error) {
	defer guard(&err, trapFaults())
	hash := sha256.New()
	for chunk := range vfs.InOrder(s.body.whole()) {
		hash.Write(chunk)
	}
	return Digest(hash.Sum(nil)), nil
}

// Bounds is what a machine needs to know of a segment to rule it out, and to plan cuts, without having its file. It takes
// about a kilobyte, and covers deleted docs too. The section "bounds" has it in tagged fields.
type Bounds struct {
	Docs  int
	Words int64
	// Newest is the greatest sequence in the section "written", or 0 if that is empty.
	Newest uint64
	// Hidden is how many docs are not public, by the clock of the outlines. Embargo is the first after that, or 0.
	Hidden  int
	Embargo record.Time
	// LastEmbargo is the latest of all, or 0.
	LastEmbargo record.Time

	envelopes           []envelope // of the children of the tree's root
	marks               []mark     // of evenly spaced docs, in the order of tile and time
	leastID, greatestID []byte     // by compareIDs
}

const (
	boundsSection, boundsVersion = "bounds", 1

	tagDocs        = 1*wire.Field | wire.Number
	tagWords       = 2*wire.Field | wire.Number
	tagEnvelope    = 3*wire.Field | wire.Blob
	tagMark        = 4*wire.Field | wire.Blob // tile u16, sort time i64
	tagLeastID     = 5*wire.Field | wire.Blob
	tagGreatestID  = 6*wire.Field | wire.Blob
	tagNewest      = 7*wire.Field | wire.Number
	tagHidden      = 8*wire.Field | wire.Number
	tagEmbargo     = 9*wire.Field | wire.Number
	tagLastEmbargo = 20*wire.Field | wire.Number

	markBytes = 10
	// The marks are chosen from a sample of markSample docs.
	marksPerSegment, markSample = 32, 512
)

// compareIDs orders ids by length and then by bytes, so that a new serial id lies beyond all earlier ones.
func compareIDs(a, b []byte) int {
	if len(a) != len(b) {
		return len(a) - len(b)
	}
	return bytes.Compare(a, b)
}

// MayHaveID is false only if no doc has that id.
func (b *Bounds) MayHaveID(id string) bool {
	return len(b.leastID) == 0 || compareIDs(b.leastID, wire.Borrowed(id)) <= 0 && compareIDs(wire.Borrowed(id), b.greatestID) <= 0
}

func (b *Bounds) addID(id []byte) {
	if len(b.leastID) == 0 || compareIDs(id, b.leastID) < 0 {
		b.leastID = append(b.leastID[:0], id...)
	}
	if compareIDs(id, b.greatestID) > 0 {
		b.greatestID = append(b.greatestID[:0], id...)
	}
}

// MayMatch is false only if no doc is at the place and time of a query. Otherwise sorts spans the sort times of those that may be.
func (b *Bounds) MayMatch(q query.Parts) (sorts record.Span, ok bool) {
	for i := range b.envelopes {
		e := &b.envelopes[i]
		meets := func(r *geo.Region) bool { return r == nil || e.traits&hasShape != 0 && r.Bounds().Intersects(e.box) }
		switch {
		case !q.Span.Overlaps(e.spans) || !meets(q.Intersects) || !meets(q.Within):
		case ok:
			sorts = sorts.Union(e.sorts)
		default:
			sorts, ok = e.sorts, true
		}
	}
	return sorts, ok
}

// Append encodes b.
func (b *Bounds) Append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendUint(dst, tagDocs, b.Docs), tagWords, b.Words)
	for i := range b.envelopes {
		dst = wire.AppendNested(dst, tagEnvelope, b.envelopes[i].append)
	}
	for _, m := range b.marks {
		dst = wire.AppendBlob(dst, tagMark, le.AppendUint64(le.AppendUint16(nil, m.tile), uint64(m.sort)))
	}
	dst = wire.AppendBlob(wire.AppendBlob(dst, tagLeastID, b.leastID), tagGreatestID, b.greatestID)
	dst = wire.AppendUint(dst, tagLastEmbargo, b.LastEmbargo)
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(dst, tagNewest, b.Newest), tagHidden, b.Hidden), tagEmbargo, b.Embargo)
}

// ParseBounds reads what Bounds.Append wrote. The result shares no memory with it.
func ParseBounds(encoded []byte) (*Bounds, error) {
	b, f := new(Bounds), wire.NewFields(encoded)
	sized := func(n int) []byte {
		if blob := f.Blob(); len(blob) == n {
			return blob
		}
		f.Check(wire.ErrMalformed)
		return make([]byte, n)
	}
	for f.Next() {
		switch f.Tag {
		case tagDocs:
			b.Docs = int(min(f.Uint(), MaxDocs))
		case tagWords:
			b.Words = int64(f.Uint())
		case tagEnvelope:
			b.envelopes = append(b.envelopes, envelope{})
			b.envelopes[len(b.envelopes)-1].read((*[envelopeBytes]byte)(sized(envelopeBytes)))
		case tagMark:
			m := sized(markBytes)
			b.marks = append(b.marks, mark{le.Uint16(m) % tiles, record.Time(le.Uint64(m[2:]))})
		case tagLeastID:
			b.leastID = bytes.Clone(f.Blob())
		case tagGreatestID:
			b.greatestID = bytes.Clone(f.Blob())
		case tagNewest:
			b.Newest = f.Uint()
		case tagHidden:
			b.Hidden = int(min(f.Uint(), MaxDocs))
		case tagLastEmbargo:
			b.LastEmbargo = record.Time(f.Uint())
		case tagEmbargo:
			b.Embargo = record.Time(f.Uint())
		default:
			f.Unknown()
		}
	}
	if b.Docs > 0 && len(b.envelopes) == 0 {
		f.Check(wire.ErrMalformed)
	}
	if err := f.Err(); err != nil {
		return nil, fmt.Errorf("the bounds of a segment: %w", err)
	}
	return b, nil
}

// Bounds returns the segment's bounds, which must not be changed. Those of an earlier release's rule out no id.
func (s *Segment) Bounds() (b *Bounds, err error) {
	if b = s.bounds.Load(); b != nil {
		return b, nil
	}
	defer guard(&err, trapFaults())
	read := beginReading()
	defer read.end()
	if r, e := read.of(s), s.layout.section(boundsSection); e.version != boundsVersion {
		b = r.deriveBounds()
	} else if b, err = ParseBounds(r.pages.read(&r.pages.brief, e.At, e.Len)); err != nil {
		return nil, ours(err)
	}
	s.bounds.Store(b)
	return b, nil
}

func (s *reader) deriveBounds() *Bounds {
	sample := make([]mark, min(marksPerSegment, s.Len()))
	for i := range sample {
		sample[i] = s.placeOf(uint32((2*i + 1) * s.Len() / (2 * len(sample)))).mark()
	}
	return &Bounds{Docs: s.Len(), Words: s.Words(), envelopes: []envelope{s.root}, marks: chooseMarks(sample)}
}

func chooseMarks(sample []mark) []mark {
	slices.SortFunc(sample, func(a, b mark) int { return cmp.Or(cmp.Compare(a.tile, b.tile), cmp.Compare(b.sort, a.sort)) })
	marks := make([]mark, min(marksPerSegment, len(sample)))
	for i := range marks {
		marks[i] = sample[(2*i+1)*len(sample)/(2*len(marks))]
	}
	return marks
}
