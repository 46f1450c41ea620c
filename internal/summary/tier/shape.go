package tier

import (
	"encoding/binary"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

const (
	maxDepth     = 28
	maxTiles     = 31
	maxPrecision = 8
)

// Shape is all that reading the pages of a tier takes.
type Shape struct {
	salt  uint64 // keys the hashes and fingerprints. It is random, but for the Serial in its low bits
	epoch int64  // marks are ages before it, in steps of 2^grain seconds at first
	// Through is a write sequence. This tier and those below it cover all writes up to that.
	Through uint64
	tiles   []byte // those that have short codes, the commonest first, and any bits of later releases

	depth, grain uint8 // the tier has 2^depth pages
	// A doubling of age has 2^spanPrecision marks for spans, and 2^visitPrecision for visits.
	spanPrecision, visitPrecision uint8
	badgeBits                     uint8 // of each span. With none, spans that touch are joined
	tileCount                     uint8
	neighbours, wideNeighbours    bool         // words have neighbours, and those are not folded
	since                         bool         // visits say since when
	orders                        [codes]uint8 // of the Golomb codes
}

// code names one of the kinds of number that have a Golomb order of their own.
type code uint8

const (
	firstMarkCode code = iota
	gapCode
	lengthCode
	visitCode
	tileCode

	codes
)

// Serial tells an owner's recent tiers apart. A probe names a stack by that of its top tier.
type Serial uint16

// Serial returns that of the tier.
func (s *Shape) Serial() Serial { return Serial(s.salt) }

// Warm prefetches what reading visits takes beyond the shape itself.
func (s *Shape) Warm() { cpu.Prefetch(s.tiles) }

// fixedBytes is the size of a shape's bits before its tiles.
const fixedBytes = 6

// Append encodes a shape.
//
//	salt (8) | through | epoch | length | as bits: depth (5) | grain (4) | wide neighbours (1) | precisions (4 each) | badge bits (3) | neighbours (1) | since (1) | orders (4 each) | count (5) | tiles (18 each)
func (s *Shape) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, s.salt), s.Through)
	dst = binary.AppendUvarint(binary.AppendVarint(dst, s.epoch), uint64(fixedBytes+len(s.tiles)))
	fixed := uint64(s.depth) | uint64(s.grain)<<5 | uint64(s.spanPrecision)<<10 | uint64(s.visitPrecision)<<14 | uint64(s.badgeBits)<<18 | uint64(s.tileCount)<<43
	for i, set := range [...]bool{s.neighbours, s.since} {
		if set {
			fixed |= 1 << (21 + i)
		}
	}
	if s.wideNeighbours {
		fixed |= 1 << 9
	}
	for i, order := range s.orders {
		fixed |= uint64(order) << (23 + 4*i)
	}
	return append(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(dst, uint32(fixed)), uint16(fixed>>32)), s.tiles...)
}

// ReadShape reads what Append wrote. The result refers to those bytes.
func ReadShape(r *wire.Reader) Shape {
	s := Shape{salt: r.Uint64(), Through: r.Uvarint(), epoch: r.Varint()}
	b := readBits(r.Bytes())
	s.depth, s.grain, s.wideNeighbours = uint8(b.get(5)), uint8(b.get(4)), b.flag()
	s.spanPrecision, s.visitPrecision, s.badgeBits = uint8(b.get(4)), uint8(b.get(4)), uint8(b.get(3))
	s.neighbours, s.since = b.flag(), b.flag()
	for i := range s.orders {
		s.orders[i] = uint8(b.get(4))
	}
	s.tileCount = uint8(b.get(5))
	b.at += int(s.tileCount) * cells.TileBits
	if b.failed() || s.depth < entry.SliceBits || s.depth > maxDepth || max(s.spanPrecision, s.visitPrecision) > maxPrecision || s.epoch > maxAge || s.epoch < -maxAge {
		r.Fail()
	} else if len(b.bytes) > fixedBytes {
		s.tiles = b.bytes[fixedBytes:]
	}
	return s
}

func (s *Shape) tile(i uint) uint32 {
	b := s.tiles[i*cells.TileBits/8:]
	return (uint32(b[0]) | uint32(b[1])<<8 | uint32(b[2])<<16) >> (i * cells.TileBits % 8) & (1<<cells.TileBits - 1)
}
