package query

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
)

const cursorVersion = 1

// Cursor holds all that any node needs to go on after a position.
type Cursor struct {
	Order   Order
	Weights Weights
	After   Position
	Basis   uint16 // its Hash
}

// String encodes c for a next link. The checksum catches a link that was cut or mistyped; a cursor grants nothing.
//
//	base64url of | checksum u64 | version u8 | order u8 | basis u16 | Weights | 1 u8 | rank varint | archive bytes | id bytes |
func (c Cursor) String() string {
	b := c.Weights.Append(append(make([]byte, 8, 128), cursorVersion, byte(c.Order), byte(c.Basis), byte(c.Basis>>8)))
	b = wire.AppendBytes(wire.AppendBytes(binary.AppendVarint(append(b, 1), c.After.Rank), c.After.Archive), c.After.ID)
	binary.LittleEndian.PutUint64(b, xxh3.Hash(b[8:]))
	return base64.RawURLEncoding.EncodeToString(b)
}

// ParseCursor reads what Cursor.String wrote, and reports whether text is that.
func ParseCursor(text string) (c Cursor, ok bool) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	r := wire.NewReader(b)
	checksum, version, order, basis := r.Uint64(), r.Byte(), Order(r.Byte()), uint16(r.Byte())|uint16(r.Byte())<<8
	weights, _ := ReadWeights(&r), r.Byte()
	c = Cursor{order, weights, Position{Rank: r.Varint(), Archive: r.Text(), ID: r.Text()}, basis}
	return c, err == nil && r.Done() == nil && checksum == xxh3.Hash(b[8:]) && version == cursorVersion
}
