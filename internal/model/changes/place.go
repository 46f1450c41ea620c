// Package changes says how far a reader has followed the changes of each archive.
//
// An archive's changes are read in windows. A window has all that was written, deleted or released from an embargo between
// two points of its history. Its end is fixed when its first page is read, so later writes cannot move a record past the reader.
package changes

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// Maker is a hash of the process that made a write. After a loss of data an archive uses the same sequences again, under
// other makers. Zero is unknown, and is not checked.
//
// 0.4.0 knows only its low 16 bits. The Rest travels apart from those, and is zero where it was not passed on.
type Maker uint64

const restBytes = 3

// MaxRest is the largest Rest.
const MaxRest = 1<<(8*restBytes) - 1

// Low returns the bits that every release knows.
func (m Maker) Low() uint16 { return uint16(m) }

// Rest returns the others.
func (m Maker) Rest() uint64 { return uint64(m) >> 16 }

// WithRest returns m with the low bits of a number as its Rest.
func (m Maker) WithRest(rest uint64) Maker { return Maker(m.Low()) | Maker(rest&MaxRest)<<16 }

// Agrees reports whether two makers are equal as far as both are known.
func (m Maker) Agrees(other Maker) bool {
	return m == other || m.Low() == other.Low() && (m.Rest() == 0 || other.Rest() == 0)
}

// Point is a moment in an archive's history. The zero value is its start.
type Point struct {
	Seq   uint64
	Maker Maker
	// Lapsed is the latest embargo that had then ended among the records that the reader may see, or zero.
	Lapsed record.Time
}

// Before any write no embargo can release a record. So there, Lapsed tells the start from other points.
const (
	lapsedNow record.Time = 1 + iota
	lapsedUnknown
	lapsedDropped // and above
)

// AsNow returns p for a reader who begins there, and may get later records from a search.
func (p Point) AsNow() Point {
	if p.IsStart() {
		p.Lapsed = lapsedNow
	}
	return p
}

// OrUnknown returns p unless it is the start. It is for a reader who may have got records at any point, or none.
func (p Point) OrUnknown() Point {
	if p.IsStart() {
		p.Lapsed = lapsedUnknown
	}
	return p
}

// Dropped returns the place of a reader who has been told of an archive's removal. In any other archive it is an unknown one.
func Dropped(archive string) Place {
	return Place{Point: Point{Lapsed: lapsedDropped + record.Time(uint16(xxh3.HashString(archive)))}}
}

// IsUnknown reports whether nobody knows which of the archive's records a reader at p has.
func (p Point) IsUnknown() bool { return p.Seq == 0 && p.Lapsed >= lapsedUnknown }

// IsStart reports whether a reader at p has none of the archive's records.
func (p Point) IsStart() bool { return p.Seq == 0 && p.Lapsed == 0 }

// Place is how far a reader has come in one archive: it has had every change up to Point.
type Place struct {
	Point
	Open *Open // nil unless it has begun the next window
}

// IsBegun reports whether a reader at p may have any of the archive's records.
func (p Place) IsBegun() bool { return !p.IsStart() || p.Open != nil }

// Open is a window that has been read in part. Its matches and its removals are paged side by side.
type Open struct {
	End Point
	// Match is the last match that was given, newest first. Its Archive is not set, and nor is its ID before the first.
	Match query.Position
	// Gone is the last removal that was given or passed over.
	Gone Gone
}

// Gone names a record that a write deleted or replaced. They are in order of sequence, and then of id.
type Gone struct {
	Seq uint64
	ID  string
}

func (p Point) append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, p.Seq), uint64(p.Maker.Low())), uint64(p.Lapsed))
}

func readPoint(r *wire.Reader) Point {
	return Point{r.Uvarint(), Maker(r.Int(math.MaxUint16)), record.Time(r.Int(math.MaxInt64))}
}

// Rests returns those of p's makers, for SetRests.
func (p Place) Rests() uint64 {
	if p.Open == nil {
		return p.Maker.Rest()
	}
	return p.Maker.Rest() | p.Open.End.Maker.Rest()<<(8*restBytes)
}

// SetRests completes a place that was just read.
func (p *Place) SetRests(rests uint64) {
	if p.Maker = p.Maker.WithRest(rests); p.Open != nil {
		p.Open.End.Maker = p.Open.End.Maker.WithRest(rests >> (8 * restBytes))
	}
}

// Append appends p, but for its Rests, for ReadPlace.
//
//	place: | point | open u8 | and if it is: point | rank varint | length, id | sequence uvarint | length, id |
//	point: | sequence uvarint | maker uvarint | lapsed uvarint |
func (p Place) Append(dst []byte) []byte {
	dst = wire.AppendBool(p.append(dst), p.Open != nil)
	if o := p.Open; o != nil {
		dst = wire.AppendBytes(binary.AppendVarint(o.End.append(dst), o.Match.Rank), o.Match.ID)
		dst = wire.AppendBytes(binary.AppendUvarint(dst, o.Gone.Seq), o.Gone.ID)
	}
	return dst
}

// ReadPlace reads what Place.Append wrote.
func ReadPlace(r *wire.Reader) Place {
	p := Place{Point: readPoint(r)}
	if r.Bool() {
		p.Open = &Open{readPoint(r), query.Position{Rank: r.Varint(), ID: r.Text()}, Gone{r.Uvarint(), r.Text()}}
		if o := p.Open; o.End.Seq < p.Seq || max(len(o.Match.ID), len(o.Gone.ID)) > record.MaxIDSize {
			r.Fail()
		}
	}
	return p
}

// ParsePlace is ReadPlace for bytes that hold nothing else.
func ParsePlace(data []byte) (Place, error) {
	r := wire.NewReader(data)
	p := ReadPlace(&r)
	return p, r.Done()
}
