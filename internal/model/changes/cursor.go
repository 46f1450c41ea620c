package changes

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

const cursorVersion = 1

// roomyBytes is the size up to which a cursor takes the rests of its makers. It then has 7,000 characters, and so fits in a URL of 8 KB.
const roomyBytes = 5250

// Cursor is a reader's place in every archive. It grants nothing, and any member can go on from it.
type Cursor struct {
	// Places is indexed by the members' ids. Those that were admitted later are read from their start, unless it is Initial.
	Places []Place
	// Numbering is that of the roster whose ids those are, or zero if it is unknown. It is encoded only with a Reader.
	Numbering int64
	// Initial says that it was taken for now, and has had no page under a roster that is known to be current. Its reader may
	// have searched members that it has no place for. It too is encoded only with a Reader.
	Initial bool
	// First is the member with which the next page begins. It goes round, so that a busy archive cannot starve the others.
	First wire.NodeID
	// Backlog says that the last page had no room for all changes.
	Backlog bool
	Reader  Reader
}

// Reader says which records the reader of a cursor sees. Zero is unknown, as in a cursor of 0.4.0.
type Reader uint32

// The readers who see no archive's own records.
const (
	PublicReader Reader = iota + 1
	MembersReader
)

// OwnReader returns the reader who also sees the own records of one archive.
func OwnReader(archive string) Reader { return max(Reader(xxh3.HashString(archive)), MembersReader+1) }

// Of returns the place in a member's archive.
func (c *Cursor) Of(id wire.NodeID) Place {
	if int(id) < len(c.Places) {
		return c.Places[id]
	}
	return Place{}
}

// OpenWindows counts the places that are within a window.
func (c *Cursor) OpenWindows() (n int) {
	for _, p := range c.Places {
		if p.Open != nil {
			n++
		}
	}
	return n
}

func (p Place) isShort() bool { return p.Open == nil && p.Lapsed == 0 }

// Encode returns c as clients see it. The checksum also covers the name of the alliance. Most archives take five bytes.
//
//	base64url of | checksum u64 | version u8 | first uvarint | backlog u8 | count uvarint | short ... | (member uvarint | place) ... |
//	short:       | sequence uvarint | and unless that is 0: maker u16 |      it is 0 for a place that follows in full
//
// The reader is the sequence of a first full place that could have been short. Its member's true place follows, so 0.4.0 passes over it.
// It also passes over the open places between those two. The rank of the first is the numbering, and the sequence of its gone is 1
// in an initial cursor. Their matches' ids have the rests of the makers, in order, as far as there is room.
func (c *Cursor) Encode(alliance []byte) string {
	b := append(make([]byte, 8, 64+6*len(c.Places)), cursorVersion)
	b = binary.AppendUvarint(wire.AppendBool(binary.AppendUvarint(b, uint64(c.First)), c.Backlog), uint64(len(c.Places)))
	var full []byte
	for id, p := range c.Places {
		if !p.isShort() || id == 0 && c.Reader != 0 {
			b, full = append(b, 0), p.Append(binary.AppendUvarint(full, uint64(id)))
		} else if b = binary.AppendUvarint(b, p.Seq); p.Seq != 0 {
			b = binary.LittleEndian.AppendUint16(b, p.Maker.Low())
		}
	}
	if c.Reader != 0 && len(c.Places) > 0 {
		b = Place{Point: Point{Seq: uint64(c.Reader)}}.Append(append(b, 0))
		head := Open{Match: query.Position{Rank: c.Numbering}}
		if c.Initial {
			head.Gone.Seq = 1
		}
		b = Place{Open: &head}.Append(append(b, 0))
		b = c.appendRests(b, roomyBytes-len(full))
	}
	b = append(b, full...)
	binary.LittleEndian.PutUint64(b, xxh3.HashSeed(b[8:], xxh3.Hash(alliance)))
	return base64.RawURLEncoding.EncodeToString(b)
}

// makers returns those of the points that have had a write.
func (c *Cursor) makers() (all []*Maker) {
	for i := range c.Places {
		p := &c.Places[i]
		if p.Seq != 0 {
			all = append(all, &p.Maker)
		}
		if p.Open != nil {
			all = append(all, &p.Open.End.Maker)
		}
	}
	return all
}

// appendRests stops before b would pass a size.
func (c *Cursor) appendRests(b []byte, size int) []byte {
	const wrapping = 10 // the other bytes of a place that has some
	var rests []byte
	for _, m := range c.makers() {
		rests = binary.LittleEndian.AppendUint64(rests, m.Rest())[:len(rests)+restBytes]
	}
	for {
		n := min(len(rests), record.MaxIDSize, size-len(b)-wrapping)
		if n <= 0 {
			return b
		}
		b, rests = Place{Open: &Open{Match: query.Position{ID: string(rests[:n])}}}.Append(append(b, 0)), rests[n:]
	}
}

// ParseCursor reads what Encode wrote for the same alliance, and reports whether text is that.
func ParseCursor(text string, alliance []byte) (c Cursor, ok bool) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if c, ok = decodeCursor(b); err != nil || !ok || binary.LittleEndian.Uint64(b) != xxh3.HashSeed(b[8:], xxh3.Hash(alliance)) {
		return Cursor{}, false
	}
	return c, true
}

// Furthest returns the highest sequence that a cursor of any alliance has passed in any archive, or zero if text is no cursor.
func Furthest(text string) (seq uint64) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if c, ok := decodeCursor(b); err == nil && ok {
		for _, p := range c.Places {
			seq = max(seq, p.Seq)
		}
	}
	return seq
}

// decodeCursor passes over the checksum.
func decodeCursor(b []byte) (c Cursor, ok bool) {
	r := wire.NewReader(b)
	if r.Uint64(); r.Byte() != cursorVersion {
		return c, false
	}
	c = Cursor{First: r.NodeID(), Backlog: r.Bool()}
	c.Places = make([]Place, r.Count(1))
	for i := range c.Places {
		p := &c.Places[i]
		if p.Seq = r.Uvarint(); p.Seq != 0 {
			p.Maker = Maker(r.Byte()) | Maker(r.Byte())<<8
		}
	}
	var rests []byte
	for first := true; r.Len() > 0 && len(c.Places) > 0; first = false {
		id := r.Int(len(c.Places) - 1)
		if passed := c.Places[id].Open; passed != nil {
			rests, c.Numbering = append(rests, passed.Match.ID...), cmp.Or(c.Numbering, passed.Match.Rank)
			c.Initial = c.Initial || passed.Gone.Seq == 1
		}
		if c.Places[id] = ReadPlace(&r); first && c.Places[id].isShort() {
			c.Reader = Reader(c.Places[id].Seq)
		}
	}
	for _, m := range c.makers() {
		var rest [8]byte
		if copy(rest[:restBytes], rests) < restBytes {
			break
		}
		*m, rests = m.WithRest(binary.LittleEndian.Uint64(rest[:])), rests[restBytes:]
	}
	return c, r.Done() == nil
}
