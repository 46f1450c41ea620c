package ask

import (
	"errors"
	"slices"
	"unicode/utf8"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// Outcome says what a reply to a Search with Since has.
type Outcome uint8

// The outcomes.
const (
	// Whole is a page of changes, after which the reader is at Next.
	Whole Outcome = iota + 1
	// Sized gives only the Size of a page that has more changes than Search.Bodies. Next is the same place, in an open window.
	Sized
	// Forgotten says that the archive cannot tell what has changed since that place. Next is the present.
	Forgotten
)

// Changes is the reply to a Search with Since. It has the fields of Hits, and its own.
type Changes struct {
	Outcome Outcome
	Matches []Hit
	Deleted []string
	Size    int // of both together
	Next    changes.Place
	// More says that the page does not end its window, and Behind that the archive has been written to since that ended.
	More, Behind bool
}

const (
	tagOutcome = 20*wire.Field | wire.Number
	tagDeleted = 21*wire.Field | wire.Blob // one for each
	tagSize    = 22*wire.Field | wire.Number
	tagNext    = 23*wire.Field | wire.Blob
	tagUnended = 24*wire.Field | wire.Number
	tagBehind  = 25*wire.Field | wire.Number
	tagRests   = 26*wire.Field | wire.Number // follows tagNext
)

// Append encodes c but for its Matches, which AppendHit adds.
func (c *Changes) Append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendUint(dst, tagOutcome, c.Outcome), tagSize, c.Size)
	dst = wire.AppendFlag(wire.AppendFlag(dst, tagUnended, c.More), tagBehind, c.Behind)
	for _, id := range c.Deleted {
		dst = wire.AppendBlob(dst, tagDeleted, id)
	}
	return wire.AppendUint(wire.AppendNested(dst, tagNext, c.Next.Append), tagRests, c.Next.Rests())
}

// ParseChanges decodes an archive's reply to a request for up to limit changes. The matches alias payload.
func ParseChanges(payload []byte, archive string, limit int) (c Changes, _ error) {
	hits, err := ParseHits(payload, archive, &query.Page{Limit: limit})
	if err != nil {
		return c, err
	}
	c.Matches = hits.List
	f := wire.NewFields(payload)
	for f.Next() {
		switch f.Tag {
		case tagOutcome:
			c.Outcome = Outcome(f.Bounded(int(Forgotten)))
		case tagSize:
			c.Size = f.Bounded(limit)
		case tagUnended:
			c.More = f.Flag()
		case tagBehind:
			c.Behind = f.Flag()
		case tagNext:
			c.Next, err = changes.ParsePlace(f.Blob())
			f.Check(err)
		case tagRests:
			c.Next.SetRests(f.Uint())
		case tagDeleted:
			id := f.Blob()
			if c.Deleted = append(c.Deleted, string(id)); len(c.Deleted) > limit || len(id) == 0 || len(id) > record.MaxIDSize || !utf8.Valid(id) {
				f.Fail()
			}
		default: // ParseHits has judged the rest
		}
	}
	sent := len(c.Matches) + len(c.Deleted)
	switch {
	case f.Err() != nil:
		return c, f.Err()
	case c.Outcome == 0, c.Outcome == Whole && sent != c.Size, c.Outcome != Whole && sent > 0:
		return c, errors.New("the changes are not as many as they are said to be")
	case slices.ContainsFunc(c.Matches, func(h Hit) bool { return len(h.Body) == 0 }):
		return c, errors.New("a record that was asked for is left out")
	}
	return c, nil
}
