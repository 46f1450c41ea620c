package query

import (
	"encoding/binary"
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/bucket"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// Page says which of the matches are wanted.
type Page struct {
	Order   Order
	By      *Basis // nil unless the order has one
	Weights Weights
	After   *Position // only matches that come later; nil for the first page
	Floor   *int64    // if not nil, only matches of this rank or higher
	Limit   int
	Count   bool // count all matches, whatever After and Floor are
	// Groupings sort all matches into buckets. They need Count, and an order with no basis.
	Groupings []bucket.Grouping
	// Window, if not nil, leaves out the records that did not change in it. Only the machines of one archive send it.
	Window *Window
	// Brief lets an owner send each record as record.WithoutThumbnail leaves it. One of 0.5.0 sends them whole.
	Brief bool
}

// Rank is the plain meaning of a record's rank, which indexes must agree with.
// Scored is the query's ScoredWords, and is needed only for Relevance.
func (p *Page) Rank(r *record.Record, scored []string) int64 { return p.Position(r, "", scored).Rank }

// Position returns the place of an archive's record in the order. Scored is as for Rank.
func (p *Page) Position(r *record.Record, archive string, scored []string) Position {
	at := Position{Archive: archive, ID: r.ID}
	switch p.Order {
	case Newest, Oldest:
		at.Rank = p.Order.Rank(r.Sort)
	case Nearest:
		at.Rank = p.By.RankShape(r.Shape)
	case Greatest, Least:
		at.Rank, at.Rest = p.RankBody(new(property.Reader), r.JSON)
	default:
		at.Rank = p.Weights.RankRecord(r, scored, make([]uint32, len(scored)))
	}
	return at
}

// The fields of a page. The floor only saves work, so an owner may skip it.
const (
	tagOrder        = 1*wire.Field | wire.Number | wire.Required
	tagLimit        = 2*wire.Field | wire.Number | wire.Required
	tagCount        = 3*wire.Field | wire.Number | wire.Required
	tagWeights      = 4*wire.Field | wire.Blob | wire.Required // as in Weights.Append
	tagAfterRank    = 5*wire.Field | wire.Number | wire.Required
	tagAfterArchive = 6*wire.Field | wire.Blob | wire.Required
	tagAfterID      = 7*wire.Field | wire.Blob | wire.Required
	tagFloor        = 8*wire.Field | wire.Number
	tagGrouping     = 9*wire.Field | wire.Blob | wire.Required // one for each
	tagWindow       = 10*wire.Field | wire.Blob | wire.Required
	tagBasis        = 11*wire.Field | wire.Blob | wire.Required
	tagFine         = 12*wire.Field | wire.Number                 // goes with a basis. 0.5.0 leaves it out to go on from a cursor of 0.4.0
	tagStrict       = 13*wire.Field | wire.Number | wire.Required // 0.5.0 sends it, and it means nothing
	tagAfterRest    = 14*wire.Field | wire.Number
	tagBrief        = 15*wire.Field | wire.Number
)

// Append appends p for ParsePage.
func (p *Page) Append(dst []byte) []byte {
	dst = wire.AppendFlag(wire.AppendUint(wire.AppendUint(dst, tagOrder, p.Order), tagLimit, p.Limit), tagCount, p.Count)
	if p.Weights.MeanWords != 0 || len(p.Weights.IDF) > 0 {
		dst = wire.AppendNested(dst, tagWeights, p.Weights.Append)
	}
	if a := p.After; a != nil {
		dst = wire.AppendBlob(wire.AppendBlob(wire.AppendInt(dst, tagAfterRank, a.Rank), tagAfterArchive, a.Archive), tagAfterID, a.ID)
		if a.Rest != 0 {
			dst = wire.AppendInt(dst, tagAfterRest, int(a.Rest))
		}
	}
	for i := range p.Groupings {
		dst = wire.AppendNested(dst, tagGrouping, p.Groupings[i].Append)
	}
	if p.Window != nil {
		dst = wire.AppendNested(dst, tagWindow, p.Window.append)
	}
	if p.By != nil {
		dst = wire.AppendFlag(wire.AppendNested(dst, tagBasis, p.By.append), tagFine, true)
	}
	if p.Floor != nil {
		dst = wire.AppendInt(dst, tagFloor, *p.Floor)
	}
	return wire.AppendFlag(dst, tagBrief, p.Brief)
}

// ParsePage reads what Page.Append wrote. The error is wire.ErrUnsupported for an order that this build lacks.
func ParsePage(data []byte) (p Page, err error) {
	after := func() *Position {
		if p.After == nil {
			p.After = new(Position)
		}
		return p.After
	}
	f, fine := wire.NewFields(data), false
	for f.Next() {
		switch f.Tag {
		case tagOrder:
			if p.Order = Order(f.Uint()); f.Uint() > uint64(Least) {
				f.Unknown()
			}
		case tagLimit:
			p.Limit = f.Bounded(MaxLimit)
		case tagCount:
			p.Count = f.Flag()
		case tagWeights:
			r := wire.NewReader(f.Blob())
			p.Weights = ReadWeights(&r)
			f.Check(r.Done())
		case tagAfterRank:
			after().Rank = f.Int()
		case tagAfterRest:
			after().Rest = int32(f.Int())
		case tagFine:
			fine = f.Flag()
		case tagBrief:
			p.Brief = f.Flag()
		case tagStrict:
		case tagAfterArchive:
			after().Archive = string(f.Blob())
		case tagAfterID:
			after().ID = string(f.Blob())
		case tagGrouping:
			p.Groupings, err = bucket.AppendParsed(p.Groupings, f.Blob())
			f.Check(err)
		case tagWindow:
			p.Window, err = parseWindow(f.Blob())
			f.Check(err)
		case tagBasis:
			p.By, err = parseBasis(f.Blob())
			f.Check(err)
		case tagFloor:
			p.Floor = new(f.Int())
		default:
			f.Unknown()
		}
	}
	if f.Err() == nil && p.By != nil && !fine {
		return p, wire.ErrUnsupported
	}
	if f.Err() == nil && p.Order.HasBasis() && (p.By == nil || (p.By.Property == "") != (p.Order == Nearest) || len(p.Groupings) > 0) {
		f.Fail()
	}
	return p, f.Err()
}

// MaxWeight is the greatest weight that cannot overflow a rank.
const MaxWeight = 1e7

// Append appends w for ReadWeights. Paging cursors hold this form, so it must not change.
//
//	n:uvarint | idf:uvarint... | mean words:uvarint     each weight as the bits of a float32
func (w Weights) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(w.IDF)))
	for _, idf := range w.IDF {
		dst = binary.AppendUvarint(dst, uint64(math.Float32bits(idf)))
	}
	return binary.AppendUvarint(dst, uint64(math.Float32bits(w.MeanWords)))
}

// ReadWeights reads what Weights.Append wrote.
func ReadWeights(r *wire.Reader) (w Weights) {
	// The bits of NaN and of negative numbers are above those of the limit too.
	read := func() float32 { return math.Float32frombits(uint32(r.Int(int(math.Float32bits(MaxWeight))))) }
	for range r.Int(min(MaxWords, r.Len())) {
		w.IDF = append(w.IDF, read())
	}
	w.MeanWords = read()
	return w
}
