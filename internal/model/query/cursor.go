package query

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
)

const cursorVersion = 1

// Which ranks a cursor holds.
const (
	coarseRanks = 1
	fineRanks   = 2
)

// Cursor holds all that any node needs to go on after a position.
type Cursor struct {
	Order   Order
	Weights Weights
	After   Position
	Basis   uint16 // its Hash
	Coarse  bool   // as in the Basis
}

// String encodes c for a next link. The checksum catches a link that was cut or mistyped; a cursor grants nothing.
//
//	base64url of | checksum u64 | version u8 | order u8 | basis u16 | Weights | ranks u8 | rank varint | archive bytes | id bytes | rest varint |
//
// 0.4.0 refuses a cursor with a rest, so that is left out where that release has the same records after the position.
func (c Cursor) String() string {
	ranks := byte(coarseRanks)
	if c.Order.HasBasis() && !c.Coarse {
		ranks = fineRanks
	}
	b := c.Weights.Append(append(make([]byte, 8, 128), cursorVersion, byte(c.Order), byte(c.Basis), byte(c.Basis>>8)))
	b = wire.AppendBytes(wire.AppendBytes(binary.AppendVarint(append(b, ranks), c.After.Rank), c.After.Archive), c.After.ID)
	if c.After.Rest != 0 || ranks == fineRanks && c.needsFineRanks() {
		b = binary.AppendVarint(b, int64(c.After.Rest))
	}
	binary.LittleEndian.PutUint64(b, xxh3.Hash(b[8:]))
	return base64.RawURLEncoding.EncodeToString(b)
}

func (c Cursor) needsFineRanks() bool {
	ordinal := c.After.Rank
	if c.Order == Least {
		ordinal = -ordinal
	}
	return c.Order == Nearest || property.MayHaveRest(ordinal)
}

// ParseCursor reads what Cursor.String wrote, and reports whether text is that.
func ParseCursor(text string) (c Cursor, ok bool) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	r := wire.NewReader(b)
	checksum, version, order, basis := r.Uint64(), r.Byte(), Order(r.Byte()), uint16(r.Byte())|uint16(r.Byte())<<8
	weights, ranks := ReadWeights(&r), r.Byte()
	c = Cursor{order, weights, Position{Rank: r.Varint(), Archive: r.Text(), ID: r.Text()}, basis, order.HasBasis() && ranks == coarseRanks}
	if r.Len() > 0 {
		c.After.Rest = int32(r.Varint())
	}
	return c, err == nil && r.Done() == nil && checksum == xxh3.Hash(b[8:]) && version == cursorVersion
}
