package query

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
)

const cursorVersion = 1

// ranksOf says which ranks a cursor holds. Release 0.4.0 had 1 in every order, and coarser ranks in those with a basis.
func ranksOf(o Order) byte {
	if o.HasBasis() {
		return 2
	}
	return 1
}

// Cursor holds all that any node needs to go on after a position.
type Cursor struct {
	Order   Order
	Weights Weights
	After   Position
	Basis   uint16 // its Hash
}

// String encodes c for a next link. The checksum catches a link that was cut or mistyped; a cursor grants nothing.
//
//	base64url of | checksum u64 | version u8 | order u8 | basis u16 | Weights | ranks u8 | rank varint | archive bytes | id bytes | rest varint |
//
// A rest of zero is left out.
func (c Cursor) String() string {
	b := c.Weights.Append(append(make([]byte, 8, 128), cursorVersion, byte(c.Order), byte(c.Basis), byte(c.Basis>>8)))
	b = wire.AppendBytes(wire.AppendBytes(binary.AppendVarint(append(b, ranksOf(c.Order)), c.After.Rank), c.After.Archive), c.After.ID)
	if c.After.Rest != 0 {
		b = binary.AppendVarint(b, int64(c.After.Rest))
	}
	binary.LittleEndian.PutUint64(b, xxh3.Hash(b[8:]))
	return base64.RawURLEncoding.EncodeToString(b)
}

// ParseCursor reads what Cursor.String wrote, and reports whether text is that.
func ParseCursor(text string) (c Cursor, ok bool) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	r := wire.NewReader(b)
	checksum, version, order, basis := r.Uint64(), r.Byte(), Order(r.Byte()), uint16(r.Byte())|uint16(r.Byte())<<8
	weights, ranks := ReadWeights(&r), r.Byte()
	c = Cursor{order, weights, Position{Rank: r.Varint(), Archive: r.Text(), ID: r.Text()}, basis}
	if r.Len() > 0 {
		c.After.Rest = int32(r.Varint())
	}
	return c, err == nil && r.Done() == nil && checksum == xxh3.Hash(b[8:]) && version == cursorVersion && ranks == ranksOf(order)
}
